#include "cluster/launcher/deployment.h"

#include "base/hash.h"
#include "base/log.h"
#include "book/selection_union.h"
#include "cluster/agent/credentials.h"
#include "cluster/agent/files/launch_files.h"
#include "cluster/agent/launch_member.h"
#include "cluster/controller/first_configuration.h"
#include "cluster/controller/recomputation.h"
#include "cluster/launcher/abandonment.h"
#include "journal/directory/replica_markers.h"

namespace lomond {
namespace {

// The launcher is the only machine, and so the controller.
class LocalDeployment final : public Deployment {
 public:
  explicit LocalDeployment(Arguments arguments) : Deployment(std::move(arguments)) {
    const Path& directory = arguments_.archive.get_directory();
    const std::size_t replica_count = count_replicas(plan_.setup);
    const StoredLaunch stored = read_launch_files(directory, plan_.setup.machines, replica_count);
    plan_.number = get_launch_number(stored.version) + 1;
    plan_.agents.resize(1);
    LaunchRequest request{plan_.number, {}, plan_.planned_machines};
    if (std::filesystem::exists(arguments_.archive.get_journal_directory()))
      request.stored = stored.placement.value_or(StoredPlacement{std::vector<MachineIndex>(replica_count)});
    request.abandoned_replicas = find_abandoned_replicas(plan_.setup, request.stored, arguments_.abandoned_disks);
    if (request.stored) {
      check_remaining_disks(arguments_.archive, plan_.setup, *request.stored, request.abandoned_replicas);
      request.abandoned_replicas.merge(find_replaceable_directories(arguments_.archive, plan_.setup, *request.stored));
    }
    member_ = std::make_unique<LaunchMember>(arguments_.loop, plan_, 0, arguments_.layout.cluster.secret, directory,
                                             Endpoint{}, LaunchMember::Handlers());
    request.incarnations = {member_->collect_progress(cursor_).incarnation};
    adopt_configuration(plan_first_configuration(plan_.setup, request));
    for (const NodeIndex replica : request.abandoned_replicas)
      rename_abandoned_replica(arguments_.archive.get_journal_directory() / plan_.setup.topology[replica].name);
    member_->handle_command(get_configuration());
  }

  void advance_launch() override { handle_progress(0, member_->collect_progress(cursor_)); }
  void send_command(MachineIndex, const LaunchCommand& command) override { member_->handle_command(command); }
  bool is_reachable(MachineIndex) const override { return true; }

  // Reaping a process that waits for a stalled disk would hang, so it is left to end with the launcher.
  void close_launch() override {
    if (!member_->has_stopped()) std::ignore = member_.release();
  }

 private:
  std::unique_ptr<LaunchMember> member_;
  LaunchMember::Cursor cursor_;
};

}  // namespace

Endpoint choose_multicast_group(std::uint64_t run_id) {
  return {0xEFFF0000 | static_cast<std::uint32_t>(run_id % 0xFF00),
          static_cast<std::uint16_t>(20'000 + (run_id >> 32) % 10'000)};
}

Deployment::Deployment(Arguments arguments) : arguments_(std::move(arguments)) {
  const RunRecord& record = arguments_.archive.get_record();
  const ClusterLayout& layout = arguments_.layout;
  plan_ = {.cluster = {record, choose_multicast_group(record.run_id), layout.cluster.multicast_ttl},
           .setup = {layout.cluster.machines,
                     layout.topology,
                     {record.spec.cluster.failure_timeout},
                     record.cluster_file.empty(),
                     record.cluster_file.empty() ? std::nullopt : std::optional(make_stream_layout(record)),
                     record.spec.clock == ClockMode::kVirtual,
                     !record.spec.cluster.is_unicast,
                     layout.settings},
           .planned_machines = layout.placement,
           .output_directory = arguments_.archive.get_directory(),
           .spec_text_hash = hash_bytes(to_bytes(record.spec.text)),
           .tape_size = arguments_.archive.get_tape_size()};
  RunSpec& spec = plan_.cluster.record.spec;
  spec.text.clear();
  plan_.cluster.feed_symbols =
      unite_selections(spec.strategies, [](const StrategySpec& strategy) { return strategy.sim.strategy.symbols; });
  if (const std::optional<StrategyBatch> batch = layout.batch) {
    spec = select_batch(std::move(spec), *batch);
    plan_.cluster.window_stream += fmt::format("-{}-{}", batch->first_index, batch->size);
  }
  if (record.kind != RunKind::kServe) return;
  prepare_client_logins(arguments_.archive.get_directory(), get_run_key(), plan_);
}

SecretKey Deployment::get_run_key() const {
  const SecretKey& secret = arguments_.layout.cluster.secret;
  return plan_.setup.is_local ? secret : derive_run_key(secret, arguments_.archive.get_record().run_id);
}

void Deployment::handle_progress(MachineIndex machine, const MachineProgress& progress) {
  if (progress.configuration) adopt_configuration(*progress.configuration);
  arguments_.on_progress(machine, progress);
}

void Deployment::adopt_configuration(const Configuration& configuration) {
  // A launcher that has attached may know machines that this voter has not heard of yet.
  if (configuration.version <= configuration_.version || configuration.machines.size() < plan_.setup.machines.size())
    return;
  const bool is_first = configuration_.version == 0;
  configuration_ = configuration;
  plan_.update_machines(configuration);
  // Readers need not ask the voters of a launch that has ended.
  const bool has_ended = configuration.phase != RunPhase::kRunning && plan_.setup.streams;
  if (saved_placement_version_ == configuration.placement_version && !has_ended) return;
  try {
    write_launch_files(arguments_.archive.get_directory(), plan_.setup, configuration);
    saved_placement_version_ = configuration.placement_version;
  } catch (const std::exception& error) {
    if (is_first) throw;
    log_error("{}", error.what());  // The machines have it too, and the next version tries again.
  }
}

std::unique_ptr<Deployment> deploy_locally(Deployment::Arguments arguments) {
  return std::make_unique<LocalDeployment>(std::move(arguments));
}

}  // namespace lomond
