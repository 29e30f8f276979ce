// How unusual a strategy's `live` session is, against its own `sim` session and its previous night. It orders the
// `environment` verdicts, and never decides one. journal/decisions/ranking.md has the reasons for the measures.
#pragma once

#include "parity/report/json_writer.h"
#include "parity/report/run_outcome.h"
#include "parity/source/session_scan.h"

namespace lomond {

// From this score on, the report and the table name the greatest measure.
inline constexpr double kUnusualDeviation = 1;

// Requires two finished sessions that were scanned with limits. `previous` may be null.
Deviation measure_deviation(const SessionScan& sim, const SessionScan& live, const StoredOutcome* previous);
void write_deviation_members(JsonWriter& json, const Deviation& deviation);
Cell make_score_cell(double score);

}  // namespace lomond
