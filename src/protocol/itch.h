// Nasdaq TotalView-ITCH 5.0: a message view, iteration over BinaryFILE framing, and builders of framed messages.
#pragma once

#include <iterator>

#include "lomond/types.h"
#include "protocol/wire.h"

namespace lomond::itch {

using StockLocate = std::uint16_t;  // 0 in market-wide messages.

// Type, stock locate, tracking number and timestamp.
inline constexpr std::size_t kHeaderSize = 11;

// Message types.
inline constexpr char kSystemEvent = 'S';
inline constexpr char kStockDirectory = 'R';
inline constexpr char kTradingAction = 'H';
inline constexpr char kOperationalHalt = 'h';
inline constexpr char kAddOrder = 'A';
inline constexpr char kAttributedAddOrder = 'F';
inline constexpr char kOrderExecuted = 'E';
inline constexpr char kOrderExecutedWithPrice = 'C';
inline constexpr char kOrderCancel = 'X';
inline constexpr char kOrderDelete = 'D';
inline constexpr char kOrderReplace = 'U';
inline constexpr char kTrade = 'P';
inline constexpr char kCrossTrade = 'Q';
inline constexpr char kImbalance = 'I';
inline constexpr char kShortSaleRestriction = 'Y';
inline constexpr char kAuctionCollar = 'J';
inline constexpr char kCircuitBreakerLevels = 'V';
inline constexpr char kCircuitBreaker = 'W';

// System event codes, in daily order.
inline constexpr char kStartOfMessages = 'O';
inline constexpr char kStartOfSystemHours = 'S';
inline constexpr char kStartOfMarketHours = 'Q';
inline constexpr char kEndOfMarketHours = 'M';
inline constexpr char kEndOfSystemHours = 'E';
inline constexpr char kEndOfMessages = 'C';

// Trading states.
inline constexpr char kTrading = 'T';
inline constexpr char kHalted = 'H';
inline constexpr char kPaused = 'P';
inline constexpr char kQuotationOnly = 'Q';

// Cross types.
inline constexpr char kOpeningCross = 'O';
inline constexpr char kClosingCross = 'C';

inline constexpr char kNasdaqMarket = 'Q';
inline constexpr std::uint32_t kMaxPrice = 2'000'000'000;

inline constexpr std::array<std::uint8_t, 256> kLengthsByType = [] {
  constexpr std::pair<std::uint8_t, std::uint8_t> kKnownTypes[] = {
      {'S', 12}, {'R', 39}, {'H', 25}, {'A', 36}, {'F', 40}, {'E', 31}, {'C', 36}, {'X', 23},
      {'D', 19}, {'U', 35}, {'P', 44}, {'Q', 40}, {'B', 19}, {'V', 35}, {'W', 12}, {'Y', 20},
      {'L', 26}, {'K', 28}, {'J', 35}, {'h', 21}, {'I', 50}, {'N', 20}, {'O', 48}};
  std::array<std::uint8_t, 256> lengths{};
  for (const auto& [type, length] : kKnownTypes) lengths[type] = length;
  return lengths;
}();

// Returns the length of a message without its prefix, or 0 if `type` is unknown.
constexpr std::size_t get_expected_length(char type) { return kLengthsByType[static_cast<std::uint8_t>(type)]; }

constexpr char encode_side(Side side) { return side == Side::kBuy ? 'B' : 'S'; }

// Returns the tracking number and the timestamp, which are adjacent, as one field.
constexpr std::uint64_t encode_key(TapeKey key) { return std::rotr(key, 16); }

// `message` points at the type byte.
inline void set_key(std::uint8_t* message, TapeKey key) { wire::store_fields(message + 3, encode_key(key)); }

// A message, without its prefix, whose length has been validated. Comments list the types that have each field.
class MessageView {
 public:
  explicit MessageView(ByteSpan bytes) : bytes_(bytes) {}

  ByteSpan get_bytes() const { return bytes_; }
  // Returns the message with its length prefix. Requires a view into framed data.
  ByteSpan get_frame() const {
    return {bytes_.data() - wire::kLengthPrefixSize, bytes_.size() + wire::kLengthPrefixSize};
  }

  char get_type() const { return load_field<char>(0); }
  StockLocate get_stock_locate() const { return load_field<StockLocate>(1); }
  // Returns timestamp << 16 | tracking_number.
  TapeKey get_key() const { return std::rotl(load_field<std::uint64_t>(3), 16); }
  Timestamp get_timestamp() const { return get_key_time(get_key()); }

