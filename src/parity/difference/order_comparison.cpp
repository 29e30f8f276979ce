#include "parity/difference/order_comparison.h"

#include "parity/difference/order_matching.h"

namespace lomond {
namespace {

// No export has these fields, so the pair's rows would look equal.
std::string describe_attributions(const UnequalPair& orders) {
  const auto& [left, right] = orders.events;
  if (!left || !right || !left->attribution || !right->attribution || left->attribution == right->attribution)
    return "";
  const auto describe_side = [](const OrderAttribution& attribution) {
    return fmt::format("'{}' and '{}'", std::string_view(attribution.firm.data(), attribution.firm.size()),
                       attribution.capacity);
  };
  return fmt::format(" Their firm and capacity are {} against {}.", describe_side(*left->attribution),
                     describe_side(*right->attribution));
}

// The rows call a sale and a short sale `sell`.
std::string describe_sale_codes(const UnequalPair& orders) {
  const auto& [left, right] = orders.events;
  if (!left || !right) return "";
  const Sides<char> codes{left->get_order()->message.side, right->get_order()->message.side};
  const bool are_sales =
      std::ranges::all_of(codes, [](char code) { return code == 'S' || code == 'T' || code == 'E'; });
  return are_sales && codes[0] != codes[1] ? fmt::format(" Their sides are '{}' against '{}'.", codes[0], codes[1])
                                           : "";
}

}  // namespace

OrderComparison compare_orders(const SessionPair& sessions) {
  OrderComparison comparison{.labels = {sessions[0]->label, sessions[1]->label}};
  const auto partial_session = std::ranges::find_if(
      sessions, [](const SessionScan* session) { return !session->has_all_trading() || !session->damage.empty(); });
  const bool are_both_whole = partial_session == sessions.end();
  if (!are_both_whole) comparison.explanation = (*partial_session)->explain_incompleteness();
  if (!sessions[0]->header || !sessions[1]->header) return comparison;
  TradingDifference& trading = comparison.trading;
  bool has_overload = false;
  try {
    has_overload = match_orders(sessions, are_both_whole, trading);
  } catch (const Error& error) {
    comparison.explanation = fmt::format("A session cannot be read: {}.", error.what());
    return comparison;
  }
  if (trading.first_order || trading.first_fill) {
    comparison.result = OrderComparison::Result::kDifferent;
    comparison.explanation =
        trading.first_order ? fmt::format("The order messages differ after {} equal ones.", trading.first_order->index)
                            : "The order messages are equal, but their fills differ.";
    if (trading.first_order)
      comparison.explanation += describe_attributions(*trading.first_order) + describe_sale_codes(*trading.first_order);
  } else if (are_both_whole) {
    comparison.result = OrderComparison::Result::kSame;
    comparison.explanation = "All order messages and the fills of each order are equal. Times were not compared.";
    if (has_overload) comparison.explanation += " Nor were the display options of orders refused for overload.";
  }
  return comparison;
}

}  // namespace lomond
