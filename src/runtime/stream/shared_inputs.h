// Large delay samples and parameter files. A configuration names them by content, so that no copy of it holds them. A
// process maps only those that it reads, and all processes of a machine share the pages.
//
// Content stays available until the process ends. Any thread may call these functions.
#pragma once

#include <set>

#include "io/file.h"
#include "runtime/stream/session_config.h"

namespace lomond {

// In a run's directory. It has one file for each input.
inline constexpr std::string_view kInputsDirectoryName = "inputs";

using SharedInputSet = std::set<SharedInput>;

// Makes a copy of `content` available.
SharedInput add_shared_input(ByteSpan content);
// Makes the inputs of a run available. Their files are opened on first use.
void add_shared_inputs_of_run(const Path& run_directory);
// Throws Error, naming the file, if the input is missing or damaged.
ByteSpan read_shared_input(SharedInput input);

// Returns the contents, for a process or a bundle that cannot use the run's directory.
std::vector<Bytes> export_shared_inputs(const SharedInputSet& inputs);
void import_shared_inputs(const std::vector<Bytes>& contents);
void write_shared_inputs(const SharedInputSet& inputs, const Path& run_directory);

// These replace large content with a SharedInput. Configurations compare equal only in that form.
void share_large_inputs(DelayDistribution& distribution);
void share_large_inputs(Parameter& parameter);
void share_large_inputs(SessionConfig& config);

SharedInputSet list_shared_inputs(const StrategyConfig& strategy);
SharedInputSet list_shared_inputs(const SessionConfig& config);
// Throws Error unless all inputs of `config` are intact.
void check_shared_inputs(const SessionConfig& config);

// Reads either form. The result is valid until the process ends.
std::span<const Duration> read_delay_samples(const DelayDistribution& distribution);
struct TimedSamples {
  std::span<const Timestamp> times;  // Sorted.
  std::span<const Duration> delays;
};
// Like read_delay_samples, for DelayDistribution::Kind::kTimed.
TimedSamples read_timed_samples(const DelayDistribution& distribution);
// Returns nullopt if the parameter names no file. The result can point into `parameter`.
std::optional<std::string_view> read_parameter_file(const Parameter& parameter);

}  // namespace lomond
