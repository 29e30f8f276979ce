// Samples in the Prometheus text format.
#pragma once

#include <map>
#include <string>

namespace lomond {

class MetricSet {
 public:
  using Labels = std::map<std::string, std::string>;  // Values have no quote, backslash or newline.

  // Sets the series lomond_NAME. The suffix of a counter named NAME.SUFFIX becomes the label `bound` if it is a number,
  // and otherwise the label `stage`.
  void set_value(std::string_view counter_name, Labels labels, double value);
  std::string format_text() const;

 private:
  std::map<std::string, std::map<Labels, double>> series_by_name_;
};

}  // namespace lomond
