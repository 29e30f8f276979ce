#include "base/parallel.h"
#include "cli/run_argument.h"
#include "parity/child_replayer.h"
#include "parity/comparison_output.h"

namespace lomond {
namespace {

// With more differing strategies than this, each gets only its verdict and explanation.
constexpr std::ptrdiff_t kMaxDetailedCount = 3;

void print_json(std::span<const std::string> names, std::span<const Comparison> comparisons) {
  std::string text;
  JsonWriter json(text);
  auto name = names.begin();
  json.write_object({}, [&] {
    json.write_objects("strategies", comparisons, [&](const Comparison& comparison) {
      json.write_value("name", *name++);
      write_comparison_members(json, comparison);
    });
  });
  fmt::print("{}\n", text);
}

void print_text(std::span<const std::string> names, std::span<const Comparison> comparisons,
                std::span<const Verdict> verdicts) {
  const auto divergence_count = std::ranges::count_if(
      comparisons, [](const Comparison& comparison) { return comparison.divergence.has_value(); });
  const bool is_detailed = divergence_count <= kMaxDetailedCount;
  for (std::size_t index = 0; index < names.size(); ++index)
    fmt::print("{}", format_comparison(names[index], comparisons[index], is_detailed));
  fmt::print("{}{}\n", format_verdict_counts(verdicts), is_detailed ? "" : ". Add --strategy NAME for details.");
}

ExitStatus run_diff(const Arguments& arguments) {
  const Sides<std::string> texts{arguments.get_text("LEFT"), arguments.get_text("RIGHT")};
  const PathArgument left = open_path_argument(texts[0]);
  const PathArgument right = open_path_argument(texts[1], left.run);
  std::vector<std::string> names;
  std::ranges::set_union(left.run->get_contents().strategy_names, right.run->get_contents().strategy_names,
                         std::back_inserter(names));
  if (names.empty()) throw InputError("the runs have no strategies to compare");
  if (arguments.has_option("--strategy")) names = {get_strategy_name(arguments, names)};

  std::vector<Comparison> comparisons(names.size());
  std::vector<Verdict> verdicts(names.size());
  run_in_parallel(names.size(), get_core_count(), [&](std::size_t index) {
    Sides<SessionScan> sessions;
    run_in_parallel(sessions.size(), get_core_count() / names.size(), [&](std::size_t side) {
      const PathArgument& argument = side == 0 ? left : right;
      sessions[side] = scan_session(*argument.run, argument.path, names[index]);
      if (left.run != right.run) sessions[side].label = texts[side];
    });
    comparisons[index] = compare_sessions({&sessions[0], &sessions[1]}, {replay_in_child_process});
    verdicts[index] = comparisons[index].verdict;
  });

  if (arguments.has_option("--json")) {
    print_json(names, comparisons);
  } else {
    print_text(names, comparisons, verdicts);
  }
  const auto is_divergent = [](Verdict verdict) {
    return verdict == Verdict::kEnvironment || is_real_divergence(verdict);
  };
  if (std::ranges::any_of(verdicts, is_divergent)) return ExitStatus::kDivergence;
  return std::ranges::max(verdicts) == Verdict::kIdentical ? ExitStatus::kSuccess : ExitStatus::kIncomplete;
}

const CommandRegistration kDiffRegistration({
    .name = "diff",
    .description = "Compare any two runs and name the first divergent event of each strategy",
    .example = "lomond diff monday:live tuesday:live --strategy aapl-quoter",
    .options = {{"LEFT", OptionKind::kRequired, "DIR:PATH", "An output directory or bundle, and sim, live or replay"},
                {"RIGHT", OptionKind::kRequired, "DIR:PATH", "The run to compare it with"},
                {"--strategy", OptionKind::kOptional, "NAME", "Compare only this strategy"},
                {"--json", OptionKind::kFlag, "", "Print JSON"}},
    .run = run_diff,
});

const CommandRegistration kReplayCheckRegistration({.name = kReplayCheckCommand, .run = [](const Arguments&) {
                                                      serve_replay_request();
                                                      return ExitStatus::kSuccess;
                                                    }});

}  // namespace
}  // namespace lomond
