#include "cluster/control/remote_machine.h"

#include <list>

#include "io/process.h"

namespace lomond {
namespace {
constexpr int kMinHeartbeatsPerTimeout = 16;
constexpr Duration kMaxMachineHeartbeatInterval = 200 * kMillisecond;
constexpr Duration kCoreCountTimeout = 2 * kSecond;
}  // namespace

RemoteMachine::RemoteMachine(EventLoop& loop, const MachineSpec& spec, const SecretKey& secret,
                             const AgentRequest& first_request, Duration loss_timeout, Handlers handlers)
    : handlers_(std::move(handlers)),
      loss_timeout_(loss_timeout),
      heartbeat_interval_(std::min(loss_timeout / kMinHeartbeatsPerTimeout, kMaxMachineHeartbeatInterval)),
      channel_(
          loop, [endpoint = resolve_machine(spec)] { return endpoint; }, secret,
          [this, &first_request] {
            has_answered_ = false;
            last_heartbeat_ = {};  // A reboot resets the machine's clock.
            send_request(first_request);
            handlers_.on_connect();
          },
          [this](ByteSpan frame) { handle_frame(frame); }),
      heartbeat_timer_(loop, [this] { send_heartbeat(); }) {
  heartbeat_timer_.schedule_periodic(heartbeat_interval_);
}

void RemoteMachine::send_request(const AgentRequest& request) { channel_.send_message(get_program_hash(), request); }

void RemoteMachine::handle_frame(ByteSpan frame) {
  silence_ = 0;
  has_answered_ = true;
  std::visit(Overloaded{[&](const std::string& reason) { handlers_.on_refusal(reason); },
                        [&](const MachineEvent& event) { handlers_.on_event(event); },
                        [&](const TaskResult& result) { handlers_.on_task_result(result); },
                        [&](const Heartbeat& heartbeat) { last_heartbeat_ = heartbeat; }},
             decode_value<AgentReply>(frame));
}

void RemoteMachine::send_heartbeat() {
  send_request(Heartbeat{last_heartbeat_.machine_time});
  silence_ += heartbeat_interval_;
  if (silence_ % loss_timeout_ >= heartbeat_interval_) return;
  if (Channel* channel = channel_.get_channel()) channel->close("the machine does not answer");
  EventLoop::Callback(handlers_.on_loss)();
}

void fetch_core_counts(ClusterFile& cluster) {
  raise_descriptor_limit();
  EventLoop loop;
  const AgentRequest first_request = Heartbeat{};
  bool has_failed = false;  // The deployment reports refusals and losses.
  const RemoteMachine::Handlers handlers{[] {}, [](const MachineEvent&) {},
                                         [&](const std::string&) { has_failed = true; }, [&] { has_failed = true; }};
  std::list<RemoteMachine> machines;
  for (const MachineSpec& spec : cluster.machines)
    machines.emplace_back(loop, spec, cluster.secret, first_request, kCoreCountTimeout, handlers);
  const auto is_known = [](const RemoteMachine& machine) { return machine.get_core_count() > 0; };
  while (!has_failed && !std::ranges::all_of(machines, is_known)) loop.run_once();

  std::vector<std::uint32_t> known_counts;
  for (const RemoteMachine& machine : machines) {
    if (is_known(machine)) known_counts.push_back(machine.get_core_count());
  }
  const std::uint32_t default_count = known_counts.empty() ? 1 : std::ranges::min(known_counts);
  auto spec = cluster.machines.begin();
  for (const RemoteMachine& machine : machines)
    (spec++)->core_count = is_known(machine) ? machine.get_core_count() : default_count;
}

}  // namespace lomond
