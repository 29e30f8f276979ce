#include <gtest/gtest.h>

#include "adapters/session/local_venue.h"
#include "adapters/session/venue_log.h"
#include "tests/support/memory_slice_source.h"

namespace lomond {
namespace {

TEST(VenueExchange, CheckpointsBoundTheOrdersThatARestoreRepeatsWithinOneSlice) {
  Bytes tape;
  itch::append_stock_directory(tape, 0, 1, Symbol("A"));
  itch::append_trade(tape, TapeKey{kSecond} << 16, 1, 1, Symbol("A"), 500, 1);
  MemorySliceSource slices(tape, 2);
  const SessionConfig config{{.symbols = {.is_all = true}}};
  LocalVenue venue(config, slices);
  VenueLog log(0);
  const auto exchange_orders = [&] {
    const ExchangeReply& reply = *venue.exchange_orders(log.make_request(0));
    const std::span<const Report> reports = log.find_new_reports(reply).value();
    for (const Report& report : reports) log.add_report({report, 1});
    log.finish_exchange(reply);
    if (!reply.state.empty()) log.set_checkpoint(log.make_checkpoint(reply.slice_index, reply.state));
  };

  constexpr Token kOrderCount = 20'000;
  for (Token token = 1; token <= kOrderCount; ++token) {
    log.add_order({static_cast<Timestamp>(token), {.token = token}});
    if (token % 1'000 == 0) exchange_orders();
  }
  log.require_restore();
  EXPECT_LE(log.make_request(0).orders.size(), 9'000U);
  exchange_orders();
  EXPECT_EQ(log.get_checkpoint().slice_index, 0U);
  EXPECT_EQ(log.get_position().report_count, 1 + kOrderCount);
}

}  // namespace
}  // namespace lomond
