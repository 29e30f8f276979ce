#include "base/parallel.h"
#include "base/text/suggestion.h"
#include "base/text/text.h"
#include "cli/run_argument.h"
#include "parity/compare/child_replayer.h"
#include "parity/report/comparison_output.h"

namespace lomond {
namespace {

// With more differing strategies than this, each gets only its verdict and explanation.
constexpr std::ptrdiff_t kMaxDetailedCount = 3;

void print_json(std::span<const std::string> names, const auto& comparisons) {
  std::string text;
  JsonWriter json(text);
  auto name = names.begin();
  json.write_object({}, [&] {
    json.write_objects("strategies", comparisons, [&](const auto& comparison) {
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

using PairScanner = std::function<Sides<SessionScan>(const std::string& name)>;

ExitStatus diff_orders(std::span<const std::string> names, const PairScanner& scan_pair, bool is_json) {
  std::vector<OrderComparison> comparisons(names.size());
  run_in_parallel(names.size(), get_core_count(), [&](std::size_t index) {
    const Sides<SessionScan> sessions = scan_pair(names[index]);
    comparisons[index] = compare_orders({&sessions[0], &sessions[1]});
  });
  if (is_json) {
    print_json(names, comparisons);
  } else {
    for (std::size_t index = 0; index < names.size(); ++index)
      fmt::print("{}", format_comparison(names[index], comparisons[index]));
  }
  const OrderComparison::Result result = std::ranges::max_element(comparisons, {}, &OrderComparison::result)->result;
  if (result == OrderComparison::Result::kDifferent) return ExitStatus::kDivergence;
  return result == OrderComparison::Result::kSame ? ExitStatus::kSuccess : ExitStatus::kIncomplete;
}

// Returns the login of an imported run with which the strategy `name` is compared.
std::string select_login(const Arguments& arguments, const RunReader& run, const std::string& name) {
  const std::vector<std::string>& logins = run.get_contents().strategy_names;
  const bool is_given = arguments.has_option("--login");
  if (!is_given && logins.size() == 1) return logins[0];
  const std::string login = to_uppercase(is_given ? arguments.get_text("--login") : name);
  if (run.has_strategy(login)) return login;
  throw InputError("{} has no login '{}'{}{}", run.get_location().path.string(), login,
                   suggest_or_list_names(login, logins), is_given ? "" : ". Select one with --login");
}

ExitStatus run_diff(const Arguments& arguments) {
  const Sides<std::string> texts{arguments.get_text("LEFT"), arguments.get_text("RIGHT")};
  const PathArgument left = open_path_argument(texts[0]);
  const PathArgument right = open_path_argument(texts[1], left.run);
  const bool has_import = left.run->is_imported() || right.run->is_imported();
  const bool has_logins = left.run->is_imported() != right.run->is_imported();
  if (arguments.has_option("--login") && !has_logins)
    throw InputError("--login applies only if exactly one of the runs is from `lomond import`");
  const auto has_other_names = [&](const PathArgument& argument) { return has_logins && argument.run->is_imported(); };
  BaseNames base_names = (has_other_names(right) ? left : right).run->get_base_names();
  for (const auto& [name, base_name] : (has_other_names(left) ? right : left).run->get_base_names()) {
    // Bundles and older runs have no base names.
    if (base_name != name || !base_names.contains(name)) base_names[name] = base_name;
  }
  if (base_names.empty()) throw InputError("the runs have no strategies to compare");
  const std::vector<std::string> names =
      select_strategy_names(base_names, arguments.has_option("--strategy") ? arguments.get_text("--strategy") : "*");
  const auto scan_pair = [&](const std::string& name) {
    Sides<SessionScan> sessions;
    run_in_parallel(sessions.size(), get_core_count() / names.size(), [&](std::size_t side) {
      const PathArgument& argument = side == 0 ? left : right;
      sessions[side] = scan_session(*argument.run, argument.path,
                                    has_other_names(argument) ? select_login(arguments, *argument.run, name) : name);
      if (left.run != right.run) sessions[side].label = texts[side];
    });
    return sessions;
  };
  // A real session has neither the code nor the inputs that a verdict needs.
  if (arguments.has_option("--orders") || has_import)
    return diff_orders(names, scan_pair, arguments.has_option("--json"));

  std::vector<Comparison> comparisons(names.size());
  std::vector<Verdict> verdicts(names.size());
  run_in_parallel(names.size(), get_core_count(), [&](std::size_t index) {
    const Sides<SessionScan> sessions = scan_pair(names[index]);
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
                {"--strategy", OptionKind::kOptional, "NAME", "Compare only this strategy, expansion or glob"},
                {"--orders", OptionKind::kFlag, "", "Compare only orders and fills, without their times"},
                {"--login", OptionKind::kOptional, "NAME",
                 "The login of an imported run with which to compare the strategies"},
                {"--json", OptionKind::kFlag, "", "Print JSON"}},
    .run = run_diff,
});

const CommandRegistration kReplayCheckRegistration({.name = kReplayCheckCommand, .run = [](const Arguments&) {
                                                      serve_replay_request();
                                                      return ExitStatus::kSuccess;
                                                    }});

}  // namespace
}  // namespace lomond
