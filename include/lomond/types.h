// Value types shared by strategies and the exchange.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <limits>
#include <string_view>

namespace lomond {

using Timestamp = std::int64_t;  // Nanoseconds since midnight.
using Duration = std::int64_t;   // Nanoseconds.
using Price = std::int64_t;      // Units of $0.0001.
using Money = std::int64_t;      // Units of $0.0001.
using Quantity = std::int64_t;   // Shares; negative for a short position.
using ClientOrderId = std::uint64_t;
using TimerId = std::uint64_t;
// Dense index of an instrument within one strategy. The spec's `symbols` come first, in their order.
using InstrumentId = std::uint16_t;
// Position of a message in the tape's total order: timestamp << 16 | ordinal within that timestamp.
using TapeKey = std::uint64_t;

inline constexpr Duration kMicrosecond = 1'000;
inline constexpr Duration kMillisecond = 1'000'000;
inline constexpr Duration kSecond = 1'000'000'000;
inline constexpr Price kCent = 100;
inline constexpr Price kDollar = 10'000;
// Later than every real time, and small enough that adding delays to it cannot overflow.
inline constexpr Timestamp kNever = Timestamp{1} << 61;
inline constexpr TapeKey kMaxTapeKey = std::numeric_limits<TapeKey>::max();
inline constexpr InstrumentId kNoInstrument = std::numeric_limits<InstrumentId>::max();

constexpr Timestamp get_key_time(TapeKey key) { return static_cast<Timestamp>(key >> 16); }

// Returns the greatest key that a message with a timestamp <= `time` can have. Requires time >= 0.
constexpr TapeKey get_last_key_at(Timestamp time) {
  return time >= get_key_time(kMaxTapeKey) ? kMaxTapeKey : static_cast<TapeKey>(time) << 16 | 0xFFFF;
}

// A ticker as it appears on the wire: 8 bytes, padded with spaces on the right.
struct Symbol {
  std::array<char, 8> characters{' ', ' ', ' ', ' ', ' ', ' ', ' ', ' '};

  constexpr Symbol() = default;
  // Uses the first 8 bytes of `text`.
  constexpr explicit Symbol(std::string_view text) {
    std::copy_n(text.begin(), std::min(text.size(), characters.size()), characters.begin());
  }
  constexpr std::string_view get_text() const {
    const std::string_view text(characters.data(), characters.size());
    return text.substr(0, text.find_last_not_of(' ') + 1);
  }
  constexpr std::uint64_t get_bits() const { return std::bit_cast<std::uint64_t>(characters); }
  constexpr bool operator==(const Symbol& other) const { return get_bits() == other.get_bits(); }
};

enum class Side : std::uint8_t { kBuy, kSell };

constexpr Side get_opposite_side(Side side) { return side == Side::kBuy ? Side::kSell : Side::kBuy; }

enum class MarketEventType : std::uint8_t {
  kAdd,               // ITCH A, F
  kCancel,            // ITCH X, D
  kReplace,           // ITCH U
  kExecution,         // ITCH E
  kPricedExecution,   // Printable ITCH C
  kAuctionExecution,  // Non-printable ITCH C
  kHiddenTrade,       // ITCH P
  kAuctionTrade,      // ITCH Q
  kListing,           // ITCH R
  kTradingAction,     // ITCH H, and h for the Nasdaq market
  kSystemEvent,       // ITCH S
  kOther,
  kImbalance,             // ITCH I
  kShortSaleRestriction,  // ITCH Y, the Reg SHO price test
  kAuctionCollar,         // ITCH J, after a limit-up limit-down pause
  kCircuitBreakerLevels,  // ITCH V
  kCircuitBreaker,        // ITCH W
};

// The state of an auction before its cross.
struct Imbalance {
  char cross_type = ' ';  // O for the opening, C for the closing and H for a halt cross.
  char direction = ' ';   // B or S; N for no imbalance, O for too few orders, P while paused.
  Quantity imbalance_quantity = 0;
  Quantity paired_quantity = 0;
  Price reference_price = 0;
  Price near_price = 0;        // The clearing price of auction and continuous orders.
  Price far_price = 0;         // The clearing price of auction orders alone.
  char price_variation = ' ';  // ITCH's code for the distance of near_price from reference_price.
};

// The range within which a paused instrument can reopen.
struct AuctionCollar {
  Price reference_price = 0;
  Price upper_price = 0;
  Price lower_price = 0;
  std::uint32_t extension_count = 0;
};

// One tape message with the state of the book after it. Fields that do not apply are 0; sums saturate.
struct MarketEvent {
  TapeKey key = 0;
  TapeKey order_key = 0;               // Key of the add or replace that created the order which loses shares.
  std::uint64_t order_reference = 0;   // For kReplace, the new reference.
  std::uint32_t price = 0;             // Of the added order or the trade; order_price for kCancel.
  std::uint32_t quantity = 0;          // Shares added, traded or cancelled.
  std::uint32_t order_price = 0;       // Price of the level that loses shares.
  std::uint32_t removed_quantity = 0;  // Shares that leave the level at order_price.
  std::uint32_t level_quantity = 0;    // Shares at `price` after kAdd and kReplace; otherwise at order_price.
  std::uint32_t bid_price = 0;         // 0 if there is no bid.
  std::uint32_t ask_price = 0;         // 0 if there is no offer.
  std::uint32_t bid_quantity = 0;
  std::uint32_t ask_quantity = 0;
  InstrumentId instrument_id = 0;  // kNoInstrument if market-wide. Outside strategies: the ITCH stock locate.
  MarketEventType type = MarketEventType::kOther;
  Side side = Side::kBuy;  // Of the resting order.