  char get_event_code() const { return load_field<char>(11); }         // S
  char get_trading_state() const { return load_field<char>(19); }      // H
  char get_market_code() const { return load_field<char>(19); }        // h
  char get_halt_action() const { return load_field<char>(20); }        // h
  char get_short_sale_action() const { return load_field<char>(19); }  // Y
  // An operational halt of BX or PSX does not concern this book.
  bool is_nasdaq_operational_halt() const {
    return get_type() == kOperationalHalt && get_market_code() == kNasdaqMarket;
  }
  // A F E C X D P; the old reference of U.
  std::uint64_t get_order_reference() const { return load_field<std::uint64_t>(11); }
  std::uint64_t get_new_order_reference() const { return load_field<std::uint64_t>(19); }  // U
  char get_side_code() const { return load_field<char>(19); }                              // A F P
  Side get_side() const { return get_side_code() == 'B' ? Side::kBuy : Side::kSell; }      // A F P
  bool is_printable() const { return load_field<char>(31) == 'Y'; }                        // C
  std::uint64_t get_cross_shares() const { return load_field<std::uint64_t>(11); }         // Q
  char get_cross_type() const { return load_field<char>(39); }                             // Q

  // R H Q A F P
  Symbol get_symbol() const { return load_field<Symbol>(has_type<'R', 'H'>() ? 11 : has_type<'Q'>() ? 19 : 24); }
  // E C X U A F P
  std::uint32_t get_shares() const {
    return load_field<std::uint32_t>(has_type<'E', 'C', 'X'>() ? 19 : has_type<'U'>() ? 27 : 20);
  }
  // U Q A F C P
  std::uint32_t get_price() const {
    return load_field<std::uint32_t>(has_type<'U'>() ? 31 : has_type<'Q'>() ? 27 : 32);
  }
  // P Q E C
  std::uint64_t get_match_number() const {
    return load_field<std::uint64_t>(has_type<'P'>() ? 36 : has_type<'Q'>() ? 31 : 23);
  }

 private:
  template <char... kTypes>
  bool has_type() const {
    return ((get_type() == kTypes) || ...);
  }

  template <typename Field>
  Field load_field(std::size_t offset) const {
    return wire::load_field<Field>(bytes_.data() + offset);
  }

  ByteSpan bytes_;
};

// The messages of a validated chunk: `for (const MessageView message : MessageRange(chunk))`.
class MessageRange {
 public:
  struct Iterator {
    const std::uint8_t* frame = nullptr;

    MessageView operator*() const {
      return MessageView({frame + wire::kLengthPrefixSize, wire::load_field<std::uint16_t>(frame)});
    }
    Iterator& operator++() {
      frame += wire::kLengthPrefixSize + wire::load_field<std::uint16_t>(frame);
      return *this;
    }
    bool operator==(const Iterator&) const = default;
  };

  explicit MessageRange(ByteSpan chunk) : chunk_(chunk) {}
  Iterator begin() const { return {chunk_.data()}; }
  Iterator end() const { return {chunk_.data() + chunk_.size()}; }

