// `lomond profile`.
#include "cli/command.h"
#include "run_store/detached_run.h"
#include "spec/run_archive.h"
#include "telemetry/profile_text.h"

namespace lomond {
namespace {

ExitStatus print_profile(const Arguments& arguments) {
  const RunArchive archive(arguments.get_text("DIR"));
  RunProfile profile = read_run_profile(archive.get_directory());
  profile.state = fetch_run_status(archive).state;
  fmt::print("{}", arguments.has_option("--json") ? format_profile_json(profile) : format_profile_text(profile));
  return ExitStatus::kSuccess;
}

const CommandRegistration kProfile({
    .name = "profile",
    .description = "Show where the time of a running or finished run went",
    .example = "lomond profile runs/monday",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The run's output directory"},
                {"--json", OptionKind::kFlag, "", "Print JSON"}},
    .run = print_profile,
});

}  // namespace
}  // namespace lomond
