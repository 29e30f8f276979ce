#include "cluster/launcher/attachment.h"

#include "base/diagnostic.h"
#include "base/hash.h"
#include "cluster/agent/credentials.h"
#include "cluster/agent/remote_machine.h"
#include "cluster/launcher/preflight/remote_tape.h"

namespace lomond {
namespace {

// A machine that has listed a launch and does not send it costs a failure timeout.
constexpr int kMaxSilentHolderCount = 3;

[[noreturn]] void throw_silent_machines_error() {
  throw Error(
      "cannot tell whether the run continues on the cluster, because its machines have stopped answering; "
      "repeat the command");
}

// Stands for a tape that the running launch reads, or has read.
class RecordedTape final : public TapeFile {
 public:
  // `copy` may be null. It supplies the hash if the first launcher ended before it had computed one.
  RecordedTape(const LaunchPlan& plan, std::unique_ptr<TapeFile> copy)
      : TapeFile(plan.cluster.record.spec.tape_path),
        size_(plan.tape_size),
        fingerprint_(plan.cluster.record.tape_fingerprint),
        hash_(plan.cluster.record.tape_hash),
        copy_(std::move(copy)) {}

  std::uint64_t get_size() const override { return size_; }
  std::optional<std::uint64_t> read_fingerprint() const override { return fingerprint_; }
  std::optional<std::uint64_t> compute_hash(std::size_t thread_count,
                                            const std::stop_token& stop_token) const override {
    return copy_ ? copy_->compute_hash(thread_count, stop_token) : hash_;
  }

 private:
  std::uint64_t size_;
  std::uint64_t fingerprint_;
  std::optional<std::uint64_t> hash_;
  std::unique_ptr<TapeFile> copy_;
};

ClusterFile select_machines(const ClusterFile& cluster, const std::vector<MachineIndex>& indices) {
  ClusterFile selection{cluster.secret};
  for (const MachineIndex index : indices) selection.machines.push_back(cluster.machines[index]);
  return selection;
}

class LaunchFinder {
 public:
  // Waits up to `timeout` for the answers of more than half of expected_count machines.
  LaunchFinder(const ClusterFile& cluster, std::size_t expected_count, Duration timeout,
               const std::function<bool(const LaunchSummary&)>& is_candidate)
      : cluster_(cluster), expected_count_(expected_count) {
    query_machines(
        cluster, ListLaunches{},
        [&](MachineIndex machine, const AgentReply& reply) {
          answering_machines_.push_back(machine);
          const auto* launches = std::get_if<std::vector<LaunchSummary>>(&reply);
          for (std::size_t index = 0; launches != nullptr && index < launches->size(); ++index) {
            const LaunchSummary& launch = (*launches)[index];
            if (is_candidate(launch)) holders_[{launch.number, launch.run_id}].push_back(machine);
          }
        },
        [&](Duration elapsed) {
          return has_majority() ? holders_.empty() || elapsed >= kQueryTimeout : elapsed >= timeout;
        });
  }

  bool has_majority() const { return 2 * answering_machines_.size() > expected_count_; }

  // A machine that missed the end of a launch still lists it, so most of those that answer must agree.
  std::optional<LaunchState> fetch_launch(const std::function<bool(const LaunchPlan&)>& is_match) const {
    for (const auto& [key, machines] : holders_) {
      if (2 * machines.size() <= answering_machines_.size()) continue;
      std::optional<LaunchState> launch = fetch_state(key.second, machines);
      if (launch && is_match(launch->plan)) return launch;
    }
    return std::nullopt;
  }

  // Returns null if no reachable machine has the tape.
  std::unique_ptr<TapeFile> find_tape(const RunSpec& spec) const {
    if (TapeFile(spec.tape_path).read_fingerprint()) return std::make_unique<TapeFile>(spec.tape_path);
    try {
      return std::make_unique<RemoteTape>(spec, select_machines(cluster_, answering_machines_));
    } catch (const Error&) {
      return nullptr;
    }
  }

