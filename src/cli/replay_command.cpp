#include "base/text/units.h"
#include "cli/exit_guard.h"
#include "cli/run_argument.h"
#include "parity/compare/comparison.h"
#include "parity/compare/replay.h"
#include "parity/report/comparison_output.h"

namespace lomond {
namespace {

std::uint64_t get_report_sequence(const Arguments& arguments, const SessionScan& session) {
  if (arguments.get_text("--until-report") != "fill-after-cancel") return *arguments.get_integer("--until-report", 1);
  if (const auto fill = find_fill_after_cancel(session)) return fill->report_sequence;
  throw InputError("--until-report fill-after-cancel: the session has no such fill");
}

// --until is an event index or, if it has a colon, a time of day.
std::optional<std::uint64_t> get_until_index(const Arguments& arguments, const SessionScan& session) {
  if (!arguments.has_option("--until") || arguments.get_text("--until").find(':') == std::string::npos)
    return arguments.get_integer("--until");
  const Timestamp time = parse_time_of_day(arguments.get_text("--until"));
  if (!session.header) return std::nullopt;
  if (const auto index = find_event_index_at(session, time)) return index;
  throw InputError("--until {}: the session has no input at that time or later", format_time_of_day(time));
}

std::optional<std::uint64_t> get_stop_index(const Arguments& arguments, const SessionScan& session) {
  const std::optional<std::uint64_t> index = get_until_index(arguments, session);
  if (!arguments.has_option("--until-report") || !session.header)
    return arguments.has_option("--pdb") ? index.value_or(0) : index;
  if (index) throw InputError("give only one of --until and --until-report");
  const std::uint64_t sequence = get_report_sequence(arguments, session);
  if (const auto report_index = find_report_event_index(session, sequence)) return report_index;
  throw InputError("--until-report {}: the session has no readable input with that sequence", sequence);
}

std::string get_process_path(const Arguments& arguments) {
  if (!arguments.has_option("--as")) return "";
  const std::string& path = arguments.get_text("--as");
  if (std::ranges::count(kPathNames, path) == 0) throw InputError("--as '{}': expected sim, live or replay", path);
  return path;
}

// A strategy that reads what the journal does not record can match by chance.
void print_recorded_divergence(const RunReader& run, const std::string& name) {
  const auto skip_replay = [](const auto&...) -> CheckResult { return CheckAborted{}; };
  const SessionScan live = scan_session(run, "live", name);
  for (const char* path : {"sim", "replay"}) {
    try {
      const SessionScan other = scan_session(run, path, name);
      const Comparison comparison = compare_sessions({&other, &live}, {skip_replay});
      if (comparison.verdict != Verdict::kStrategy) continue;
      return fmt::print("This replay did not repeat the divergence that the run recorded:\n{}",
                        format_comparison(name, comparison, true));
    } catch (const Error& error) {
      fmt::print(stderr, "The recorded {} and live sessions cannot be compared: {}\n", path, error.what());
    }
  }
}

ExitStatus run_replay(const Arguments& arguments) {
  const auto [run, path] = open_path_argument(arguments.get_text("RUN"));
  const std::string name = get_strategy_name(arguments, *run);
  const SessionScan session = scan_session(*run, path, name);
  const ReplayOptions options{arguments.has_option("--library") ? arguments.get_text("--library") : "",
                              get_stop_index(arguments, session), arguments.has_option("--pdb"),
                              get_process_path(arguments)};
  const ExitGuard exit_guard;
  const ReplayResult result = replay_session(session, options);
  fmt::print("{}\n", make_printable(result.message));
  if (result.status == ReplayResult::Status::kMatched) {
    const bool is_reproduction = !options.process_path.empty() && options.build_path.empty() && !options.stop_index;
    if (is_reproduction) print_recorded_divergence(*run, name);
    return ExitStatus::kSuccess;
  }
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
                {"--as", OptionKind::kOptional, "PATH",
                 "Give the strategy the uninitialized memory and system time of this path"},
                {"--until", OptionKind::kOptional, "INDEX|TIME",
                 "Stop before this event or time of day; a debugger gets SIGTRAP"},
                {"--until-report", OptionKind::kOptional, "SEQUENCE",
                 "Like --until, at this report or the first fill-after-cancel"},
                {"--pdb", OptionKind::kFlag, "", "Start pdb in a Python strategy's first callback from that event on"}},
    .run = run_replay,
});

}  // namespace
}  // namespace lomond
