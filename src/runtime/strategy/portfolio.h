// Positions, cash and profit. docs/reference/matching.md states the valuation rules.
#pragma once

#include <optional>
#include <tuple>

#include "format/rule_versions.h"
#include "lomond/types.h"

namespace lomond {

// From least to most reliable. The first price of the best source values a starting position, and the last one values
// the current position.
enum class PriceSource : std::uint8_t { kNone, kFill, kWideQuote, kExtendedHoursQuote, kMarketHoursQuote, kOfficial };

struct Valuation {
  std::uint32_t price = 0;
  PriceSource source = PriceSource::kNone;
};

// One instrument's part of a Portfolio. Its owner keeps it beside the other state that each market event updates.
struct PortfolioEntry {
  Quantity position = 0;
  Quantity starting_position = 0;
  Valuation current;
  Valuation opening;
};

// An update throws HaltError if a total would exceed kMaxTotal.
class Portfolio {
 public:
  explicit Portfolio(std::uint32_t valuation_version = kCurrentRules.valuation) : version_(valuation_version) {}

  // A price of 0 selects the opening price.
  void set_starting_position(PortfolioEntry& entry, Quantity quantity, Price price);

  // Returns whether market hours began. The caller then passes each entry to begin_market_hours and apply_quote.
  bool apply_system_event(char code);
  static void begin_market_hours(PortfolioEntry& entry);
  // Takes the quote after an order message or a trade. Requires that the instrument is not halted.
  // Returns true if the same quote would change nothing until the next cross or system event.
  [[gnu::always_inline]] bool apply_event(PortfolioEntry& entry, const MarketEvent& event) {
    if (entry.current.source == followed_source_ && is_narrow_quote(event.bid_price, event.ask_price)) [[likely]] {
      const std::uint32_t price = get_midpoint(event.bid_price, event.ask_price);
      value_change_ = add_product(value_change_, entry.position, Price{price} - entry.current.price);
      entry.current.price = price;
      return true;
    }
    apply_any_event(entry, event);
    return false;
  }
  // Requires that the instrument is not halted.
  void apply_quote(PortfolioEntry& entry, std::uint32_t bid_price, std::uint32_t ask_price);
  // Whether quotes and trades must be ignored after this trading action.
  bool suspends_valuation(const MarketEvent& action) const;
  void apply_cross(PortfolioEntry& entry, const MarketEvent& cross);
  // `fee` is in millionths of a dollar per share.
  void apply_fill(PortfolioEntry& entry, Side side, Price price, Quantity quantity, std::int64_t fee);

  Money get_cash() const { return proceeds_ - fees_ / (1'000'000 / kDollar); }
  Money get_profit() const { return get_cash() + value_change_; }

  auto get_fields() { return std::tie(version_, followed_source_, has_opened_, value_change_, proceeds_, fees_); }

 private:
  static constexpr Price kMinNarrowSpreadLimit = 5 * kCent;
  // The sum of the three totals always fits into Money.
  static constexpr std::int64_t kMaxTotal = 450'000'000'000'000 * kDollar;

  [[noreturn]] static void throw_overflow_error(std::int64_t total, Quantity quantity, std::int64_t amount);
  static std::int64_t add_product(std::int64_t total, Quantity quantity, std::int64_t amount) {
    const __int128_t sum = total + __int128_t{quantity} * amount;
    if (sum > kMaxTotal || sum < -kMaxTotal) throw_overflow_error(total, quantity, amount);
    return static_cast<std::int64_t>(sum);
  }
  static std::uint32_t get_midpoint(Price bid_price, Price ask_price) {
    return static_cast<std::uint32_t>((bid_price + ask_price) / 2);
  }
  static bool is_narrow_quote(Price bid_price, Price ask_price) {
    return bid_price != 0 && bid_price <= ask_price &&
           10 * (ask_price - bid_price) <= std::max(bid_price, 10 * kMinNarrowSpreadLimit);
  }

  // Returns the rank of a trade for the current valuation.
  PriceSource get_trade_source(const PortfolioEntry& entry) const;
  void apply_any_event(PortfolioEntry& entry, const MarketEvent& event);
  void limit_price_to_quote(PortfolioEntry& entry, std::uint32_t bid_price, std::uint32_t ask_price);
  // opening_source and current_source rank `price` for the two valuations.
  void offer_price(PortfolioEntry& entry, std::uint32_t price, PriceSource opening_source, PriceSource current_source);

  // Version 1 of the valuation rules took the midpoint of every two-sided book, also in a halt or after a cross.
  // Version 2 kept the last narrow quote, however old. Version 3 followed every trade after the close.
  std::uint32_t version_;
  // The source of a narrow quote. After market hours there is none, because quotes no longer move a valuation.
  std::optional<PriceSource> followed_source_ = PriceSource::kMarketHoursQuote;
  bool has_opened_ = false;
  Money value_change_ = 0;  // The value of the positions less that of the starting positions.
  Money proceeds_ = 0;
  std::int64_t fees_ = 0;
};

}  // namespace lomond
