// Positions, cash and profit.
#pragma once

#include <tuple>
#include <vector>

#include "lomond/types.h"

namespace lomond {

class Portfolio {
 public:
  void add_instrument(Quantity starting_position) { holdings_.push_back({starting_position, starting_position}); }

  void set_valuation_price(InstrumentId instrument_id, Price price) {
    Holding& holding = holdings_[instrument_id];
    if (holding.price == 0) holding.starting_price = price;
    holding.price = price;
  }

  // `fee` is in millionths of a dollar per share.
  void apply_fill(InstrumentId instrument_id, Side side, Price price, Quantity quantity, std::int64_t fee) {
    const Quantity change = side == Side::kBuy ? quantity : -quantity;
    if (holdings_[instrument_id].price == 0) set_valuation_price(instrument_id, price);
    holdings_[instrument_id].position += change;
    proceeds_ -= change * price;
    fees_ += quantity * fee;
  }

  Quantity get_position(InstrumentId instrument_id) const { return holdings_[instrument_id].position; }
  Money get_cash() const { return proceeds_ - fees_ / (1'000'000 / kDollar); }

  // get_midpoint(instrument_id) replaces the valuation price unless it returns 0.
  Money get_profit(const auto& get_midpoint) const {
    Money profit = get_cash();
    for (std::size_t id = 0; id < holdings_.size(); ++id) {
      const Holding& holding = holdings_[id];
      const Price price = get_midpoint(id) != 0 ? get_midpoint(id) : holding.price;
      profit += holding.position * price - holding.starting_position * holding.starting_price;
    }
    return profit;
  }

  auto get_fields() { return std::tie(holdings_, proceeds_, fees_); }

 private:
  struct Holding {
    Quantity position = 0;
    Quantity starting_position = 0;
    Price price = 0;
    Price starting_price = 0;
  };

  std::vector<Holding> holdings_;
  Money proceeds_ = 0;
  std::int64_t fees_ = 0;
};

}  // namespace lomond
