#pragma once

#include <string>

namespace lomond {

// Returns report.html with its style sheet and script inlined, and with `data_elements` as its data.
std::string fill_report_template(std::string_view data_elements);
// Fills another page, which has the report's style sheet, charts and elements. run_json becomes its variable `run`.
std::string fill_page_template(std::string_view page, std::string_view run_json, std::string_view script);

}  // namespace lomond
