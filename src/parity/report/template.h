#pragma once

#include <string>

namespace lomond {

// Returns report.html with its style sheet and script inlined, and with `data_elements` as its data.
std::string fill_report_template(std::string_view data_elements);

}  // namespace lomond
