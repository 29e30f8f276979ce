#include "adapters/session/optional_local_venue.h"

#include <gtest/gtest.h>

#include <map>

#include "adapters/session/venue_log.h"
#include "tests/support/memory_slice_source.h"

namespace lomond {
namespace {

constexpr SliceIndex kFirstUnindexedSlice = 14;

class PartlyIndexedSlices final : public MemorySliceSource {
 public:
  using MemorySliceSource::MemorySliceSource;

  const SliceView& get_slice(SliceIndex index) override {
    SliceView& view = views_.try_emplace(index, MemorySliceSource::get_slice(index)).first->second;
    view.has_book_index = index < kFirstUnindexedSlice;
    return view;
  }

  const SliceView& get_indexed_slice(SliceIndex index) override {
    EXPECT_LT(index, kFirstUnindexedSlice);
    return get_slice(index);
  }

 private:
  std::map<SliceIndex, SliceView> views_;
};

TEST(OptionalLocalVenue, UsesAWaivedIndexUntilTheFirstSliceWithoutOne) {
  constexpr Timestamp kSliceSize = 2 * OptionalLocalVenue::kMaxMessagesPerExchange;
  Bytes tape;
  itch::append_stock_directory(tape, 0, 1, Symbol("A"));
  itch::append_system_event(tape, TapeKey{1} << 16, itch::kStartOfMarketHours);
  for (Timestamp time = 2; time < 16 * kSliceSize; ++time)
    itch::append_trade(tape, time << 16, 1, 1, Symbol("A"), 500, time);
  PartlyIndexedSlices slices(tape, kSliceSize);
  int waiver_count = 0;
  OptionalLocalVenue venue({{.symbols = {.is_all = true}}}, slices, [&] { ++waiver_count; });
  VenueLog log(0);
  for (SliceIndex index = 0; index < kFirstUnindexedSlice; ++index) {
    const ExchangeReply* reply = venue.exchange_orders(log.make_request(index * kSliceSize));
    ASSERT_NE(reply, nullptr) << index;
    EXPECT_EQ(reply->slice_index, index);
    EXPECT_EQ(waiver_count, index > OptionalLocalVenue::kMinSliceCount ? 1 : 0) << index;
    log.finish_exchange(*reply);
  }
  EXPECT_EQ(venue.exchange_orders(log.make_request(kFirstUnindexedSlice * kSliceSize)), nullptr);
}

}  // namespace
}  // namespace lomond
