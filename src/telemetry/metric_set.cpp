#include "telemetry/metric_set.h"

#include <fmt/core.h>

namespace lomond {

void MetricSet::set_value(std::string_view counter_name, Labels labels, double value) {
  const std::size_t separator = counter_name.find('.');
  if (separator != counter_name.npos) {
    const std::string_view suffix = counter_name.substr(separator + 1);
    labels[suffix.find_first_not_of("0123456789") == suffix.npos ? "bound" : "stage"] = suffix;
  }
  series_by_name_[fmt::format("lomond_{}", counter_name.substr(0, separator))][labels] = value;
}

std::string MetricSet::format_text() const {
  std::string text;
  for (const auto& [name, series] : series_by_name_) {
    for (const auto& [labels, value] : series) {
      std::string list;
      for (const auto& label : labels)
        list += fmt::format(R"({}{}="{}")", list.empty() ? '{' : ',', label.first, label.second);
      text += fmt::format("{}{}{} {}\n", name, list, list.empty() ? "" : "}", value);
    }
  }
  return text;
}

}  // namespace lomond
