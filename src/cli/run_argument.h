// Arguments that name a run: DIR or a bundle FILE, with or without :PATH.
#pragma once

#include "cli/command.h"
#include "parity/run_reader.h"

namespace lomond {

struct PathArgument {
  std::shared_ptr<const RunReader> run;
  std::string path;
};

std::shared_ptr<const RunReader> open_run_or_bundle(const Path& location);
// Parses DIR:PATH. If it names the same run as known_run, shares that reader.
PathArgument open_path_argument(const std::string& text, const std::shared_ptr<const RunReader>& known_run = nullptr);
// Returns the value of --strategy. Throws InputError unless it is one of `names`.
const std::string& get_strategy_name(const Arguments& arguments, const std::vector<std::string>& names);

}  // namespace lomond
