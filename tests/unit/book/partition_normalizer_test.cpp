#include "book/partition_normalizer.h"

#include <gtest/gtest.h>

#include "protocol/itch.h"

namespace lomond {
namespace {

constexpr Symbol kSymbol("AAPL");
constexpr std::uint32_t kMaxShares = std::numeric_limits<std::uint32_t>::max();

class PartitionNormalizerTest : public testing::Test {
 protected:
  PartitionNormalizerTest() { reset_chunk(); }

  // Leaves a listing of locate 1 and a bid for 100 shares with reference 7.
  void reset_chunk() {
    chunk_.clear();
    itch::append_stock_directory(chunk_, 1, 1, kSymbol);
    itch::append_add_order(chunk_, 2, 1, 7, Side::kBuy, 100, kSymbol, 500);
  }

  std::span<const MarketEvent> normalize_events(Locate locate, const SymbolSelection& selection = {.is_all = true}) {
    PartitionNormalizer(selection, true).normalize_chunk(chunk_, image_);
    return get_instrument_events(image_.get_bytes(), locate);
  }

  // Expects that the message with key 3 is refused.
  void expect_inconsistency(const std::string& expected_text) {
    try {
      normalize_events(1);
      ADD_FAILURE() << "no error; expected " << expected_text;
    } catch (const InconsistentMessageError& error) {
      EXPECT_EQ(error.get_key(), 3U);
      EXPECT_PRED_FORMAT2(testing::IsSubstring, expected_text, error.what());
    }
    reset_chunk();
  }

  Bytes chunk_;
  ImageBuffer image_;
};

TEST_F(PartitionNormalizerTest, ReportsInconsistentMessagesWithTheirKeys) {
  itch::append_order_delete(chunk_, 3, 1, 8);
  expect_inconsistency("unknown order reference 8");
  itch::append_order_replace(chunk_, 3, 1, 8, 9, 100, 500);
  expect_inconsistency("unknown order reference 8");
  itch::append_add_order(chunk_, 3, 1, 7, Side::kSell, 100, kSymbol, 600);
  expect_inconsistency("duplicate order reference 7");
  itch::append_order_executed(chunk_, 3, 1, 7, 101, 1);
  expect_inconsistency("101 shares exceed the 100");
  itch::append_order_cancel(chunk_, 3, 1, 7, 101);
  expect_inconsistency("101 shares exceed the 100");
  itch::append_message(chunk_, 'A', 3, 1, std::uint64_t{8}, 'X', 100U, kSymbol, 500U);
  expect_inconsistency("side byte 0x58");
  itch::append_add_order(chunk_, 3, 1, 8, Side::kBuy, 0, kSymbol, 500);
  expect_inconsistency("shares=0");
  itch::append_order_replace(chunk_, 3, 1, 7, 8, 100, 0);
  expect_inconsistency("price=0");
  itch::append_add_order(chunk_, 3, 256, 8, Side::kBuy, 100, kSymbol, 500);
  expect_inconsistency("stock locate 256, which no stock directory");
  itch::append_order_delete(chunk_, 3, 0, 7);
  expect_inconsistency("stock locate 0, which no stock directory");
}

TEST_F(PartitionNormalizerTest, ReportsTheFirstOfTwoInconsistencies) {
  itch::append_order_delete(chunk_, 3, 1, 8);
  itch::append_order_delete(chunk_, 4, 256, 9);
  expect_inconsistency("unknown order reference 8");
}

TEST_F(PartitionNormalizerTest, ReportsTheEarliestInconsistencyAmongInstruments) {
  for (const auto& [first_locate, second_locate] : {std::pair<Locate, Locate>{1, 256}, {256, 1}}) {
    chunk_.clear();
    itch::append_stock_directory(chunk_, 1, 1, kSymbol);
    itch::append_stock_directory(chunk_, 2, 256, Symbol("MSFT"));
    itch::append_order_delete(chunk_, 3, first_locate, 8);
    itch::append_order_delete(chunk_, 4, second_locate, 9);
    expect_inconsistency("unknown order reference 8");
  }
}

TEST_F(PartitionNormalizerTest, RefusesInvalidFraming) {
  chunk_.pop_back();
  EXPECT_THROW(normalize_events(1), Error);
  reset_chunk();
  itch::append_message(chunk_, 'A', 3, 1);
  EXPECT_THROW(normalize_events(1), Error);
}

TEST_F(PartitionNormalizerTest, KeepsOnlySelectedInstrumentsAndMarketWideMessages) {
  itch::append_stock_directory(chunk_, 3, 65'535, Symbol("MSFT"));
  itch::append_system_event(chunk_, 4, 'Q');
  itch::append_trading_action(chunk_, 5, 256, Symbol("UNLISTED"), 'T');
  const SymbolSelection selection{.symbols = {Symbol("MSFT"), Symbol("UNLISTED")}};
  EXPECT_TRUE(normalize_events(1, selection).empty());
  EXPECT_TRUE(normalize_events(256, selection).empty());
  ASSERT_EQ(normalize_events(65'535, selection).size(), 1U);
  EXPECT_EQ(normalize_events(65'535, selection)[0].get_symbol().get_text(), "MSFT");
  ASSERT_EQ(normalize_events(0, selection).size(), 1U);
  EXPECT_EQ(normalize_events(0, selection)[0].get_code(), 'Q');
  EXPECT_TRUE(get_instrument_events({}, 1).empty());
}

TEST_F(PartitionNormalizerTest, SaturatesSumsWithoutLosingShares) {
  itch::append_add_order(chunk_, 3, 1, 0, Side::kBuy, kMaxShares, kSymbol, 500);
  itch::append_order_delete(chunk_, 4, 1, 0);
  itch::append_cross_trade(chunk_, 5, 1, std::uint64_t{1} << 40, kSymbol, 500, 1, 'C');
  const auto events = normalize_events(1);
  ASSERT_EQ(events.size(), 5U);
  EXPECT_EQ(events[2].bid_quantity, kMaxShares);
  EXPECT_EQ(events[3].bid_quantity, 100U);
  EXPECT_EQ(events[4].quantity, kMaxShares);
}

TEST_F(PartitionNormalizerTest, AcceptsReplaceThatKeepsItsReference) {
  itch::append_order_replace(chunk_, 3, 1, 7, 7, 30, 1'999'999'900);
  const MarketEvent expected{.key = 3,
                             .order_key = 2,
                             .order_reference = 7,
                             .price = 1'999'999'900,
                             .quantity = 30,
                             .order_price = 500,
                             .removed_quantity = 100,
                             .level_quantity = 30,
                             .bid_price = 1'999'999'900,
                             .bid_quantity = 30,
                             .instrument_id = 1,
                             .type = MarketEventType::kReplace};
  EXPECT_EQ(normalize_events(1).back(), expected);
}

}  // namespace
}  // namespace lomond
