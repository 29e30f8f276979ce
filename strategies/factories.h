// The factory of each bundled type, and the parameter validation that they share.
#pragma once

#include "strategies/bundled.h"

namespace lomond {

inline constexpr Quantity kMaxStrategyOrderQuantity = 999'999;  // OUCH's limit.
inline constexpr Quantity kMaxStrategyPosition = 1'000'000'000;

std::unique_ptr<Strategy> create_basket(const Parameters& parameters);
std::unique_ptr<Strategy> create_clock_reader(const Parameters& parameters);
std::unique_ptr<Strategy> create_market_maker(const Parameters& parameters);
std::unique_ptr<Strategy> create_momentum(const Parameters& parameters);
std::unique_ptr<Strategy> create_observer(const Parameters& parameters);
std::unique_ptr<Strategy> create_pairs(const Parameters& parameters);
std::unique_ptr<Strategy> create_scripted(const Parameters& parameters);
std::unique_ptr<Strategy> create_twap(const Parameters& parameters);

// Each throws InputError if the value is out of range.
std::int64_t read_integer_parameter(const Parameters& parameters, std::string_view name, std::int64_t default_value,
                                    std::int64_t minimum, std::int64_t maximum);
Duration read_duration_parameter(const Parameters& parameters, std::string_view name, Duration default_value,
                                 Duration minimum, Duration maximum = 86'400 * kSecond);
// Reads `quantity`, the shares per order.
Quantity read_quantity_parameter(const Parameters& parameters);
// Reads `max_position`, which defaults to 10 times `quantity`.
Quantity read_max_position_parameter(const Parameters& parameters);

}  // namespace lomond
