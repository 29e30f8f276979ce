// Arguments that name a run: DIR or a bundle FILE, with or without :PATH.
#pragma once

#include "cli/command.h"
#include "parity/stored_run/run_reader.h"

namespace lomond {

struct PathArgument {
  std::shared_ptr<const RunReader> run;
  std::string path;
};

std::shared_ptr<const RunReader> open_run_or_bundle(const Path& location);
// Parses DIR:PATH. If it names the same run as known_run, shares that reader.
PathArgument open_path_argument(const std::string& text, const std::shared_ptr<const RunReader>& known_run = nullptr);
// Throws InputError unless --strategy selects exactly one strategy of the run.
std::string get_strategy_name(const Arguments& arguments, const RunReader& run);

}  // namespace lomond
