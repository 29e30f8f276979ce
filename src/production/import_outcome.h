// What an import has found, and its forms as JSON, text and a page.
#pragma once

#include "production/fill_comparison.h"
#include "production/measured_delays.h"
#include "production/tape_cleaner.h"
#include "spec/run_record.h"

namespace lomond {

struct ImportOutcome {
  Path capture_path;
  Path tape_path;
  std::vector<ProductionSession> sessions;
  std::vector<FillDifferences> differences;  // Of each session.
  TapeCleaning cleaning;
  ClockOffset clock;
  MeasuredDelays delays;
  std::vector<std::string> warnings;
};

// Returns summary.json. `directory` is where the run will be.
std::string format_import_summary(const ImportOutcome& outcome, const RunRecord& record, const Path& directory);
std::string format_import_table(const ImportOutcome& outcome);
std::string format_import_page(std::string_view summary);

}  // namespace lomond
