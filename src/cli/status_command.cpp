// `lomond status`.
#include "cli/command.h"
#include "run_store/detached_run.h"
#include "spec/run_archive.h"

namespace lomond {
namespace {

ExitStatus print_status(const Arguments& arguments) {
  const RunStatus status = fetch_run_status(RunArchive(arguments.get_text("DIR")));
  fmt::print("{}", arguments.has_option("--json") ? format_status_json(status) : format_status_text(status));
  return ExitStatus::kSuccess;
}

const CommandRegistration kStatus({
    .name = "status",
    .description = "Show a run's progress, rates, slowest strategy and nodes",
    .example = "lomond status runs/monday --json",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The run's output directory"},
                {"--json", OptionKind::kFlag, "", "Print JSON"}},
    .run = print_status,
});

}  // namespace
}  // namespace lomond
