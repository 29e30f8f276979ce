#include "runtime/strategy/portfolio.h"

#include "book/event_rules.h"
#include "runtime/stream/halt_error.h"

namespace lomond {

void Portfolio::throw_overflow_error(std::int64_t total, Quantity quantity, std::int64_t amount) {
  throw HaltError(HaltCause::kStrategyFailure,
                  "the P&L overflows: total={} plus quantity={} times amount={} exceeds {}", total, quantity, amount,
                  kMaxTotal);
}

void Portfolio::set_starting_position(PortfolioEntry& entry, Quantity quantity, Price price) {
  entry.position = entry.starting_position = quantity;
  if (price == 0) return;
  entry.opening = {static_cast<std::uint32_t>(price), PriceSource::kOfficial};
  entry.current.price = entry.opening.price;
}

bool Portfolio::apply_system_event(char code) {
  if (code == itch::kEndOfMarketHours || code == itch::kEndOfSystemHours) followed_source_.reset();
  if (!followed_source_ || has_opened_) return false;
  if (code == itch::kStartOfSystemHours) followed_source_ = PriceSource::kExtendedHoursQuote;
  if (code == itch::kStartOfMarketHours) followed_source_ = PriceSource::kMarketHoursQuote;
  has_opened_ = code == itch::kStartOfMarketHours;
  return has_opened_;
}

// A tape without system event S counted as open until now.
void Portfolio::begin_market_hours(PortfolioEntry& entry) {
  for (Valuation* valuation : {&entry.opening, &entry.current}) {
    if (valuation->source == PriceSource::kMarketHoursQuote) valuation->source = PriceSource::kExtendedHoursQuote;
  }
}

PriceSource Portfolio::get_trade_source(const PortfolioEntry& entry) const {
  const bool has_final_price = version_ >= 4 && entry.current.source >= PriceSource::kExtendedHoursQuote;
  return followed_source_.value_or(has_final_price ? PriceSource::kNone : PriceSource::kExtendedHoursQuote);
}

void Portfolio::apply_any_event(PortfolioEntry& entry, const MarketEvent& event) {
  const bool is_trade = event.type == MarketEventType::kExecution || event.type == MarketEventType::kPricedExecution ||
                        event.type == MarketEventType::kHiddenTrade;
  if (version_ >= 3 && is_trade && has_traded_shares(event)) {
    const PriceSource source = followed_source_.value_or(PriceSource::kExtendedHoursQuote);
    const bool is_narrow = is_narrow_quote(event.bid_price, event.ask_price);
    offer_price(entry, is_narrow ? get_midpoint(event.bid_price, event.ask_price) : event.price, source,
                get_trade_source(entry));
  }
  apply_quote(entry, event.bid_price, event.ask_price);
}

// Anyone can sell at the bid and buy at the offer, so a price outside them is stale, however wide they are.
void Portfolio::limit_price_to_quote(PortfolioEntry& entry, std::uint32_t bid_price, std::uint32_t ask_price) {
  const auto [price, source] = entry.current;
  const std::uint32_t max_price = ask_price == 0 ? UINT32_MAX : ask_price;
  if (price == 0 || source == PriceSource::kOfficial || bid_price > max_price) return;
  offer_price(entry, std::clamp(price, bid_price, max_price), PriceSource::kNone, source);
}

void Portfolio::apply_quote(PortfolioEntry& entry, std::uint32_t bid_price, std::uint32_t ask_price) {
  if (version_ == 1) {
    if (bid_price == 0 || ask_price == 0) return;
    return offer_price(entry, get_midpoint(bid_price, ask_price), PriceSource::kFill, PriceSource::kWideQuote);
  }
  const bool is_narrow = is_narrow_quote(bid_price, ask_price);
  if (version_ >= 3 && followed_source_ && !is_narrow) limit_price_to_quote(entry, bid_price, ask_price);
  if (!is_narrow && (ask_price <= bid_price || ask_price > 2 * Price{bid_price})) return;
  const PriceSource source =
      is_narrow ? followed_source_.value_or(PriceSource::kExtendedHoursQuote) : PriceSource::kWideQuote;
  if (followed_source_ || source > entry.current.source)
    offer_price(entry, get_midpoint(bid_price, ask_price), source, source);
}

bool Portfolio::suspends_valuation(const MarketEvent& action) const {
  return version_ > 1 && is_halting_action(action);
}

void Portfolio::apply_cross(PortfolioEntry& entry, const MarketEvent& cross) {
  if (version_ == 1) return apply_quote(entry, cross.bid_price, cross.ask_price);
  if (!has_traded_shares(cross)) return;
  const auto get_source = [&](char official_type, PriceSource other_source) {
    return cross.get_code() == official_type ? PriceSource::kOfficial : other_source;
  };
  offer_price(entry, cross.price,
              get_source(itch::kOpeningCross, followed_source_.value_or(PriceSource::kExtendedHoursQuote)),
              get_source(itch::kClosingCross, get_trade_source(entry)));
}

void Portfolio::apply_fill(PortfolioEntry& entry, Side side, Price price, Quantity quantity, std::int64_t fee) {
  if (entry.current.source == PriceSource::kNone) {
    offer_price(entry, static_cast<std::uint32_t>(price), PriceSource::kFill, PriceSource::kFill);
  }
  const Quantity change = side == Side::kBuy ? quantity : -quantity;
  const Money proceeds = add_product(proceeds_, -change, price);
  const std::int64_t fees = add_product(fees_, quantity, fee);
  value_change_ = add_product(value_change_, change, entry.current.price);
  proceeds_ = proceeds;
  fees_ = fees;
  entry.position += change;
}

void Portfolio::offer_price(PortfolioEntry& entry, std::uint32_t price, PriceSource opening_source,
                            PriceSource current_source) {
  const Valuation opening = opening_source > entry.opening.source ? Valuation{price, opening_source} : entry.opening;
  const Valuation current = current_source >= entry.current.source ? Valuation{price, current_source} : entry.current;
  // The spec limits a starting position, so this term cannot overflow.
  const Money opening_change = entry.starting_position * (Price{opening.price} - entry.opening.price);
  value_change_ =
      add_product(value_change_ - opening_change, entry.position, Price{current.price} - entry.current.price);
  entry.opening = opening;
  entry.current = current;
}

}  // namespace lomond
