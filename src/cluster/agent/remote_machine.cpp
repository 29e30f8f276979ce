#include "cluster/agent/remote_machine.h"

#include <list>
#include <ranges>
#include <set>

#include "base/diagnostic.h"
#include "base/log.h"
#include "cluster/agent/platform.h"
#include "cluster/supervisor/control_intervals.h"
#include "io/process.h"

namespace lomond {
namespace {
constexpr int kMinHeartbeatsPerTimeout = 16;

bool are_enough_machines_present(const std::vector<MachineSpec>& machines, bool has_journal) {
  const std::size_t absent_count = std::ranges::count_if(
      machines, [](const MachineSpec& machine) { return machine.is_absent && !machine.is_spare; });
  if (absent_count > std::max<std::size_t>(1, machines.size() / kMachinesPerAbsentMachine)) return false;
  for (const Role role : {Role::kSequencer, Role::kEngine, Role::kGateway, Role::kHost}) {
    if (role == Role::kSequencer && has_journal) continue;  // The journal may have the whole tape.
    if (std::ranges::none_of(machines,
                             [&](const MachineSpec& machine) { return machine.has_role(role) && !machine.is_absent; }))
      return absent_count == 0;
  }
  return has_journal || std::ranges::count(machines, false, &MachineSpec::is_absent) >= kGroupSize;
}

Duration get_heartbeat_interval(Duration loss_timeout) {
  return std::min(loss_timeout / kMinHeartbeatsPerTimeout, kMaxMachineHeartbeatInterval);
}

}  // namespace

RemoteCluster::RemoteCluster(EventLoop& loop, const SecretKey& secret, const ControlSettings& settings,
                             Duration relay_timeout, Duration loss_timeout, std::vector<double> loads)
    : loss_timeout_(loss_timeout),
      router_(make_relay_router(loop, secret, settings, relay_timeout, std::move(loads))),
      heartbeat_timer_(loop, [this] {
        for (const auto& [index, machine] : machines_) machine->send_heartbeat();
      }) {
  heartbeat_timer_.schedule_periodic(get_heartbeat_interval(loss_timeout));
}

RemoteMachine::RemoteMachine(EventLoop& loop, const MachineSpec& spec, const SecretKey& secret,
                             const AgentRequest& first_request, Duration loss_timeout, Handlers handlers)
    : first_request_(first_request),
      handlers_(std::move(handlers)),
      loss_timeout_(loss_timeout),
      connection_(get_platform().get_transport().connect_to_agent(loop, resolve_machine(spec), secret,
                                                                  make_connection_handlers())) {
  heartbeat_timer_.emplace(loop, [this] { send_heartbeat(); }).schedule_periodic(get_heartbeat_interval(loss_timeout));
}

RemoteMachine::RemoteMachine(RemoteCluster& cluster, MachineIndex machine, Endpoint endpoint,
                             const AgentRequest& first_request, Handlers handlers)
    : first_request_(first_request),
      handlers_(std::move(handlers)),
      loss_timeout_(cluster.loss_timeout_),
      connection_(cluster.router_.connect_to_machine(machine, endpoint, make_connection_handlers())),
      cluster_(&cluster),
      machine_(machine) {
  cluster.machines_[machine] = this;
}

RemoteMachine::~RemoteMachine() {
  if (cluster_ != nullptr) cluster_->machines_.erase(machine_);
}

AgentConnection::Handlers RemoteMachine::make_connection_handlers() {
  const auto handle_connection = [this] {
    has_answered_ = false;
    send_request(first_request_);
    handlers_.on_connect();
  };
  return {handle_connection, [this](ByteSpan frame) { handle_frame(frame); }};
}

void RemoteMachine::send_request(const AgentRequest& request) {
  if (connection_->is_connected()) connection_->send_frame(encode_agent_request(request));
}

void RemoteMachine::handle_frame(ByteSpan frame) {
  silence_ = 0;
  has_answered_ = true;
  const AgentReply reply = decode_agent_reply(frame);
  if (handlers_.on_reply) handlers_.on_reply(reply);
  std::visit(Overloaded{[&](const std::string& reason) { handlers_.on_refusal(reason); },
                        [&](const MachineEvent& event) { handlers_.on_event(event); },
                        [&](const TaskResult& result) { handlers_.on_task_result(result); }, [](const auto&) {}},
             reply);
}

void RemoteMachine::send_heartbeat() {
  const Duration interval = get_heartbeat_interval(loss_timeout_);
  send_request(Heartbeat{});
  silence_ += interval;
  if (silence_ % loss_timeout_ >= interval) return;
  connection_->reconnect();
  EventLoop::Callback(handlers_.on_loss)();
}

std::optional<Endpoint> find_agent(const MachineSpec& machine) {
  try {
    return resolve_machine(machine);
  } catch (const Error& error) {
    log_error("{}", error.what());
    return std::nullopt;
  }
}

void query_machines(const ClusterFile& cluster, const AgentRequest& request,
                    const std::function<void(MachineIndex, const AgentReply&)>& on_reply,
                    const std::function<bool(Duration elapsed)>& is_done) {
  raise_descriptor_limit();
  EventLoop loop;
  std::set<MachineIndex> answering_machines;
  RemoteCluster remote_cluster(loop, cluster.secret, {}, kQueryTimeout / 4, ControlTimeouts().get_loss_timeout());
  std::list<RemoteMachine> machines;
  for (MachineIndex machine = 0; machine < cluster.machines.size(); ++machine) {
    const std::optional<Endpoint> endpoint = find_agent(cluster.machines[machine]);
    if (!endpoint) continue;
    const auto handle_reply = [&, machine](const AgentReply& reply) {
      if (answering_machines.insert(machine).second) on_reply(machine, reply);
    };
    machines.emplace_back(
        remote_cluster, machine, *endpoint, request,
        RemoteMachine::Handlers{
            .on_connect = [] {}, .on_refusal = [](const std::string&) {}, .on_loss = [] {}, .on_reply = handle_reply});
  }
  Timer poll_timer(loop, [] {});
  poll_timer.schedule_periodic(kControlTickInterval);
  for (Duration elapsed = 0; answering_machines.size() < machines.size() && !is_done(elapsed);) {
    const Timestamp start_time = get_monotonic_time();
    get_platform().wait_for_events(loop);
    // Timers wake the loop, so a longer pass is a stall of this process, as when it first hashes its program.
    elapsed += std::min(get_monotonic_time() - start_time, kMaxMachineHeartbeatInterval + kMaxClockStep);
  }
}

bool can_start_without(std::span<const MachineSpec> machines, const std::set<MachineIndex>& late_machines) {
  // The machines behind a late relay are too many. They answer directly a little later.
  constexpr std::size_t kMachinesPerLateMachine = 50;
  if (late_machines.size() > std::max<std::size_t>(1, machines.size() / kMachinesPerLateMachine)) return false;
  return std::ranges::all_of(late_machines, [&](MachineIndex late) {
    const auto has_same_roles = [&](MachineIndex other) { return machines[other].roles == machines[late].roles; };
    const auto all_machines = std::views::iota(MachineIndex{0}, static_cast<MachineIndex>(machines.size()));
    return std::ranges::count_if(all_machines, has_same_roles) >=
           std::ranges::count_if(late_machines, has_same_roles) * std::ptrdiff_t{kMachinesPerAbsentMachine};
  });
}

void fetch_core_counts(ClusterFile& cluster, ControlTimeouts timeouts, bool has_journal) {
  std::vector<MachineSpec>& machines = cluster.machines;
  std::set<MachineIndex> late_machines;
  for (MachineSpec& machine : machines) {
    machine.is_absent = true;
    late_machines.insert(late_machines.size());
  }
  std::optional<std::uint32_t> min_core_count;
  Timestamp answer_time = get_monotonic_time();
  bool has_announced_wait = false;
  query_machines(
      cluster, Heartbeat{},
      [&](MachineIndex machine, const AgentReply& reply) {
        // The launch reports a refusal.
        if (const auto* heartbeat = std::get_if<Heartbeat>(&reply)) {
          machines[machine].core_count = heartbeat->core_count;
          machines[machine].other_load = heartbeat->load;
          machines[machine].probe_time = heartbeat->probe_time;
        }
        machines[machine].is_absent = false;
        late_machines.erase(machine);
        min_core_count = std::min(machines[machine].core_count, min_core_count.value_or(UINT32_MAX));
        answer_time = get_monotonic_time();
      },
      [&](Duration elapsed) {
        const Duration silence = get_monotonic_time() - answer_time;
        if (!has_journal && silence >= kLateMachineTimeout && can_start_without(machines, late_machines)) return true;
        if (silence < kQueryTimeout) return false;
        if (are_enough_machines_present(machines, has_journal) || elapsed >= timeouts.get_long_timeout()) return true;
        if (!std::exchange(has_announced_wait, true)) {
          print_diagnostic("Waiting up to {} s for `lomond node` on {} of {} machines, such as {}.\n",
                           timeouts.get_long_timeout() / kSecond,
                           std::ranges::count(machines, true, &MachineSpec::is_absent), machines.size(),
                           std::ranges::find(machines, true, &MachineSpec::is_absent)->name);
        }
        return false;
      });
  for (MachineSpec& machine : machines) {
    if (machine.is_absent) machine.core_count = min_core_count.value_or(1);
  }
}

}  // namespace lomond
