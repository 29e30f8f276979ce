// Starts a launch in three steps: ask each machine what it has of the run, let it join, and send the configuration.
#include <deque>

#include "base/log.h"
#include "cluster/control/control_intervals.h"
#include "cluster/control/deployment.h"
#include "cluster/control/remote_machine.h"
#include "cluster/controller/first_configuration.h"
#include "io/process.h"

namespace lomond {
namespace {

// Of launches whose controller never commits a configuration.
constexpr int kMaxFailedLaunchCount = 2;

class ClusterDeployment final : public Deployment {
 public:
  explicit ClusterDeployment(Arguments arguments)
      : Deployment(std::move(arguments)),
        watch_request_(WatchRun{get_plan().record.run_id, plan_.setup.machines, count_replicas(plan_.setup)}),
        tape_hash_timer_(arguments_.loop, [this] { share_tape_hash(); }) {
    raise_descriptor_limit();
    for (MachineIndex machine = 0; machine < plan_.setup.machines.size(); ++machine) connect_machine(machine);
    plan_.number = arguments_.layout.running_launch;
    if (plan_.number != 0) step_ = Step::kRunning;
    if (!get_plan().record.tape_hash) tape_hash_timer_.schedule_periodic(kTapeHashPollInterval);
  }

  void advance_launch() override {
    if (is_superseded_) throw Error("another command has resumed the run");
    if (step_ == Step::kSurvey && is_survey_complete()) invite_machines();
    if (step_ == Step::kJoin && have_machines_joined()) start_launch();
    if (step_ == Step::kRunning) check_controller();
  }

  void send_command(MachineIndex machine, const LaunchCommand& command) override { send_request(machine, command); }

  bool is_reachable(MachineIndex machine) const override {
    return machines_[machine].incarnation != 0 && is_answering(machine);
  }

  void stop_launching() override { step_ = Step::kStopping; }

  void close_launch() override {
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine)
      send_request(machine, CloseLaunch{plan_.number});
    arguments_.loop.run_due_timers();
  }

 private:
  enum class Step : std::uint8_t { kSurvey, kJoin, kRunning, kStopping };

  struct MachineState {
    std::optional<RemoteMachine> connection;
    std::optional<StoredLaunch> stored;  // Its answer to WatchRun.
    std::string refusal;
    MachineIncarnation incarnation = 0;  // In this launch.
  };

  const ControlTimeouts& get_timeouts() const { return plan_.setup.timeouts; }
  Duration get_step_duration() const { return get_monotonic_time() - step_time_; }
  void send_request(MachineIndex machine, const AgentRequest& request) {
    if (machines_[machine].connection) machines_[machine].connection->send_request(request);
  }

  bool is_answering(MachineIndex machine) const {
    const std::optional<RemoteMachine>& connection = machines_[machine].connection;
    return connection && connection->get_silence().value_or(kNever) < get_timeouts().get_silence_timeout();
  }

  void start_step(Step step) {
    step_ = step;
    step_time_ = get_monotonic_time();
  }

  void connect_machine(MachineIndex machine) {
    const MachineSpec& spec = plan_.setup.machines[machine];
    plan_.agents.push_back(find_agent(spec).value_or(Endpoint{}));
    MachineState& state = machines_.emplace_back();
    if (plan_.agents.back().port == 0) return;
    RemoteMachine::Handlers handlers{
        .on_connect = [&state] { state.incarnation = 0; },
        .on_refusal = [&state](const std::string& reason) { state.refusal = reason; },
        .on_loss = [] {},
        .on_reply = [this, machine](const AgentReply& reply) { handle_reply(machine, reply); }};
    state.connection.emplace(arguments_.loop, spec, arguments_.layout.cluster.secret, watch_request_,
                             get_timeouts().get_loss_timeout(), std::move(handlers));
  }

  void handle_reply(MachineIndex machine, const AgentReply& reply) {
    if (const auto* stored = std::get_if<StoredLaunch>(&reply)) machines_[machine].stored = *stored;
    const auto* progress = std::get_if<MachineProgress>(&reply);
    if (progress == nullptr || plan_.number == 0) return;
    is_superseded_ |= progress->launch > plan_.number;
    if (progress->launch != plan_.number) return;
    machines_[machine].incarnation = progress->incarnation;
    if (progress->controller_silence < get_timeouts().get_suspicion_timeout()) controller_silence_ = 0;
    handle_progress(machine, *progress);
  }

  // The output directory's placement can be older than the machines', if replicas moved while no launcher ran.
  StoredLaunch find_latest_launch() const {
    StoredLaunch latest = own_launch_;
    for (const MachineState& machine : machines_) {
      if (machine.stored && machine.stored->version > latest.version) latest = *machine.stored;
    }
    return latest;
  }

  // The layout has waited for the machines already. Only a machine with a replica is worth a second wait.
  bool is_survey_complete() const {
    const StoredPlacement placement = find_latest_launch().placement.value_or(StoredPlacement());
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      const MachineSpec& spec = plan_.setup.machines[machine];
      const bool has_replica = std::ranges::count(placement.machines, machine) > 0 &&
                               std::ranges::count(arguments_.abandoned_disks, spec.name) == 0;
      const Duration timeout = spec.is_absent ? 0 : get_timeouts().get_silence_timeout();
      if (!machines_[machine].stored && machines_[machine].refusal.empty() &&
          get_step_duration() < (has_replica ? get_timeouts().get_loss_timeout() : timeout))
        return false;
    }
    return true;
  }

