#include "strategies/bundled.h"

#include "base/error.h"
#include "base/text/suggestion.h"
#include "base/text/units.h"
#include "strategies/factories.h"

namespace lomond {
namespace {

struct BundledType {
  std::string_view name;
  std::unique_ptr<Strategy> (*create_strategy)(const Parameters&);
};

constexpr BundledType kBundledTypes[] = {
    {"market_maker", create_market_maker},
    {"momentum", create_momentum},
    {"pairs", create_pairs},
    {"basket", create_basket},
    {"twap", create_twap},
    {"observer", create_observer},
    {"scripted", create_scripted},
    {"clock_reader", create_clock_reader},
};

}  // namespace

std::unique_ptr<Strategy> create_bundled_strategy(std::string_view type, const Parameters& parameters) {
  for (const auto& [name, create_strategy] : kBundledTypes) {
    if (name == type) return create_strategy(parameters);
  }
  throw InputError("unknown strategy type '{}'{}", type, suggest_or_list_names(type, get_bundled_types()));
}

std::vector<std::string> get_bundled_types() {
  std::vector<std::string> names;
  for (const BundledType& type : kBundledTypes) names.emplace_back(type.name);
  return names;
}

std::int64_t read_integer_parameter(const Parameters& parameters, std::string_view name, std::int64_t default_value,
                                    std::int64_t minimum, std::int64_t maximum) {
  const std::int64_t value = parameters.get_integer(name, default_value);
  if (value < minimum || value > maximum) {
    throw InputError("parameter '{}' must be from {} to {}, not {}", name, minimum, maximum, value);
  }
  return value;
}

Duration read_duration_parameter(const Parameters& parameters, std::string_view name, Duration default_value,
                                 Duration minimum, Duration maximum) {
  const Duration value = parameters.get_duration(name, default_value);
  if (value < minimum || value > maximum) {
    throw InputError("parameter '{}' must be from {} to {}, not {}", name, format_duration(minimum),
                     format_duration(maximum), format_duration(value));
  }
  return value;
}

Quantity read_quantity_parameter(const Parameters& parameters) {
  return read_integer_parameter(parameters, "quantity", 100, 1, kMaxStrategyOrderQuantity);
}

Quantity read_max_position_parameter(const Parameters& parameters) {
  const Quantity default_value = 10 * read_quantity_parameter(parameters);
  return read_integer_parameter(parameters, "max_position", default_value, 1, kMaxStrategyPosition);
}

}  // namespace lomond
