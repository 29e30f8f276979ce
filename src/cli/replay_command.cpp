#include "cli/run_argument.h"
#include "parity/comparison_output.h"
#include "parity/replay.h"

namespace lomond {
namespace {

ExitStatus run_replay(const Arguments& arguments) {
  const auto [run, path] = open_path_argument(arguments.get_text("RUN"));
  const std::string& name = get_strategy_name(arguments, run->get_contents().strategy_names);
  const ReplayOptions options{arguments.has_option("--library") ? arguments.get_text("--library") : "",
                              arguments.get_integer("--until")};
  const ReplayResult result = replay_session(scan_session(*run, path, name), options);
  fmt::print("{}\n", make_printable(result.message));
  if (result.status == ReplayResult::Status::kMatched) return ExitStatus::kSuccess;
  return result.status == ReplayResult::Status::kDiffered ? ExitStatus::kDivergence : ExitStatus::kIncomplete;
}

const CommandRegistration kReplayCommand({
    .name = "replay",
    .description = "Replay one strategy in this process and compare its outputs with the journal",
    .example = "gdb --args lomond replay out:live --strategy aapl-quoter --until 812",
    .options = {{"RUN", OptionKind::kRequired, "DIR:PATH", "An output directory or bundle, and sim, live or replay"},
                {"--strategy", OptionKind::kRequired, "NAME", "The strategy to replay"},
                {"--library", OptionKind::kOptional, "FILE",
                 "A shared library or Python file to use instead of the archived build"},
                {"--until", OptionKind::kOptional, "INDEX", "Stop before this event; a debugger gets SIGTRAP there"}},
    .run = run_replay,
});

}  // namespace
}  // namespace lomond
