// Compares a strategy's outcome with that of an earlier run, for `lomond run --previous`.
#pragma once

#include "parity/report/run_outcome.h"
#include "parity/source/session_scan.h"

namespace lomond {

// Covers the tape and each setting of the strategy except its code and parameters. Returns nullopt if no other run can
// have the same inputs, as on the wall clock. It is never stored, so it may change between builds.
std::optional<std::uint64_t> hash_strategy_inputs(const StrategySpec& strategy, std::optional<std::uint64_t> tape_hash);
// Returns a text that is equal for two halts with the same defect, at whichever events they occur. input_source is the
// `source` column of the input that the session was handling, or empty.
std::string make_halt_signature(std::string_view cause, const std::string& reason, std::string_view input_source);
// Requires a halted session.
std::string make_halt_signature(const SessionScan& session);

// As read_available_outcome, and sets each inputs_hash if the directory still has its run.bin.
StoredOutcome read_previous_run(const Path& directory);
// Compares the strategy with the one of the same name in `previous`. Marks nothing if that has no verdicts yet.
void mark_changes(const StoredOutcome& previous, std::span<const LimitMeasurement> measurements,
                  StrategyOutcome& strategy);

}  // namespace lomond
