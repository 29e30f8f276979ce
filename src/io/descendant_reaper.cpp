#include "io/descendant_reaper.h"

#include <sodium/randombytes.h>
#include <unistd.h>

#include <set>

#include "base/codec.h"
#include "io/process.h"

namespace lomond {
namespace {

// Marks are from this value to twice this value.
constexpr rlim_t kMinDescendantMark = rlim_t{1} << 62;

bool is_descendant_mark(rlim_t value) { return value / kMinDescendantMark == 1; }

// Returns zeros for a process that has ended or belongs to another user.
rlimit read_descendant_mark(pid_t pid) {
  rlimit limit{};
  prlimit(pid, kDescendantMarkResource, nullptr, &limit);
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
    auto [own_end, reaper_end] = create_socket_pair(SOCK_STREAM);
    socket_ = std::move(own_end);
    const FileDescriptor log = create_memory_file(0);  // It must not keep this process's output open.
    const ChildOptions options{.arguments = {kReaperCommand},
                               .input = encode_value(mark_),
                               .descriptors = {reaper_end.get()},
                               .log_descriptor = log.get(),
                               .is_group_leader = true,
                               .lifetime = ChildLifetime::kOutlivesParent};
    process_.emplace(loop_, options, nullptr);
  }
  DescendantReaper(const DescendantReaper&) = delete;
  DescendantReaper& operator=(const DescendantReaper&) = delete;
  // After a normal exit, no descendant remains even for a moment.
  ~DescendantReaper() { kill_marked_processes(mark_); }

  rlim_t get_mark() const { return mark_; }

 private:
  rlim_t mark_ = 0;
  FileDescriptor socket_;  // The kernel closes it when this process ends.
  EventLoop loop_;
  std::optional<ChildProcess> process_;
};

}  // namespace

rlimit get_descendant_mark() {
  const rlimit own_limit = read_descendant_mark(getpid());
  if (is_descendant_mark(own_limit.rlim_cur)) return own_limit;
  static const DescendantReaper reaper;
  return {reaper.get_mark(), own_limit.rlim_max};
}

void run_reaper_process() {
  const auto mark = decode_value<rlim_t>(to_bytes(read_all(STDIN_FILENO)));
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) ::signal(signal, SIG_IGN);
  read_all(kFirstInheritedDescriptor);
  kill_marked_processes(mark);
}

}  // namespace lomond
