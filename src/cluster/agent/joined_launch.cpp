#include "cluster/agent/joined_launch.h"

#include "cluster/supervisor/control_intervals.h"

namespace lomond {

JoinedLaunch::JoinedLaunch(const AgentContext& agent, LaunchPlan plan, MachineIndex machine, const Path& directory)
    : agent_(agent),
      plan_(std::move(plan)),
      transport_(agent.loop, agent.secret, agent.listener, plan_, machine,
                 {std::bind_front(&LaunchMember::handle_message, &member_),
                  std::bind_front(&JoinedLaunch::handle_absence, this)}),
      progress_timer_(agent.loop, [this] { send_progress(); }),
      member_(agent.loop, plan_, machine, derive_run_key(agent.secret, plan_.cluster.record.run_id), directory,
              agent.first_node_endpoint,
              {std::bind_front(&JoinedLaunch::send_to_peer, this), [this] { progress_timer_.schedule_once(0); },
               agent.sum_other_work}) {
  progress_timer_.schedule_once(0);
}

void JoinedLaunch::close_launch() {
  is_closed_ = true;
  member_.handle_command(StopLaunch{plan_.number});
}

bool JoinedLaunch::is_running() const {
  const ControlPeer& peer = member_.get_peer();
  return !member_.is_stopping() && peer.get_configuration().version != 0 &&
         peer.get_controller_silence() < plan_.setup.timeouts.get_loss_timeout();
}

bool JoinedLaunch::has_expired() const {
  const Duration timeout = plan_.setup.timeouts.get_long_timeout();
  if (!member_.is_stopping()) return member_.get_peer().get_controller_silence() > timeout;
  const bool was_stopped = get_summary().phase == RunPhase::kStopped;
  // The agent would hang on a process that waits for a stalled disk.
  return member_.has_stopped() &&
         (is_closed_ || get_monotonic_time() - running_time_ > (was_stopped ? timeout : kUnattendedRetention));
}

LaunchSummary JoinedLaunch::get_summary() const {
  const std::uint64_t run_id = plan_.cluster.record.run_id;
  const RunPhase phase = member_.get_peer().get_configuration().phase;
  // A launcher sends no heartbeats while it evaluates a finished run.
  const bool has_launcher = std::ranges::any_of(agent_.watchers, [&](const auto& entry) {
    return entry.second.run_id == run_id && (entry.second.is_present() || entry.second.has_final_progress);
  });
  return {run_id, plan_.number, phase == RunPhase::kRunning && member_.is_stopping() ? RunPhase::kStopped : phase,
          has_launcher, plan_.output_directory};
}

void JoinedLaunch::send_to_peer(MachineIndex machine, const PeerMessage& message) {
  // By then, a machine that has missed the end has left the launch.
  if (member_.is_stopping() && get_monotonic_time() - running_time_ > plan_.setup.timeouts.get_long_timeout()) return;
  transport_.send_message(machine, message, member_.get_peer().get_configuration().voters);
}

std::optional<JoinLaunch> JoinedLaunch::handle_absence(MachineIndex machine, const LaunchAbsent& absence) {
  if (absence.is_closed) close_launch();
  if (!is_running()) return std::nullopt;
  return member_.get_storage().load_join_request(plan_, machine);
}

void JoinedLaunch::send_progress_if_nearly_due() {
  const Duration interval = plan_.setup.get_progress_interval();
  if (interval > kMaxMachineHeartbeatInterval &&
      get_monotonic_time() - progress_time_ >= interval - kMaxMachineHeartbeatInterval * 5 / 4)
    send_progress();
}

void JoinedLaunch::send_progress() {
  const Timestamp now = get_monotonic_time();
  progress_time_ = now;
  if (!member_.is_stopping()) running_time_ = now;
  bool has_watcher = false;
  for (auto& [channel_id, watcher] : agent_.watchers) {
    if (watcher.run_id != plan_.cluster.record.run_id || !watcher.is_present()) continue;
    if (watcher.has_final_progress && member_.has_stopped()) continue;
    has_watcher = true;
    const MachineProgress progress = member_.collect_progress(watcher.cursor);
    watcher.has_final_progress = progress.has_stopped;
    const bool has_news = progress.configuration || progress.has_stopped || !progress.nodes.empty() ||
                          !progress.notes.empty() || !progress.counters.empty() || !progress.sessions.empty();
    if (!has_news && now - watcher.send_time < plan_.setup.settings.heartbeat_interval) continue;
    watcher.send_time = now;
    agent_.listener.send_frame(channel_id, encode_agent_reply(progress));
  }
  progress_timer_.schedule_once(has_watcher ? plan_.setup.get_progress_interval()
                                            : plan_.setup.settings.heartbeat_interval);
}

}  // namespace lomond
