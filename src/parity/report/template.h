#pragma once

#include <string>

namespace lomond {

std::string format_data_start_tag(std::string_view id);
// Returns an element from which a page's script reads `json`.
std::string format_data_element(std::string_view id, std::string json);
// Returns a document with the report's style sheet, charts and elements. `page` has its title, the end of its head and
// the start of its body. The data element "run" becomes the variable `run` of `script`.
std::string fill_page_template(std::string_view page, std::string_view data_elements, std::string_view script);
// Returns report.html.
std::string fill_report_template(std::string_view data_elements);

}  // namespace lomond
