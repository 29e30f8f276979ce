#include "cli/remote_evaluator.h"

#include <future>

#include "base/compression.h"
#include "base/log.h"
#include "cluster/agent/remote_task.h"
#include "io/network/channel.h"
#include "io/scheduling.h"
#include "parity/compare/divergence_context.h"

namespace lomond {
namespace {

// The streams of a verdict are sealed, so the third replica adds nothing unless another has lost its disk. The verdict
// is then postponed.
constexpr Duration kThirdReplicaTimeout = 500 * kMillisecond;
// Of the tasks that run at once. The annotations grow with the tape, and each task holds four copies of its request.
constexpr std::size_t kMaxTotalContentsSize = 32 << 20;

struct VerdictRequest {
  Bytes contents;  // A compressed RunContents.
  bool is_feed_checked = false;
  std::uint64_t program_hash = 0;  // A machine accepts only a launcher of its own build.
  StrategySpec strategy;
  std::optional<StoredOutcome> previous;
  SecretKey key{};
  DirectoryTimeouts timeouts;
  StreamGroups groups;
  std::vector<DirectoryServerStatus> servers;
};

}  // namespace

void RemoteEvaluator::follow_configuration(const LaunchSetup& setup, const Configuration& configuration) {
  const auto has_departed = [&](MachineIndex machine) {
    return configuration.machines[machine].exclusion >= Exclusion::kLeaving;
  };
  const std::scoped_lock lock(machine_mutex_);
  departed_machines_.clear();
  host_machines_.clear();
  for (MachineIndex machine = 0; machine < configuration.machines.size(); ++machine) {
    if (has_departed(machine)) departed_machines_.insert(setup.machines[machine].name);
  }
  for (NodeIndex index = 0; index < configuration.nodes.size(); ++index) {
    const MachineIndex machine = configuration.nodes[index].machine;
    if (machine != kNoMachine && !has_departed(machine) && configuration.get_spec(setup, index).role == Role::kHost)
      host_machines_.push_back(setup.machines[machine].name);
  }
}

// The feed is checked once, while the first tasks run. Each would otherwise read all manifests, and ask the replicas
// about each of its partitions.
StrategyResult RemoteEvaluator::evaluate_on_machine(const std::string& machine_name, std::size_t strategy_index,
                                                    const RunReader& run) {
  std::future<bool> is_intact = std::async(std::launch::async, [&] { return is_feed_intact(run); });
  const std::shared_ptr<void> reservation = reserve_task_memory(run);
  StrategyResult result = run_task(machine_name, strategy_index, true);
  // Damage affects only the strategies that read it.
  if (!is_intact.get()) result = run_task(machine_name, strategy_index, false);
  return result;
}

std::shared_ptr<void> RemoteEvaluator::reserve_task_memory(const RunReader& run) {
  std::unique_lock lock(task_mutex_);
  if (contents_.empty()) {
    RunContents contents = run.get_contents();
    contents.annotations = filter_selectable_annotations(contents.annotations);
    compress_bytes(encode_value(contents), 1, contents_);
  }
  task_ended_.wait(lock, [this] { return task_count_ * contents_.size() < kMaxTotalContentsSize; });
  ++task_count_;
  return {nullptr, [this](void*) {
            const std::scoped_lock release_lock(task_mutex_);
            --task_count_;
            task_ended_.notify_one();
          }};
}

RunArchive RemoteEvaluator::open_archive() {
  RunArchive archive(archive_.get_directory());
  if (archive.is_journal_remote())
    archive.set_store_opener([journal = open_journal()] { return journal->open_store(); });
  return archive;
}

bool RemoteEvaluator::is_feed_intact(const RunReader& run) {
  std::call_once(feed_flag_, [&] {
    try {
      is_feed_intact_ = run.is_feed_sealed({.is_all = true});
    } catch (const Error& error) {
      log_error("the feed cannot be verified: {}", error.what());
    }
  });
  return is_feed_intact_;
}

std::string RemoteEvaluator::choose_machine(const std::string& preferred_name, std::size_t strategy_index) const {
  const std::scoped_lock lock(machine_mutex_);
  if (!departed_machines_.contains(preferred_name) || host_machines_.empty()) return preferred_name;
  return host_machines_[strategy_index % host_machines_.size()];
}

MachineSpec RemoteEvaluator::find_machine(const std::string& name) const {
  std::vector<MachineSpec> machines = cluster_.machines;
  // The machine may have been added during the run.
  if (std::ranges::count(machines, name, &MachineSpec::name) == 0)
    machines = load_cluster_file(archive_.get_record().cluster_file).machines;
  const auto machine = std::ranges::find(machines, name, &MachineSpec::name);
  if (machine == machines.end()) throw Error("machine {} is no longer in the cluster file", name);
  return *machine;
}

std::shared_ptr<const RemoteJournal> RemoteEvaluator::open_journal() {
  const std::scoped_lock lock(journal_mutex_);
  std::vector<std::string> replica_machines = read_replica_machine_names(archive_.get_directory());
  if (!journal_ || replica_machines != replica_machines_) journal_ = std::make_shared<RemoteJournal>(archive_);
  replica_machines_ = std::move(replica_machines);
  return journal_;
}

StrategyResult RemoteEvaluator::run_task(std::string machine_name, std::size_t strategy_index, bool is_feed_checked) {
  const RunRecord& record = archive_.get_record();
  VerdictRequest request{.contents = contents_,
                         .is_feed_checked = is_feed_checked,
                         .program_hash = get_program_hash(),
                         .strategy = record.spec.strategies[strategy_index],
                         .key = derive_run_key(cluster_.secret, record.run_id),
                         .timeouts = {record.spec.cluster.failure_timeout, kThirdReplicaTimeout},
                         .groups = record.spec.cluster.get_stream_groups()};
  if (previous_ != nullptr) request.previous = previous_->select_strategy(request.strategy.sim.strategy.name);
  for (;;) {
    const std::shared_ptr<const RemoteJournal> journal = open_journal();
    journal->wait_for_groups();
    // The task does not learn that a server has started or failed since, so each such change restarts it.
    request.servers = journal->get_statuses();
    machine_name = choose_machine(machine_name, strategy_index);
    const auto is_outdated = [&] {
      return journal->get_statuses() != request.servers || choose_machine(machine_name, strategy_index) != machine_name;
    };
    const std::optional<Bytes> output = run_remote_task(find_machine(machine_name), cluster_.secret,
                                                        {kVerdictTaskCommand, record.run_id, encode_value(request)},
                                                        record.spec.cluster.failure_timeout, is_outdated);
    if (!output) continue;
    auto result = decode_value<StrategyResult>(*output);
    // The replicas that it could not read may have moved.
    if (!result.has_read_error || open_journal() == journal) return result;
  }
}

void run_verdict_task() {
  set_thread_class(ThreadClass::kBulk);
  serve_task([](ByteSpan input, const Path& run_directory) {
    const auto request = decode_value<VerdictRequest>(input);
    inherit_program_hash(request.program_hash);
    add_shared_inputs_of_run(run_directory);
    const auto get_status = [&](std::size_t replica_number) { return request.servers[replica_number]; };
    Bytes contents;
    decompress_bytes(request.contents, kMaxFrameSize, contents);
    const RunReader run(decode_value<RunContents>(contents),
                        {run_directory, run_directory / "builds", true, request.is_feed_checked}, [&] {
                          return std::make_unique<RemoteDirectoryStore>(request.groups, request.key, get_status,
                                                                        request.timeouts);
                        });
    return encode_value(evaluate_strategy(run, request.strategy, request.previous ? &*request.previous : nullptr));
  });
}

}  // namespace lomond