 private:
  ByteSpan chunk_;
};

// An unknown type is valid if it is an ASCII letter and the message has a complete header.
constexpr bool is_valid_length(char type, std::size_t length) {
  const std::size_t expected_length = get_expected_length(type);
  if (expected_length != 0) [[likely]] {
    return length == expected_length;
  }
  return length >= kHeaderSize && ((type >= 'A' && type <= 'Z') || (type >= 'a' && type <= 'z'));
}

struct ValidPrefix {
  std::size_t byte_count = 0;
  std::size_t message_count = 0;
};

// Returns the longest prefix of untrusted `input` that consists of whole framed messages with valid lengths, for each
// of which accept_message(MessageView) has returned true.
ValidPrefix find_valid_prefix(ByteSpan input, auto&& accept_message) {
  ValidPrefix prefix;
  while (true) {
    const ByteSpan remainder = input.subspan(prefix.byte_count);
    const std::size_t frame_size = wire::get_frame_size(remainder);
    if (frame_size <= wire::kLengthPrefixSize) return prefix;
    const auto type = static_cast<char>(remainder[wire::kLengthPrefixSize]);
    const std::size_t length = frame_size - wire::kLengthPrefixSize;
    if (!is_valid_length(type, length)) return prefix;
    if (!accept_message(MessageView(remainder.subspan(wire::kLengthPrefixSize, length)))) return prefix;
    prefix.byte_count += frame_size;
    ++prefix.message_count;
  }
}

inline ValidPrefix find_valid_prefix(ByteSpan input) {
  return find_valid_prefix(input, [](MessageView) { return true; });
}

// Each builder appends one message with its length prefix.
template <typename... Fields>
void append_message(Bytes& output, char type, TapeKey key, StockLocate locate, Fields... fields) {
  wire::append_framed_fields(output, type, locate, encode_key(key), fields...);
}

inline void append_system_event(Bytes& output, TapeKey key, char event_code) {
  append_message(output, kSystemEvent, key, 0, event_code);
}

// Lists a common stock on the Global Select Market with a round lot of 100 shares.
inline void append_stock_directory(Bytes& output, TapeKey key, StockLocate locate, Symbol symbol) {
  append_message(output, kStockDirectory, key, locate, symbol, 'Q', 'N', std::uint32_t{100}, 'N', 'C',
                 wire::pad_right<2>("Z"), 'P', 'N', 'N', '1', 'N', std::uint32_t{0}, 'N');
}

inline void append_trading_action(Bytes& output, TapeKey key, StockLocate locate, Symbol symbol, char trading_state,
                                  std::string_view reason = "") {
  append_message(output, kTradingAction, key, locate, symbol, trading_state, ' ', wire::pad_right<4>(reason));
}

inline void append_operational_halt(Bytes& output, TapeKey key, StockLocate locate, Symbol symbol, char market_code,
                                    char action) {
  append_message(output, kOperationalHalt, key, locate, symbol, market_code, action);
}

inline void append_add_order(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t reference, Side side,
                             std::uint32_t shares, Symbol symbol, std::uint32_t price) {
  append_message(output, kAddOrder, key, locate, reference, encode_side(side), shares, symbol, price);
}

inline void append_attributed_add_order(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t reference,
                                        Side side, std::uint32_t shares, Symbol symbol, std::uint32_t price,
                                        std::string_view mpid) {
  append_message(output, kAttributedAddOrder, key, locate, reference, encode_side(side), shares, symbol, price,
                 wire::pad_right<4>(mpid));
}

inline void append_order_executed(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t reference,
                                  std::uint32_t shares, std::uint64_t match_number) {
  append_message(output, kOrderExecuted, key, locate, reference, shares, match_number);
}

inline void append_order_executed_with_price(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t reference,
                                             std::uint32_t shares, std::uint64_t match_number, bool is_printable,
                                             std::uint32_t price) {
  append_message(output, kOrderExecutedWithPrice, key, locate, reference, shares, match_number,
                 is_printable ? 'Y' : 'N', price);
}

inline void append_order_cancel(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t reference,
                                std::uint32_t cancelled_shares) {
  append_message(output, kOrderCancel, key, locate, reference, cancelled_shares);
}

inline void append_order_delete(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t reference) {
  append_message(output, kOrderDelete, key, locate, reference);
}

inline void append_order_replace(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t old_reference,
                                 std::uint64_t new_reference, std::uint32_t shares, std::uint32_t price) {
  append_message(output, kOrderReplace, key, locate, old_reference, new_reference, shares, price);
}

// A trade against a hidden order. Like Nasdaq's, it has reference 0 and side B.
inline void append_trade(Bytes& output, TapeKey key, StockLocate locate, std::uint32_t shares, Symbol symbol,
                         std::uint32_t price, std::uint64_t match_number) {
  append_message(output, kTrade, key, locate, std::uint64_t{0}, 'B', shares, symbol, price, match_number);
}

// cross_type is O (open), C (close) or H (halt or IPO).
inline void append_cross_trade(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t shares, Symbol symbol,
                               std::uint32_t price, std::uint64_t match_number, char cross_type) {
  append_message(output, kCrossTrade, key, locate, shares, symbol, price, match_number, cross_type);
}

// Uses `price` as the far, near and reference price.
inline void append_imbalance(Bytes& output, TapeKey key, StockLocate locate, std::uint64_t paired_shares,
                             std::uint64_t imbalance_shares, Side imbalance_side, Symbol symbol, std::uint32_t price,
                             char cross_type) {
  append_message(output, kImbalance, key, locate, paired_shares, imbalance_shares, encode_side(imbalance_side), symbol,
                 price, price, price, cross_type, 'L');
}

}  // namespace lomond::itch
