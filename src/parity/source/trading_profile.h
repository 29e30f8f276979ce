// How a session traded, in the terms in which a mishandled race shows.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "parity/source/session_event.h"

namespace lomond {

// The submissions and replaces on one side of one instrument.
struct SideActivity {
  std::uint64_t order_count = 0;
  Timestamp first_time = 0;
  Timestamp last_time = 0;
};

struct InstrumentProfile {
  std::array<SideActivity, 2> sides;  // By Side.
  Quantity position = 0;
  double squared_fill_sum = 0;  // Of the fills' shares.
  // Of the positions after each fill.
  double position_count = 0;
  double position_sum = 0;
  double squared_position_sum = 0;
};

struct TradingProfile {
  boost::unordered_flat_map<std::uint64_t, InstrumentProfile> instruments;  // By Symbol::get_bits.
  Quantity net_position = 0;
  Quantity peak_net_position = 0;
  Quantity peak_working_orders = 0;
  Quantity traded_shares = 0;

  // Before any other call.
  void set_starting_positions(std::span<const StartingPosition> positions);
  // `terms` are those of the order before a message other than its submission.
  void add_order(Timestamp time, const OrderMessage& message, const std::optional<OrderTerms>& terms,
                 Quantity working_order_count);
  void add_report(const ReportInput& input);
};

}  // namespace lomond