  // A tape that no reachable machine has does not contradict the launch.
  bool has_other_tape(const RunSpec& spec, const LaunchPlan& plan) const {
    const std::unique_ptr<TapeFile> tape = find_tape(spec);
    if (!tape) return Path(spec.tape_path).filename() != Path(plan.cluster.record.spec.tape_path).filename();
    return tape->get_size() != plan.tape_size || tape->compare_with_run(plan.cluster.record) == TapeMatch::kDifferent;
  }

 private:
  // Returns nullopt if the launch has ended meanwhile, or no holder has its first configuration.
  std::optional<LaunchState> fetch_state(std::uint64_t run_id, const std::vector<MachineIndex>& holders) const {
    int silent_count = 0;
    bool has_answer = false;
    for (const MachineIndex holder : holders) {
      std::optional<AgentReply> reply;
      query_machines(
          select_machines(cluster_, {holder}), FetchLaunch{run_id},
          [&](MachineIndex, const AgentReply& first_reply) { reply = first_reply; },
          [](Duration elapsed) { return elapsed >= ControlTimeouts().failure; });
      if (!reply && ++silent_count == kMaxSilentHolderCount) throw_silent_machines_error();
      if (!reply) continue;
      has_answer = true;
      if (const auto* state = std::get_if<LaunchState>(&*reply); state != nullptr && state->configuration.version != 0)
        return *state;
    }
    if (!has_answer) throw_silent_machines_error();
    return std::nullopt;
  }

  const ClusterFile& cluster_;
  const std::size_t expected_count_;
  std::vector<MachineIndex> answering_machines_;
  std::map<std::pair<LaunchNumber, std::uint64_t>, std::vector<MachineIndex>, std::greater<>> holders_;
};

bool has_same_machines(const ClusterFile& cluster, const LaunchState& launch) {
  std::vector<MachineSpec> machines;
  for (MachineIndex machine = 0; machine < launch.plan.setup.machines.size(); ++machine) {
    const std::vector<MachineEntry>& entries = launch.configuration.machines;
    if (machine >= entries.size() || !entries[machine].is_removed)
      machines.push_back(launch.plan.setup.machines[machine]);
  }
  return std::ranges::is_permutation(cluster.machines, machines, &MachineSpec::has_same_settings);
}

void restore_directory(const Path& directory, const Path& cluster_file, const SecretKey& run_key,
                       const LaunchState& launch) {
  RunRecord record = launch.plan.cluster.record;
  record.cluster_file = std::filesystem::absolute(cluster_file);
  std::filesystem::create_directories(directory);
  write_launch_files(directory, launch.plan.setup, launch.configuration);
  restore_passwords(directory, run_key, launch.plan);
  replace_file_durably(directory / kRunRecordFile, to_text(encode_run_record(record)));
}

struct LaunchSearch {
  std::optional<ClusterLayout> layout;
  bool has_found_launch = false;
  bool has_majority = true;  // Of answers. Otherwise the machines that were late may have the launch.
};

// Asks the machines for the run in `directory`. If that holds none, it looks for a run of the same spec and tape whose
// output directory had the same name, and restores run.bin and the placement.
//
// Returns no layout unless the run's launch still runs, or has finished without a launcher, with the same spec text and
// machines. Otherwise it gives `spec` that launch's node counts.
//
// With present_count, that many machines have just answered another request. It then waits for most of that number, and
// throws Error after the long timeout. It also throws if the machines list a launch and then fall silent.
LaunchSearch find_running_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& directory,
                                 std::optional<std::size_t> present_count = std::nullopt) {
  std::error_code error;
  const bool has_run = std::filesystem::exists(directory / kRunRecordFile, error);
  if (!has_run && std::filesystem::exists(directory, error) && !std::filesystem::is_empty(directory, error)) return {};
  const std::uint64_t run_id = has_run ? RunArchive(directory).get_record().run_id : 0;
  const auto normalize_path = [](const Path& path) {
    return (std::filesystem::absolute(path) / "").lexically_normal().parent_path();
  };
  const Path own_path = normalize_path(directory);

  ClusterFile cluster = load_cluster_file(cluster_file);
  const auto is_candidate = [&](const LaunchSummary& launch) {
    if (has_run) return launch.run_id == run_id;
    const Path path = normalize_path(launch.output_directory);
    return launch.phase != RunPhase::kStopped &&
           (path == own_path || (path.filename() == own_path.filename() && !launch.has_launcher));
  };
  const Duration timeout =
      present_count ? ControlTimeouts{spec.cluster.failure_timeout}.get_long_timeout() : kQueryTimeout;
  const LaunchFinder finder(cluster, present_count.value_or(cluster.machines.size()), timeout, is_candidate);
  if (present_count && !finder.has_majority()) throw_silent_machines_error();
  const std::optional<LaunchState> launch = finder.fetch_launch([&](const LaunchPlan& plan) {
    const RunRecord& record = plan.cluster.record;
    return find_run_difference(record, {.kind = kind, .cluster_file = record.cluster_file, .spec = spec}).empty() &&
           !finder.has_other_tape(spec, plan);
  });
  if (!launch) return {.has_majority = finder.has_majority()};
  const SecretKey run_key = derive_run_key(cluster.secret, launch->plan.cluster.record.run_id);
  if (!has_run) restore_directory(directory, cluster_file, run_key, *launch);

  const LaunchPlan& plan = launch->plan;
  if (launch->configuration.phase > RunPhase::kFinished || plan.spec_text_hash != hash_bytes(to_bytes(spec.text)) ||
      !has_same_machines(cluster, *launch))
    return {.has_found_launch = true};
  const bool is_serving = kind == RunKind::kServe && launch->configuration.phase == RunPhase::kRunning;
  if (is_serving && !has_same_passwords(directory, spec, run_key, plan)) return {.has_found_launch = true};
  const auto tape =
      std::make_shared<RecordedTape>(plan, plan.cluster.record.tape_hash ? nullptr : finder.find_tape(spec));
  const RunSpec& running_spec = plan.cluster.record.spec;
  spec.cluster = running_spec.cluster;
  spec.tape_path = running_spec.tape_path;
  for (std::size_t index = 0; index < spec.strategies.size(); ++index) {
    spec.strategies[index].host_index = running_spec.strategies[index].host_index;
    spec.strategies[index].sim_host_index = running_spec.strategies[index].sim_host_index;
    spec.strategies[index].rejection = running_spec.strategies[index].rejection;
  }
  cluster.machines = plan.setup.machines;
  return {.layout =
              ClusterLayout{
                  cluster, plan.setup.topology, plan.planned_machines, plan.number, tape, {}, plan.setup.settings},
          .has_found_launch = true};
}

}  // namespace

