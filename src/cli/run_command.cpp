// `lomond run` and `lomond backtest`.
#include <future>

#include "base/diagnostic.h"
#include "base/text/units.h"
#include "cli/earlier_feed.h"
#include "cli/exit_status.h"
#include "cli/remote_evaluator.h"
#include "cli/spec_arguments.h"
#include "cli/stop_request.h"
#include "cluster/launcher/launcher.h"
#include "cluster/launcher/progress/profile_recorder.h"
#include "feed/sequencer/feed_writer.h"
#include "io/network/network_namespace.h"
#include "parity/report/previous_run.h"
#include "parity/report/run_evaluator.h"
#include "parity/report/run_results.h"
#include "parity/report/verdict_table.h"
#include "portfolio/firm_evaluator.h"
#include "roles/backtest/backtest.h"
#include "run_store/open_run.h"
#include "spec/tape_check.h"

namespace lomond {
namespace {

// After a stop, the verdicts of the strategies that have finished get this long. Slurm kills a job 30 s after SIGTERM.
constexpr Duration kStoppedVerdictTimeout = 15 * kSecond;

Timestamp compute_deadline(const Arguments& arguments) {
  if (!arguments.has_option("--timeout")) return kNever;
  try {
    const Duration timeout = parse_duration(arguments.get_text("--timeout"));
    if (timeout <= 0) throw InputError("it must be positive, not {}", format_duration(timeout));
    return get_monotonic_time() + timeout;
  } catch (const InputError& error) {
    throw InputError("--timeout: {}", error.what());
  }
}

struct PreviousRun {
  std::optional<StoredOutcome> outcome;
  std::string error;  // Why --previous is ignored.

  const StoredOutcome* get_outcome() const { return outcome ? &*outcome : nullptr; }
};

// An earlier night that failed in any way must not cancel this one.
PreviousRun read_previous_option(const Arguments& arguments) {
  if (!arguments.has_option("--previous")) return {};
  try {
    return {read_previous_run(arguments.get_text("--previous"))};
  } catch (const std::exception& error) {
    print_diagnostic("warning: --previous is ignored: {}\n", error.what());
    return {.error = error.what()};
  }
}

// Only a wrong path is an error. A damaged run merely predicts less.
Path find_prediction_directory(const Path& directory) {
  if (!is_run_directory(directory)) {
    throw InputError("--predict-from {} is not the output directory of a run: it has no {}", directory.string(),
                     kRunRecordFile);
  }
  return std::filesystem::canonical(directory);
}

// The replays prove that an uninterrupted process gives a session's outputs, so they cannot resume from a checkpoint.
std::string explain_lost_progress(const RunStatus& status, std::optional<double> earlier_progress) {
  std::string text =
      fmt::format("This attempt reached {:.1f}% in {:.0f} s", 100 * status.progress, status.elapsed_seconds);
  if (earlier_progress) text += fmt::format(", and the one before it {:.1f}%", 100 * *earlier_progress);
  if (!status.slowest_strategy.empty()) text += fmt::format("; the slowest strategy was {}", status.slowest_strategy);
  return text +
         ". Resuming cannot keep the computation of an unfinished strategy, because its replay starts again at "
         "on_start. If that takes longer than one attempt, the run needs a longer --timeout or none";
}

// Runs the nodes of a parity run and evaluates its strategies.
class ParityJob {
 public:
  ParityJob(const Arguments& arguments, RunArchive& archive, const ClusterLayout& layout, const PreviousRun& previous)
      : arguments_(arguments),
        archive_(archive),
        layout_(layout),
        previous_error_(previous.error),
        remote_evaluator_(archive, layout.cluster, previous.get_outcome()),
        evaluator_(archive, previous.get_outcome(), [this] { return remote_evaluator_.open_archive(); }) {}

