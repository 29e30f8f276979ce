#include "cli/run_argument.h"
#include "parity/source/session_scan.h"
#include "parity/stored_run/bundle.h"

namespace lomond {
namespace {

ExitStatus run_bundle(const Arguments& arguments) {
  const auto run = open_run_or_bundle(arguments.get_text("DIR"));
  const std::string name = get_strategy_name(arguments, *run);
  const Path output_path = arguments.get_text("--output");
  if (std::filesystem::exists(output_path)
          ? !std::filesystem::is_regular_file(output_path)
          : !std::filesystem::is_directory(std::filesystem::absolute(output_path).parent_path())) {
    throw InputError("--output {} must name a regular file in an existing directory", output_path.string());
  }
  run->check_tape_hash();
  std::vector<std::string> paths = run->get_contents().paths;
  paths.insert(paths.end(), {get_second_simulation_path("live"), get_second_simulation_path("sim")});
  write_bundle(*run, read_config(*run, paths[0], name).strategy, paths, output_path);
  fmt::print("Wrote {} ({} bytes).\n", output_path.string(), std::filesystem::file_size(output_path));
  return ExitStatus::kSuccess;
}

const CommandRegistration kBundleCommand({
    .name = "bundle",
    .description = "Write one strategy's runs, build and feed to a file that replay, diff and export read",
    .example = "lomond bundle out --strategy aapl-quoter --output quoter.bundle",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The output directory of a run"},
                {"--strategy", OptionKind::kRequired, "NAME", "The strategy to bundle"},
                {"--output", OptionKind::kRequired, "FILE", "The file to write"}},
    .run = run_bundle,
});

}  // namespace
}  // namespace lomond
