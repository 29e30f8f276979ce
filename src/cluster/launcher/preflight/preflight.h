// Checks of a spec that need its strategies' code, made before anything is written.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

// Constructs the strategies in parallel, and completes each build with the files that its constructor loads. Rejects a
// strategy whose build does not load or whose constructor throws; see reject_strategies. output_directory may hold a
// run to resume. With is_for_cluster, throws InputError if the builds are too large to send.
void check_strategies(RunSpec& spec, const Path& output_directory, bool is_for_cluster);

// A child process of check_strategies: constructs the strategy on its standard input.
void run_strategy_check_process();
// A template that forks such processes.
inline constexpr const char* kCheckTemplateCommand = "internal-check-template";
void run_check_template_process();

}  // namespace lomond