  // With finished_status, it only evaluates.
  RunResult run_to_end(const std::optional<RunStatus>& finished_status) {
    if (archive_.is_resumed()) earlier_progress_ = read_run_status(archive_.get_directory()).progress;
    RunStatus status;
    try {
      status = finished_status ? *finished_status : run_nodes();
      is_evaluating_ = true;
      if (!run_until_stop_request([this] { evaluate_run(); })) throw InterruptionError();
    } catch (const InputError&) {
      throw;
    } catch (const SuspensionError& error) {
      exit_with_partial_results(error.what(), kNever);
    } catch (const InterruptionError& error) {
      release_run_();
      exit_with_partial_results(explain_interruption(error.what()), kStoppedVerdictTimeout);
    } catch (const Error& error) {
      release_run_();
      exit_with_partial_results(error.what(), kStoppedVerdictTimeout);
    }
    if (!finished_status) add_verdicts_to_profile(archive_, evaluator_.list_result_times());
    const RunOutcome outcome =
        evaluator_.write_results({.result = tape_errors_.empty() ? RunResult::kPassed : RunResult::kIncomplete,
                                  .counters = status.counters,
                                  .stop_reason = tape_errors_,
                                  .previous_error = previous_error_,
                                  .firm = firm_});
    status.state = "finished";
    write_run_status(archive_.get_directory(), status);
    fmt::print("{}", format_verdict_table(outcome));
    release_run_();
    return outcome.result;
  }

 private:
  RunStatus run_nodes() {
    RunObserver observer{.on_strategy_sealed = [this](std::size_t index, const std::string& machine_name) {
      if (archive_.get_record().cluster_file.empty()) return evaluator_.start_strategy(index);
      evaluator_.start_strategy(
          index, std::bind_front(&RemoteEvaluator::evaluate_on_machine, &remote_evaluator_, machine_name, index));
    }};
    observer.on_seals_revoked = [this] { evaluator_.discard_results(); };
    observer.on_configuration = [this](const Deployment& deployment) {
      remote_evaluator_.follow_configuration(deployment.get_launch_plan().setup, deployment.get_configuration());
      // A batch has only some of the sessions.
      if (!layout_.batch) follow_portfolio(deployment);
      // A cluster's first verdicts come early anyway. On the wall clock, the load would change the delays of `live`.
      if (deployment.get_configuration().is_tape_journalled && archive_.get_record().cluster_file.empty() &&
          archive_.get_spec().clock == ClockMode::kVirtual)
        evaluator_.start_feed_check();
    };
    observer.on_finish = [this](std::function<void()> release_run) { release_run_ = std::move(release_run); };
    return run_cluster(archive_, layout_, arguments_.values.at("--abandon-disk"), observer);
  }

  void follow_portfolio(const Deployment& deployment) {
    const Configuration& configuration = deployment.get_configuration();
    std::vector<Endpoint> replicas;
    for (NodeIndex index = 0; index < count_replicas(deployment.get_launch_plan().setup); ++index)
      replicas.push_back(deployment.get_address(index)[0]);
    RebuildVersions versions;
    for (const auto& [session, version] : configuration.session_rebuilds) {
      if (session.path == SessionPath::kLive) versions[get_stream(archive_.get_spec(), session)] = version;
    }
    if (configuration.last_rebuild_version > 0 ||
        std::ranges::count(replicas, 0, &Endpoint::port) < std::ssize(replicas))
      firm_evaluator_.follow_replicas(deployment.get_run_key(), std::move(replicas), versions);
  }

  void evaluate_run() {
    const RunArchive finished_run = open_run(archive_.get_directory());
    std::future<FirmOutcome> firm =
        std::async(std::launch::async, [&] { return firm_evaluator_.finish_evaluation(finished_run); });
    evaluator_.wait_for_started_strategies();
    const std::optional<std::uint64_t> tape_hash = evaluator_.get_confirmed_tape_hash();
    archive_.confirm_tape(tape_hash ? tape_hash : read_journalled_tape_hash(*finished_run.open_store()));
    tape_errors_ = check_against_journalled_tape(archive_.get_spec(), *finished_run.open_store());
    evaluator_.evaluate_remaining_strategies(finished_run);
    firm_ = firm.get();
  }

  std::string explain_interruption(const std::string& reason) const {
    const bool may_be_repeated = earlier_progress_ || arguments_.has_option("--timeout");
    if (is_evaluating_ || !may_be_repeated) return reason;
    return fmt::format("{}. {}", reason,
                       explain_lost_progress(read_run_status(archive_.get_directory()), earlier_progress_));
  }

  // The verdicts of a slow strategy can take as long as its session, so this abandons the threads that compute them.
  [[noreturn]] void exit_with_partial_results(const std::string& reason, Duration verdict_timeout) {
    try {
      if (!is_evaluating_)
        std::ignore = run_until_stop_request([this] { evaluator_.wait_for_started_strategies(); }, verdict_timeout);
      const RunOutcome outcome =
          evaluator_.write_results({.result = RunResult::kIncomplete,
                                    .counters = read_run_status(archive_.get_directory()).counters,
                                    .stop_reason = reason,
                                    .is_final = false,
                                    .previous_error = previous_error_});
      fmt::print("{}", format_verdict_table(outcome));
      print_report_path(arguments_);
    } catch (const std::exception& error) {
      print_diagnostic("warning: the run has no summary: {}\n", error.what());
    }
    std::fflush(stdout);
    print_diagnostic("lomond: {}\n", reason);
    exit_immediately(static_cast<int>(ExitStatus::kIncomplete));
  }

