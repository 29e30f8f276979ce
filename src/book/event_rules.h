// What normalized events mean for trading.
#pragma once

#include "protocol/itch.h"

namespace lomond {

// Returns false for a trade without shares or a valid price, such as the report of a cross that did not take place.
constexpr bool has_traded_shares(const MarketEvent& event) {
  return event.quantity != 0 && event.price != 0 && event.price <= itch::kMaxPrice;
}

constexpr bool is_halting_action(const MarketEvent& event) { return event.get_code() != itch::kTrading; }

// Trading actions and operational halts are independent. An instrument trades only while both allow it.
class TradingState {
 public:
  char get_code() const { return is_operationally_halted_ ? itch::kHalted : action_state_; }
  bool is_halted() const { return get_code() != itch::kTrading; }

  // Takes a trading action or an operational halt of Nasdaq, and returns its event's order_reference. Byte 0 is the new
  // state. Unless the message is a trading action with that state, byte 1 is its type and byte 2 is its own state.
  std::uint64_t apply_message(itch::MessageView message) {
    const bool is_action = message.get_type() == itch::kTradingAction;
    const char state = is_action ? message.get_trading_state() : message.get_halt_action();
    if (is_action) {
      action_state_ = state;
    } else {
      is_operationally_halted_ = state != itch::kTrading;
    }
    if (is_action && state == get_code()) return static_cast<std::uint8_t>(state);
    return std::bit_cast<std::uint64_t>(std::array<char, 8>{get_code(), message.get_type(), state});
  }

 private:
  char action_state_ = itch::kTrading;
  bool is_operationally_halted_ = false;
};

}  // namespace lomond
