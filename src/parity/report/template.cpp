#include "parity/report/template.h"

#include <fmt/core.h>

#include "base/embedded_file.h"

namespace lomond {

LOMOND_EMBED_FILE(kReportPage, "src/parity/report/page/report.html");
LOMOND_EMBED_FILE(kReportStyle, "src/parity/report/page/report.css");
LOMOND_EMBED_FILE(kReportCharts, "src/parity/report/page/charts.js");
LOMOND_EMBED_FILE(kReportElements, "src/parity/report/page/elements.js");
LOMOND_EMBED_FILE(kReportBreaches, "src/parity/report/page/breaches.js");
LOMOND_EMBED_FILE(kReportDetail, "src/parity/report/page/detail.js");
LOMOND_EMBED_FILE(kReportProfile, "src/parity/report/page/profile.js");
LOMOND_EMBED_FILE(kReportPortfolio, "src/parity/report/page/portfolio.js");
LOMOND_EMBED_FILE(kReportScript, "src/parity/report/page/report.js");

std::string fill_report_template(std::string_view data_elements) {
  return fmt::format(fmt::runtime(kReportPage), fmt::arg("style", kReportStyle), fmt::arg("data", data_elements),
                     fmt::arg("charts", kReportCharts), fmt::arg("elements", kReportElements),
                     fmt::arg("breaches", kReportBreaches), fmt::arg("detail", kReportDetail),
                     fmt::arg("profile", kReportProfile), fmt::arg("portfolio", kReportPortfolio),
                     fmt::arg("script", kReportScript));
}

std::string fill_page_template(std::string_view page, std::string_view run_json, std::string_view script) {
  return fmt::format(fmt::runtime(page), fmt::arg("style", kReportStyle), fmt::arg("run", run_json),
                     fmt::arg("charts", kReportCharts), fmt::arg("elements", kReportElements),
                     fmt::arg("script", script));
}

}  // namespace lomond
