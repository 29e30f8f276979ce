// `lomond run` and `lomond backtest`.
#include "cli/remote_evaluator.h"
#include "cli/spec_arguments.h"
#include "cluster/backtest.h"
#include "cluster/control/launcher.h"
#include "cluster/control/open_run.h"
#include "io/network_namespace.h"
#include "parity/report/run_evaluator.h"
#include "spec/tape_check.h"

namespace lomond {
namespace {

ExitStatus get_exit_status(const RunOutcome& outcome) {
  if (outcome.result == RunResult::kFailed) return ExitStatus::kDivergence;
  return outcome.result == RunResult::kIncomplete ? ExitStatus::kIncomplete : ExitStatus::kSuccess;
}

// Only a wrong path is an error. A damaged run merely predicts less.
Path find_prediction_directory(const Path& directory) {
  if (!std::filesystem::is_regular_file(directory / kRunRecordFile)) {
    throw InputError("--predict-from {} is not the output directory of a run: it has no {}", directory.string(),
                     kRunRecordFile);
  }
  return std::filesystem::canonical(directory);
}

ExitStatus run_parity_job(const Arguments& arguments) {
  RunSpec spec = load_checked_spec(arguments, RunKind::kParity);
  if (arguments.has_option("--predict-from")) {
    spec.cluster.prediction_directory = find_prediction_directory(arguments.get_text("--predict-from"));
  }
  std::optional<StoredOutcome> previous;
  if (arguments.has_option("--previous")) previous = read_stored_outcome(arguments.get_text("--previous"));
  const ClusterLayout layout = prepare_run_layout(arguments, RunKind::kParity, spec);
  const Path cluster_file = get_cluster_file(arguments);
  // Without a namespace, loopback addresses and a multicast TTL of 0 still keep all traffic on this machine.
  if (cluster_file.empty()) enter_private_network();
  auto archive = create_or_resume_run(arguments, RunKind::kParity, spec, cluster_file);
  const std::optional<RunStatus> finished_status = report_earlier_run(archive);
  const StoredOutcome* previous_outcome = previous ? &*previous : nullptr;
  RemoteEvaluator remote_evaluator(archive, layout.cluster, previous_outcome);
  RunEvaluator evaluator(archive, previous_outcome, [&] { return open_run(archive.get_directory()); });
  const RunObserver observer{.on_strategy_sealed = [&](std::size_t index, const std::string& machine_name) {
    if (cluster_file.empty()) return evaluator.start_strategy(index);
    evaluator.start_strategy(
        index, std::bind_front(&RemoteEvaluator::evaluate_on_machine, &remote_evaluator, machine_name, index));
  }};
  RunStatus status = finished_status ? *finished_status
                                     : run_cluster(archive, layout, arguments.values.at("--abandon-disk"), observer);
  archive.confirm_tape();
  const RunArchive finished_run = open_run(archive.get_directory());
  check_against_journalled_tape(spec, *finished_run.open_store());
  const RunOutcome outcome = evaluator.finish_run(finished_run, status.counters);
  status.state = "finished";
  write_run_status(archive.get_directory(), status);
  print_verdict_table(outcome);
  fmt::print("Report: {}\n", (Path(arguments.get_text("--output")) / "report.html").string());
  return get_exit_status(outcome);
}

ExitStatus run_backtest_job(const Arguments& arguments) {
  RunSpec spec = load_checked_spec(arguments, RunKind::kBacktest);
  apply_default_shape(spec);
  auto archive = create_or_resume_run(arguments, RunKind::kBacktest, spec);
  run_backtest(archive);
  archive.confirm_tape();
  check_against_journalled_tape(archive.get_spec(), *archive.open_store());
  write_run_status(archive.get_directory(), {.state = "finished", .progress = 1});
  return get_exit_status(write_backtest_summary(archive));
}

std::vector<CommandOption> get_run_options() {
  std::vector<CommandOption> options = add_spec_options(get_cluster_options());
  options.push_back({"--previous", OptionKind::kOptional, "DIR",
                     "Mark each verdict and limit breach as new, unchanged or fixed since this run"});
  options.push_back({"--predict-from", OptionKind::kOptional, "DIR",
                     "Run faster while strategies repeat their orders of this run. It changes no result"});
  return options;
}

const CommandRegistration kRun({
    .name = "run",
    .description = "Run each strategy on the sim, live and replay paths and compare them. Resumes an interrupted run",
    .example = "lomond run night.toml --output runs/monday",
    .options = get_run_options(),
    .run = run_parity_job,
});

const CommandRegistration kBacktest({
    .name = "backtest",
    .description = "Run the sim path alone, without a cluster or a replicated journal",
    .example = "lomond backtest night.toml --strategy aapl-quoter --output backtest",
    .options = add_spec_options({}),
    .run = run_backtest_job,
});

}  // namespace
}  // namespace lomond
