#include "cluster/supervisor/supervised_node.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <fstream>

#include "base/log.h"
#include "cluster/supervisor/control_intervals.h"
#include "cluster/supervisor/staged_record_file.h"

namespace lomond {
namespace {

constexpr int kMaxConsecutiveFailures = 5;
constexpr int kInputErrorStatus = 2;

// A run does not depend on its logs.
FileDescriptor open_node_log(const Path& path) {
  try {
    return open_file(path, O_WRONLY | O_CREAT | O_APPEND);
  } catch (const Error& error) {
    log_error("{}", error.what());
    return open_file("/dev/null", O_WRONLY);
  }
}

std::string read_last_line(const Path& path) {
  std::ifstream file(path);
  std::string text(std::istreambuf_iterator<char>(file), {});
  text.erase(text.find_last_not_of('\n') + 1);
  text.erase(0, text.find_last_of('\n') + 1);
  return text;
}

// The signal stays pending until the process is reaped.
bool has_received_sigkill(pid_t pid) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  std::uint64_t pending_signals = 0;
  for (std::string word; status >> word;) {
    if (word == "ShdPnd:") status >> std::hex >> pending_signals;
  }
  return (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

}  // namespace

std::uint64_t read_oom_kill_count() {
  std::ifstream statistics("/proc/vmstat");
  std::uint64_t count = 0;
  for (std::string name; statistics >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

SupervisedNode::SupervisedNode(MachineContext& machine, NodeIndex index, const NodeSpec& spec,
                               std::vector<FileDescriptor> sockets)
    : machine_(machine),
      index_(index),
      spec_(spec),
      log_path_(Path(machine.launch.directory) / "logs" / (spec_.name + ".log")),
      data_directory_(Path(machine.launch.directory) / "journal" / spec_.name),
      sockets_(std::move(sockets)),
      restart_timer_(machine.loop, [this] { start_process(); }) {
  if (spec.role != Role::kHost) return;
  session_counters_.emplace(machine.launch.plan.record.spec, spec);
  staged_records_ = create_staged_record_file(spec.sessions.size());
}

void SupervisedNode::start_process() {
  std::array<int, 2> pair{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, pair.data()), "socketpair");
  const FileDescriptor node_end(pair[1]);
  const auto handle_status = [this](ByteSpan frame) {
    silence_ = 0;
    auto status = decode_value<NodeStatus>(frame);
    reported_progress_ = status.progress;
    if (session_counters_) session_counters_->complete_status(status);
    if (on_stopped_ && status.get_disk_wait() >= get_failure_timeout()) send_signal(SIGKILL);
    machine_.on_event(NodeReport{index_, std::move(status)});
  };
  channel_.emplace(machine_.loop, FileDescriptor(pair[0]), machine_.launch.key, true, handle_status,
                   [](const auto&) {});

  const FileDescriptor log = open_node_log(log_path_);
  machine_.launch.node_index = index_;
  machine_.launch.node = spec_;
  machine_.launch.session_modes = session_modes_;
  machine_.launch.assignment = machine_.node_table.assignments[index_].number;
  ChildOptions options{{"internal-node", spec_.name},
                       encode_value(machine_.launch),
                       {machine_.node_table_descriptor, node_end.get()},
                       log.get(),
                       true};
  for (const FileDescriptor& socket : sockets_) options.descriptors.push_back(socket.get());
  if (session_counters_) {
    session_counters_->reset_totals();
    options.descriptors.push_back(session_counters_->get_descriptor());
    options.descriptors.push_back(staged_records_.get());
  }
  machine_.node_table.owns_relay[index_] = false;
  survived_oom_kill_count_ = read_oom_kill_count();
  is_kill_requested_ = false;
  process_.emplace(machine_.loop, options, [this](int status) { handle_exit(status); });
  silence_ = 0;
  start_time_ = get_monotonic_time();
  machine_.on_event(NodeStarted{index_, process_->get_pid()});
}

void SupervisedNode::stop_process(EventLoop::Callback on_stopped) {
  restart_timer_.cancel();
  fault_timers_.clear();
  std::error_code ignored;
  std::filesystem::remove_all(Path(machine_.launch.directory) / "old-disks", ignored);
  std::construct_at(&machine_.node_table.faults[index_]);
  if (!process_) return on_stopped();
  on_stopped_ = std::move(on_stopped);
  send_signal(SIGTERM);
  send_signal(SIGCONT);
  run_after(ControlTimeouts{get_failure_timeout()}.get_long_timeout(), [this] { send_signal(SIGKILL); });
}

void SupervisedNode::kill_process() {
  send_signal(SIGKILL);
  channel_.reset();
  stop_process([] {});
}

void SupervisedNode::set_session_modes(std::vector<SessionMode> modes) {
  if (modes == session_modes_) return;
  session_modes_ = std::move(modes);
  if (channel_) channel_->send_message(NodeCommand(session_modes_));
}

void SupervisedNode::inject_fault(FaultAction action, Duration duration) {
  InjectedFaults& faults = machine_.node_table.faults[index_];
  switch (action) {
    case FaultAction::kKill:
    case FaultAction::kPowerLoss:  // Replicas of such a run keep unflushed writes in process memory.
      return send_signal(SIGKILL);
    case FaultAction::kKillWorker:
      if (channel_) channel_->send_message(NodeCommand(action));
      return;
    case FaultAction::kPause:
      send_signal(SIGSTOP);
      ++injected_pause_count_;
      return run_after(duration, [this] {
        --injected_pause_count_;
        send_signal(SIGCONT);
      });
    case FaultAction::kPartition:
    case FaultAction::kBlockSend:
    case FaultAction::kBlockReceive:
      faults.is_send_blocked = action != FaultAction::kBlockReceive;
      faults.is_receive_blocked = action != FaultAction::kBlockSend;
      return run_after(duration, [&faults] { faults.is_send_blocked = faults.is_receive_blocked = false; });
    case FaultAction::kReset:
      ++faults.reset_count;
      return;
    case FaultAction::kSlowDisk:
    case FaultAction::kStallDisk:
      faults.flush_delay_ns = action == FaultAction::kSlowDisk ? 20 * kMillisecond : duration;
      return run_after(duration, [&faults] { faults.flush_delay_ns = 0; });
    case FaultAction::kWipeDisk:
      return replace_disk({});
    case FaultAction::kRollBackDisk:
      const Path old_disk =
          Path(machine_.launch.directory) / "old-disks" / fmt::format("{}.{}", spec_.name, fault_timers_.size());
      std::filesystem::create_directories(old_disk);
      send_signal(SIGSTOP);
      std::error_code ignored;  // An incomplete copy is a valid damaged disk.
      std::filesystem::copy(data_directory_, old_disk, std::filesystem::copy_options::recursive, ignored);
      send_signal(SIGCONT);
      return run_after(duration, [this, old_disk] { replace_disk(old_disk); });
  }
}

void SupervisedNode::add_silence(Duration interval, bool has_local_live_host) {
  silence_ += interval;
  const bool is_paused = process_ && silence_ > interval && process_->is_stopped();
  pause_duration_ = is_paused ? pause_duration_ + interval : 0;
  if (pause_duration_ == 2 * interval && injected_pause_count_ == 0) machine_.on_event(NodePaused{index_});
  // Nobody waits for one replica. The host of another path is awaited only if it has taken over a relay.
  const bool is_awaited = (spec_.role != Role::kJournal && spec_.path == SessionPath::kLive) ||
                          (has_local_live_host && machine_.node_table.owns_relay[index_]);
  if (silence_ > get_failure_timeout() || (is_awaited && pause_duration_ >= kMaxPauseDuration)) send_signal(SIGKILL);
}

void SupervisedNode::record_oom_kill_count(std::uint64_t count) {
  if (process_ && count > survived_oom_kill_count_ && !has_received_sigkill(process_->get_pid()))
    survived_oom_kill_count_ = count;
}

void SupervisedNode::handle_exit(int status) {
  process_.reset();
  if (on_stopped_) return on_stopped_();
  channel_.reset();
  if (WIFEXITED(status) && WEXITSTATUS(status) == kSupersededStatus)
    return machine_.on_event(NodeExited{index_, read_last_line(log_path_), true});
  // Unlike other kills, those for lack of memory can repeat without end.
  const bool has_sigkill = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
  const bool is_out_of_memory = has_sigkill && !is_kill_requested_ && read_oom_kill_count() > survived_oom_kill_count_;
  // A node exits with status 0 only after SIGTERM.
  const bool was_killed = status == 0 || has_sigkill || (WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM);
  const bool is_failure = !was_killed || is_out_of_memory;
  const double progress = spec_.role == Role::kHost ? reported_progress_ : static_cast<double>(machine_.tape_time);
  failures_.record_exit(get_monotonic_time() - start_time_, progress, is_failure);
  const int failure_count = failures_.get_failure_count();
  NodeExited event{index_, describe_wait_status(status)};
  if (is_failure) {
    event.is_input_error = WIFEXITED(status) && WEXITSTATUS(status) == kInputErrorStatus;
    event.is_final = event.is_input_error || failure_count >= kMaxConsecutiveFailures;
    if (is_out_of_memory) event.reason += " on a machine without free memory,";
    event.reason = (WIFEXITED(status) ? "" : event.reason + " after: ") + read_last_line(log_path_);
  }
  if (!event.is_final) restart_timer_.schedule_once(is_failure ? failure_count * 100 * kMillisecond : 0);
  if (event.is_final && spec_.role == Role::kJournal) restart_timer_.schedule_once(get_failure_timeout() / 2);
  machine_.on_event(event);
}

void SupervisedNode::send_signal(int signal) {
  is_kill_requested_ |= signal == SIGKILL;
  if (process_) process_->send_signal(signal);
}

void SupervisedNode::run_after(Duration delay, EventLoop::Callback action) {
  fault_timers_.emplace_back(machine_.loop, std::move(action)).schedule_once(delay);
}

void SupervisedNode::replace_disk(const Path& replacement) {
  send_signal(SIGKILL);
  if (process_) handle_exit(SIGKILL);
  std::filesystem::remove_all(data_directory_);
  if (!replacement.empty()) std::filesystem::rename(replacement, data_directory_);
}

}  // namespace lomond
