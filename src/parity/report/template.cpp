#include "parity/report/template.h"

#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>

#include "base/embedded_file.h"

namespace lomond {

LOMOND_EMBED_FILE(kPageFrame, "src/parity/report/page/frame.html");
LOMOND_EMBED_FILE(kReportPage, "src/parity/report/page/report.html");
LOMOND_EMBED_FILE(kReportStyle, "src/parity/report/page/report.css");
LOMOND_EMBED_FILE(kReportCharts, "src/parity/report/page/charts.js");
LOMOND_EMBED_FILE(kReportElements, "src/parity/report/page/elements.js");
LOMOND_EMBED_FILE(kReportBreaches, "src/parity/report/page/breaches.js");
LOMOND_EMBED_FILE(kReportDetail, "src/parity/report/page/detail.js");
LOMOND_EMBED_FILE(kReportProfile, "src/parity/report/page/profile.js");
LOMOND_EMBED_FILE(kReportPortfolio, "src/parity/report/page/portfolio.js");
LOMOND_EMBED_FILE(kReportScript, "src/parity/report/page/report.js");

std::string format_data_start_tag(std::string_view id) {
  return fmt::format(R"(<script type="application/json" id="{}">)", id);
}

std::string format_data_element(std::string_view id, std::string json) {
  // JSON has this character only in strings, where it could end the element.
  boost::replace_all(json, "<", "\\u003c");
  return format_data_start_tag(id) + json + "</script>\n";
}

std::string fill_page_template(std::string_view page, std::string_view data_elements, std::string_view script) {
  return fmt::format(fmt::runtime(kPageFrame), fmt::arg("style", kReportStyle), fmt::arg("page", page),
                     fmt::arg("data", data_elements), fmt::arg("charts", kReportCharts),
                     fmt::arg("elements", kReportElements), fmt::arg("script", script));
}

std::string fill_report_template(std::string_view data_elements) {
  return fill_page_template(kReportPage, data_elements,
                            fmt::format("{}\n{}\n{}\n{}\n{}", kReportBreaches, kReportDetail, kReportProfile,
                                        kReportPortfolio, kReportScript));
}

}  // namespace lomond