ClusterLayout find_or_prepare_layout(RunSpec& spec, RunKind kind, const Path& cluster_file, const Path& directory,
                                     const MachineChoice& choice, bool abandons_disk) {
  RunSpec running_spec = spec;
  LaunchSearch search;
  // This also restores a missing output directory.
  if (!cluster_file.empty()) search = find_running_layout(running_spec, kind, cluster_file, directory);
  std::optional<ClusterLayout> new_layout;
  RunSpec new_spec = spec;
  // A new layout waits for late machines, and those may have the launch.
  if (!search.has_majority) {
    try {
      new_layout = prepare_layout(new_spec, kind, cluster_file, directory, choice);
    } catch (const Error&) {
      // An attachment needs less than a new launch, for example no tape.
      search = find_running_layout(running_spec, kind, cluster_file, directory);
      if (!search.has_found_launch) throw;
    }
  }
  if (new_layout) {
    const std::size_t present_count = std::ranges::count(new_layout->cluster.machines, false, &MachineSpec::is_absent);
    if (present_count > 0) search = find_running_layout(running_spec, kind, cluster_file, directory, present_count);
  }
  if (abandons_disk && !std::filesystem::exists(directory / kRunRecordFile))
    throw InputError("--abandon-disk applies only to a run that is resumed, and {} holds none", directory.string());
  if (new_layout && !search.has_found_launch) {
    spec = std::move(new_spec);
    return *new_layout;
  }
  if (!search.layout || abandons_disk) return prepare_layout(spec, kind, cluster_file, directory, choice);
  spec = std::move(running_spec);
  print_diagnostic("Attaching to the run, which has continued on the cluster.\n");
  return *search.layout;
}

}  // namespace lomond