  constexpr Timestamp get_exchange_timestamp() const { return get_key_time(key); }
  // The ticker of a kListing, which is stored in order_reference.
  constexpr Symbol get_symbol() const { return std::bit_cast<Symbol>(order_reference); }
  // The state after a kTradingAction, the cross type of a kAuctionTrade, the code of a kSystemEvent or the ITCH type of
  // a kOther or a later type, stored likewise. The state is H throughout an operational halt.
  constexpr char get_code() const { return static_cast<char>(order_reference); }
  // Of a kShortSaleRestriction: 0 if there is none, 1 if it begins and 2 if it continues. Of a kCircuitBreaker: the
  // breached level, 1 to 3. Both are digit characters.
  constexpr char get_action() const { return static_cast<char>(order_reference >> 8); }
  // Each of these requires its event type. An imbalance also sets `side`, `price` and `quantity`.
  constexpr Imbalance get_imbalance() const {
    return {get_action(),
            static_cast<char>(order_reference >> 16),
            quantity,
            level_quantity,
            price,
            order_price,
            static_cast<Price>(order_reference >> 32),
            static_cast<char>(order_reference >> 24)};
  }
  constexpr AuctionCollar get_auction_collar() const {
    return {price, order_price, static_cast<Price>(order_reference >> 32), level_quantity};
  }
  // The index values at which the levels 1 to 3 are breached.
  constexpr std::array<Price, 3> get_circuit_breaker_levels() const {
    return {price, order_price, static_cast<Price>(order_reference >> 32)};
  }
  bool operator==(const MarketEvent&) const = default;
};
static_assert(sizeof(MarketEvent) == 64);

// OUCH time in force: seconds to live, or one of these values.
using TimeInForce = std::uint32_t;
inline constexpr TimeInForce kImmediateOrCancel = 0;
inline constexpr TimeInForce kDay = 99'998;  // Trades from the opening cross through the closing cross.
inline constexpr TimeInForce kSystemHours = 99'999;
// These trade only in the opening or the closing cross. In OUCH they are a time in force of 0 with a cross type.
inline constexpr TimeInForce kOnOpen = 0x8000'004F;
inline constexpr TimeInForce kOnClose = 0x8000'0043;
// The price of an on-open or on-close order without a limit.
inline constexpr Price kMarketPrice = 0x7FFF'FFFF;

constexpr bool is_cross_only(TimeInForce time_in_force) {
  return time_in_force == kOnOpen || time_in_force == kOnClose;
}

enum class ReportType : std::uint8_t { kAccepted, kRejected, kReplaced, kFilled, kCanceled, kSystem };

}  // namespace lomond
