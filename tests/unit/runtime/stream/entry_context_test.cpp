#include "runtime/stream/entry_context.h"

#include <gtest/gtest.h>

#include "runtime/stream/session_reader.h"
#include "tests/support/random_input.h"

namespace lomond {
namespace {

class EntryContextTest : public testing::Test {
 protected:
  EntryContextTest() { writer_.write_reset(record_); }

  // Returns the size of the compact form.
  std::size_t write_entry(const SessionEntry& entry) {
    const std::size_t offset = record_.size();
    EXPECT_TRUE(writer_.write_entry(entry, record_));
    encode_session_entry(entry, expected_entries_);
    return record_.size() - offset;
  }

  // Returns the context-free form of the entries.
  static Bytes expand_entries(ByteSpan record, SessionDecoder decoder = {}) {
    Bytes entries;
    SessionEntry entry;
    for (Decoder input(record); !input.is_at_end(); encode_session_entry(entry, entries))
      decoder.decode_entry(input, entry);
    return entries;
  }

  EntryContext writer_;
  Bytes record_;
  Bytes expected_entries_;
};

const Output kEnterOutput{5, 1000, OrderOutput{1, {OrderAction::kEnter, 1, 0, Symbol("A"), 'B', 100, 500, 0, 'Y'}}};
const Output kReplaceOutput{9, 1040, OrderOutput{1, {OrderAction::kReplace, 2, 1, {}, ' ', 100, 510, 0, 'Y'}}};
const ReportInput kReplacedInput{
    {ReportType::kReplaced, 1060, 2, 1, Symbol("A"), 'B', 100, 510, 0, 'Y', 'L', 1}, 30, 1, Symbol("A")};

// docs/reference/formats.md has this example.
TEST_F(EntryContextTest, StoresOnlyDifferencesAndEachReportOnce) {
  write_entry(kEnterOutput);
  const std::size_t offset = record_.size();
  write_entry(kReplaceOutput);
  EXPECT_EQ(Bytes(record_.begin() + offset, record_.end()), (Bytes{65, 0x43, 8, 80, 20}));
  EXPECT_LE(write_entry(SavedForecast{0, {kReplacedInput}}), 11U);
  EXPECT_EQ(write_entry(kReplacedInput), 1U);
  EXPECT_EQ(expand_entries(record_), expected_entries_);
}

TEST_F(EntryContextTest, StoresEachPredictedOrderOnce) {
  constexpr Token kOrderCount = 500;
  SavedPrediction prediction{0, 1'000'000};
  SavedForecast forecast;
  for (Token token = 1; token <= kOrderCount; ++token) {
    const Timestamp time = 40 * static_cast<Timestamp>(token);
    const auto price = static_cast<std::uint32_t>(500 + token);
    prediction.orders.push_back({time, {token, {OrderAction::kEnter, token, 0, Symbol("A"), 'B', 100, price, 0, 'Y'}}});
    forecast.reports.push_back(
        {{ReportType::kAccepted, time, token, 0, Symbol("A"), 'B', 100, price, 0, 'Y', 'L', token},
         30,
         token,
         Symbol("A")});
  }
  EXPECT_LE(write_entry(prediction), 5 * kOrderCount);
  EXPECT_LE(write_entry(forecast), 5 * kOrderCount);
  for (const auto& [time, order] : prediction.orders)
    EXPECT_EQ(write_entry(Output{order.client_order_id, time - 10, order}), 3U);
  EXPECT_EQ(expand_entries(record_), expected_entries_);
  append_bytes(record_, Bytes(record_.end() - 3, record_.end()));
  EXPECT_THROW(expand_entries(record_), Error);
}

TEST_F(EntryContextTest, ReaderCanStartOnlyAtAReset) {
  write_entry(kEnterOutput);
  const std::size_t offset = record_.size();
  write_entry(kReplaceOutput);
  EXPECT_THROW(expand_entries(ByteSpan(record_).subspan(offset)), Error);
  record_.clear();
  expected_entries_.clear();
  writer_.write_reset(record_);
  write_entry(kReplaceOutput);
  EXPECT_EQ(expand_entries(record_), expected_entries_);
}

TEST_F(EntryContextTest, RefusesAConfirmationWithoutAForecast) {
  write_entry(SavedForecast{0, {kReplacedInput}});
  write_entry(kReplacedInput);
  record_.push_back(record_.back());
  EXPECT_THROW(expand_entries(record_), Error);
  SessionDecoder decoder;
  decoder.context.ignore_missing_context();
  EXPECT_NO_THROW(expand_entries(ByteSpan(record_).last(1), decoder));
}

TEST_F(EntryContextTest, ReaderContinuesFromItsEncodedContext) {
  write_entry(kEnterOutput);
  write_entry(SavedForecast{0, {kReplacedInput}});
  SessionDecoder decoder;
  SessionEntry entry;
  for (Decoder input(record_); !input.is_at_end();) decoder.decode_entry(input, entry);
  record_.clear();
  expected_entries_.clear();
  write_entry(kReplacedInput);
  write_entry(kReplaceOutput);
  EXPECT_EQ(expand_entries(record_, decode_value<SessionDecoder>(encode_value(decoder))), expected_entries_);
}

// Small values make predictions right, and the others wrap their differences around.
template <typename Type>
void randomize_value(Random& random, Type& value) {
  if constexpr (std::is_same_v<Type, ReportType>) {
    value = static_cast<Type>(random.draw_below(6));
  } else if constexpr (std::is_same_v<Type, OrderAction>) {
    value = static_cast<Type>(random.draw_below(4));
  } else if constexpr (std::is_same_v<Type, Side> || std::is_same_v<Type, bool>) {
    value = static_cast<Type>(random.draw_below(2));
  } else if constexpr (std::is_same_v<Type, Symbol>) {
    value = std::bit_cast<Symbol>(random.draw_boolean(0.5) ? Symbol().get_bits() : random.draw_below(UINT64_MAX));
  } else if constexpr (std::is_integral_v<Type>) {
    value = static_cast<Type>(random.draw_below(random.draw_boolean(0.8) ? 3 : UINT64_MAX));
  } else {
    boost::pfr::for_each_field(value, [&](auto& member) { randomize_value(random, member); });
  }
}

template <typename Type>
Type draw_value(Random& random) {
  Type value{};
  randomize_value(random, value);
  return value;
}

TEST_F(EntryContextTest, AnyEntriesAreDecodedExactly) {
  run_for_each_seed(20, [this](Random& random) {
    for (int index = 0; index < 50; ++index) {
      const Output timer{draw_value<std::uint64_t>(random), draw_value<Timestamp>(random),
                         draw_value<TimerOutput>(random)};
      const SavedForecast forecast{draw_value<std::uint64_t>(random),
                                   {draw_value<ReportInput>(random), draw_value<ReportInput>(random)}};
      const SavedPrediction prediction{draw_value<std::uint64_t>(random),
                                       draw_value<Timestamp>(random),
                                       {draw_value<PredictedOrder>(random), draw_value<PredictedOrder>(random)},
                                       {draw_value<TimerOutput>(random)}};
      const std::array<SessionEntry, 12> entries{
          prediction,
          Output{draw_value<std::uint64_t>(random), draw_value<Timestamp>(random), prediction.orders[0].output},
          Output{draw_value<std::uint64_t>(random), draw_value<Timestamp>(random), prediction.orders[1].output},
          Output{draw_value<std::uint64_t>(random), draw_value<Timestamp>(random), draw_value<OrderOutput>(random)},
          timer,
          InheritedTimer{timer},
          forecast,
          forecast.reports[0],
          forecast.reports[1],
          draw_value<Frontier>(random),
          draw_value<FrontierDigest>(random),
          draw_value<DeliveredReports>(random)};
      for (const SessionEntry& entry : entries) {
        if (random.draw_boolean(0.7)) write_entry(entry);
      }
    }
  });
  EXPECT_TRUE(expand_entries(record_) == expected_entries_);
}

}  // namespace
}  // namespace lomond
