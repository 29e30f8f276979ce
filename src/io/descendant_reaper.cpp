#include "io/descendant_reaper.h"

#include <sodium/randombytes.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <set>
#include <thread>

#include "base/codec.h"
#include "base/log.h"
#include "io/process.h"

namespace lomond {
namespace {

// Marks are from this value to twice this value.
constexpr rlim_t kMinDescendantMark = rlim_t{1} << 62;
// Bounds the cost of a reaper that fails at each start.
constexpr Duration kReaperRestartDelay = 100 * kMillisecond;

bool is_descendant_mark(rlim_t value) { return value / kMinDescendantMark == 1; }

// Linux enforces neither of the first two, and the third only on real-time threads.
auto choose_mark_resource() {
  for (const auto resource : {RLIMIT_LOCKS, RLIMIT_RSS, RLIMIT_RTTIME}) {
    if (rlimit limit{}; getrlimit(resource, &limit) == 0 && limit.rlim_max == RLIM_INFINITY) return resource;
  }
  throw InputError("one of `ulimit -Hx`, `ulimit -Hm` and `ulimit -HR` must be unlimited");
}

// Returns zeros for a process that has ended or belongs to another user.
rlimit read_descendant_mark(pid_t pid) {
  rlimit limit{};
  static const auto resource = choose_mark_resource();
  prlimit(pid, resource, nullptr, &limit);
  return limit;
}

// Repeats until it finds no new process, because one can fork during a pass.
void kill_marked_processes(rlim_t mark) {
  LOMOND_CHECK(is_descendant_mark(mark), "mark={} could match unrelated processes", mark);
  std::set<pid_t> killed_pids;
  for (bool has_killed = true; std::exchange(has_killed, false);) {
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      const pid_t pid = std::atoi(entry.path().filename().c_str());
      if (pid <= 0 || read_descendant_mark(pid).rlim_cur != mark || !killed_pids.insert(pid).second) continue;
      kill(pid, SIGKILL);
      has_killed = true;
    }
  }
}

class DescendantReaper {
 public:
  DescendantReaper() {
    randombytes_buf(&mark_, sizeof(mark_));
    mark_ = kMinDescendantMark + mark_ % kMinDescendantMark;
    std::tie(socket_, reaper_socket_) = create_socket_pair(SOCK_STREAM);
    start_process();
    // The thread must not receive a signal that another thread blocks later, to read it from a descriptor.
    sigset_t all_signals;
    sigset_t previous_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
    restart_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      const std::stop_callback wake_loop(stop_token, [this] { loop_.post_callback([] {}); });
      while (!stop_token.stop_requested()) loop_.run_once();
    });
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  }
  DescendantReaper(const DescendantReaper&) = delete;
  DescendantReaper& operator=(const DescendantReaper&) = delete;
  // After a normal exit, no descendant remains even for a moment.
  ~DescendantReaper() { kill_marked_processes(mark_); }

  rlim_t get_mark() const { return mark_; }

 private:
  void start_process() {
    const FileDescriptor log = create_memory_file(0);  // It must not keep this process's output open.
    const ChildOptions options{.arguments = {kReaperCommand},
                               .input = encode_value(mark_),
                               .descriptors = {reaper_socket_.get()},
                               .log_descriptor = log.get(),
                               .is_group_leader = true,
                               .lifetime = ChildLifetime::kOutlivesParent};
    process_.emplace(loop_, options, [this](int) { restart_timer_.schedule_once(kReaperRestartDelay); });
  }

  void restart_process() {
    try {
      start_process();
    } catch (const Error& error) {
      log_error("cannot replace the reaper: {}", error.what());
    }
  }

  rlim_t mark_ = 0;
  FileDescriptor socket_;  // The kernel closes it when this process ends.
  FileDescriptor reaper_socket_;
  EventLoop loop_;
  Timer restart_timer_{loop_, [this] { restart_process(); }};
  std::optional<ChildProcess> process_;
  std::jthread restart_thread_;
};

}  // namespace

DescendantMark get_descendant_mark() {
  const rlimit own_limit = read_descendant_mark(getpid());
  if (is_descendant_mark(own_limit.rlim_cur)) return {choose_mark_resource(), own_limit};
  static const DescendantReaper reaper;
  return {choose_mark_resource(), {reaper.get_mark(), own_limit.rlim_max}};
}

void run_reaper_process() {
  const auto mark = decode_value<rlim_t>(to_bytes(read_all(STDIN_FILENO)));
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) ::signal(signal, SIG_IGN);
  read_all(kFirstInheritedDescriptor);
  kill_marked_processes(mark);
}

}  // namespace lomond