  void invite_machines() {
    const StoredLaunch latest = find_latest_launch();
    plan_.number = std::max(plan_.number, get_launch_number(latest.version));
    for (const MachineState& machine : machines_)
      plan_.number = std::max(plan_.number, machine.stored ? machine.stored->last_number : 0);
    request_ = {++plan_.number,
                {},
                plan_.planned_machines,
                latest.placement,
                find_abandoned_replicas(plan_.setup, latest.placement, std::exchange(arguments_.abandoned_disks, {}))};
    request_.is_tape_journalled = get_configuration().is_tape_journalled;
    AgentRequest invitation = make_join_request(plan_, 0, arguments_.archive.get_directory());
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      machines_[machine].incarnation = 0;
      std::get<JoinLaunch>(invitation).machine = machine;
      if (machines_[machine].stored) invited_machines_.insert(machine);
      if (machines_[machine].stored) send_request(machine, invitation);
    }
    start_step(Step::kJoin);
  }

  // Large inputs take long on all machines, and a stalled disk on one. A machine that joins late is like a spare.
  bool have_machines_joined() {
    const std::size_t joined_count = std::erase_if(invited_machines_, [this](MachineIndex machine) {
      return machines_[machine].incarnation != 0 || !machines_[machine].refusal.empty();
    });
    if (joined_count > 0) join_timeout_ = 2 * get_step_duration() + get_timeouts().failure;
    return invited_machines_.empty() || get_step_duration() >= join_timeout_;
  }

  void start_launch() {
    std::string refusal;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      request_.incarnations.push_back(machines_[machine].incarnation);
      if (machines_[machine].refusal.empty()) continue;
      refusal =
          fmt::format("machine {} refused the run: {}", plan_.setup.machines[machine].name, machines_[machine].refusal);
      log_error("{}", refusal);
    }
    Configuration first;
    try {
      first = plan_first_configuration(plan_.setup, request_);
    } catch (const Error& error) {
      close_launch();
      if (refusal.ends_with(kDifferentBuildRefusal)) throw InputError("{}", refusal);
      if (!refusal.empty()) throw Error("{}, and {}", refusal, error.what());
      throw;
    }
    adopt_configuration(first);
    const AgentRequest request = LaunchCommand(first);
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      if (machines_[machine].incarnation != 0) send_request(machine, request);
    }
    controller_silence_ = 0;
    start_step(Step::kRunning);
  }

  // Without a majority of its voters, a launch has no controller for good. A new one chooses other voters.
  void check_controller() {
    const Timestamp now = get_monotonic_time();
    controller_silence_ += std::min(now - std::exchange(check_time_, now), kControlTickInterval);
    const Duration timeout = std::max(get_timeouts().failure, 2 * get_timeouts().get_silence_timeout());
    if (get_configuration().phase != RunPhase::kRunning || controller_silence_ < timeout) return;
    // With fewer, it may be the launcher that is cut off.
    std::size_t answering_count = 0;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine)
      answering_count += is_answering(machine) ? 1 : 0;
    const std::size_t present_count = std::ranges::count(plan_.setup.machines, false, &MachineSpec::is_absent);
    if (2 * answering_count <= present_count) step_time_ = now;
    if (get_step_duration() >= get_timeouts().get_silence_timeout()) return launch_again();
    if (controller_silence_ < get_timeouts().get_long_timeout()) return;
    throw Error(
        "only {} of {} machines answer, and none of them has a controller; the same command attaches to the run or "
        "resumes it",
        answering_count, machines_.size());
  }

  void launch_again() {
    if (get_configuration().version == get_first_assignment(plan_.number) &&
        ++failed_launch_count_ == kMaxFailedLaunchCount) {
      close_launch();
      throw Error(
          "the machines cannot elect a controller; check that each reaches the port of the others' `lomond node`");
    }
    log_error("the machines cannot elect a controller, so the run starts again from its journal");
    own_launch_ = read_own_launch();
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) {
      machines_[machine].stored.reset();
      machines_[machine].refusal.clear();
      send_request(machine, watch_request_);
    }
    invited_machines_.clear();
    start_step(Step::kSurvey);
  }

  StoredLaunch read_own_launch() const {
    return read_launch_files(arguments_.archive.get_directory(), plan_.setup.machines, count_replicas(plan_.setup));
  }

  // A launcher that attaches on another machine compares its tape with this hash.
  void share_tape_hash() {
    const std::optional<std::uint64_t> hash = arguments_.archive.poll_tape_hash();
    if (!hash || step_ != Step::kRunning) return;
    tape_hash_timer_.cancel();
    plan_.cluster.record.tape_hash = hash;
    for (MachineIndex machine = 0; machine < machines_.size(); ++machine) send_request(machine, SetTapeHash{*hash});
  }

  const AgentRequest watch_request_;
  std::deque<MachineState> machines_;
  StoredLaunch own_launch_ = read_own_launch();
  Step step_ = Step::kSurvey;
  Timestamp step_time_ = get_monotonic_time();
  LaunchRequest request_;
  std::set<MachineIndex> invited_machines_;  // That have not answered.
  Duration join_timeout_ = get_timeouts().get_long_timeout();
  Timestamp check_time_ = step_time_;
  Duration controller_silence_ = 0;  // For how long no machine has reported a controller. A pause does not count.
  int failed_launch_count_ = 0;
  bool is_superseded_ = false;
  Timer tape_hash_timer_;
};

}  // namespace

std::unique_ptr<Deployment> deploy_on_cluster(Deployment::Arguments arguments) {
  return std::make_unique<ClusterDeployment>(std::move(arguments));
}

}  // namespace lomond