  const Arguments& arguments_;
  RunArchive& archive_;
  const ClusterLayout& layout_;
  const std::string previous_error_;
  RemoteEvaluator remote_evaluator_;
  RunEvaluator evaluator_;
  FirmEvaluator firm_evaluator_{archive_};
  std::function<void()> release_run_ = [] {};
  std::optional<double> earlier_progress_;  // Of the attempt that this one resumes.
  bool is_evaluating_ = false;
  std::string tape_errors_;
  FirmOutcome firm_;
};

ExitStatus run_parity_job(const Arguments& arguments) {
  const Timestamp deadline = compute_deadline(arguments);
  const Path cluster_file = get_cluster_file(arguments);
  // The check of the spec starts threads, and its strategies may use the machine's network.
  const auto private_network = cluster_file.empty() ? std::make_optional<PrivateNetwork>() : std::nullopt;
  RunSpec spec = load_spec_with_feed(arguments, RunKind::kParity);
  if (arguments.has_option("--predict-from")) {
    spec.cluster.prediction_directory = find_prediction_directory(arguments.get_text("--predict-from"));
  }
  const PreviousRun previous = read_previous_option(arguments);
  const ClusterLayout layout = prepare_run_layout(arguments, RunKind::kParity, spec);
  // Without a namespace, loopback addresses and a multicast TTL of 0 still keep all traffic on this machine.
  const bool reads_cluster = is_run_directory(spec.tape_path) && RunArchive(spec.tape_path).is_journal_remote();
  if (private_network && !reads_cluster) private_network->enter();
  auto archive = create_or_resume_run(arguments, RunKind::kParity, spec, cluster_file, layout.tape);
  defer_stop_requests(deadline);
  const std::optional<RunStatus> finished_status = report_earlier_run(archive);
  std::optional<RunResult> result = print_final_result(archive.get_directory());
  if (result && previous.outcome)
    print_diagnostic("warning: --previous is ignored, because the results of a finished run do not change\n");
  if (!result) result = ParityJob(arguments, archive, layout, previous).run_to_end(finished_status);
  print_report_path(arguments);
  return get_exit_status(*result);
}

ExitStatus run_backtest_job(const Arguments& arguments) {
  RunSpec spec = load_spec_with_feed(arguments, RunKind::kBacktest);
  if (spec.cluster.slice_messages == 0) spec.cluster.slice_messages = kBacktestSliceMessages;
  apply_default_shape(spec);
  auto archive = create_or_resume_run(arguments, RunKind::kBacktest, spec);
  const bool is_finished = report_earlier_run(archive).has_value();
  if (const auto result = print_final_result(archive.get_directory())) return get_exit_status(*result);
  const std::string suspension = is_finished ? "" : run_backtest(archive);
  archive.confirm_tape(read_journalled_tape_hash(*archive.open_store()));
  const std::string tape_errors = check_against_journalled_tape(archive.get_spec(), *archive.open_store());
  const BacktestOutcome outcome =
      write_backtest_summary(archive, tape_errors.empty() ? suspension : tape_errors, evaluate_firm(archive));
  if (suspension.empty()) write_run_status(archive.get_directory(), {.state = "finished", .progress = 1});
  fmt::print("{}", outcome.table);
  return get_exit_status(outcome.result);
}

std::vector<CommandOption> get_run_options() {
  std::vector<CommandOption> options = add_spec_options(get_cluster_options());
  options.push_back({"--previous", OptionKind::kOptional, "DIR",
                     "Mark each verdict and limit breach as new, unchanged or fixed since this run"});
  options.push_back(get_earlier_feed_option());
  options.push_back({"--predict-from", OptionKind::kOptional, "DIR",
                     "Run faster while strategies repeat their orders of this run. It changes no result"});
  options.push_back({"--timeout", OptionKind::kOptional, "DURATION",
                     "Stop after this real time, such as 6h, and report what has finished. The run can resume"});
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
    .options = add_spec_options({get_earlier_feed_option()}),
    .run = run_backtest_job,
});

}  // namespace
}  // namespace lomond
