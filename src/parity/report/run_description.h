// The members that summary.json and the report's header have in common.
#pragma once

#include "parity/report/json_writer.h"
#include "parity/report/run_outcome.h"
#include "spec/run_archive.h"

namespace lomond {

// Writes `result`, `run`, `counters` and, if there is a previous run, `previous`.
void write_run_members(JsonWriter& json, const RunArchive& archive, const RunOutcome& outcome);
// They are annotations, which can arrive after a strategy's verdicts. Equal warnings of several paths become one.
// The result is sorted by strategy.
std::vector<SessionWarning> read_session_warnings(const RunArchive& archive);

}  // namespace lomond
