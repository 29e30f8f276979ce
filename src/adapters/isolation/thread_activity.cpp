#include "adapters/isolation/thread_activity.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cmath>
#include <cstdio>
#include <filesystem>
#include <fstream>

#include "io/scheduling.h"

namespace lomond {
namespace {

struct TaskStatistics {
  ThreadActivity activity;
  Duration child_cpu_time = 0;  // Of the children that the process has waited for.
};

TaskStatistics read_task_statistics(const std::string& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  char state = 0;
  long user_ticks = 0;
  long system_ticks = 0;
  long child_user_ticks = 0;
  long child_system_ticks = 0;
  std::sscanf(text.c_str() + (text.rfind(')') + 1), " %c %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %ld %ld %ld %ld",
              &state, &user_ticks, &system_ticks, &child_user_ticks, &child_system_ticks);
  const Duration tick = kSecond / sysconf(_SC_CLK_TCK);
  return {{state == 'R', (user_ticks + system_ticks) * tick}, (child_user_ticks + child_system_ticks) * tick};
}

struct ProcessTree {
  std::vector<pid_t> pids;
  std::vector<pid_t> helper_thread_ids;
};

ProcessTree read_process_tree(pid_t pid) {
  ProcessTree tree{{pid}};
  for (std::size_t index = 0; index < tree.pids.size(); ++index) {
    std::error_code error;  // Any of them can end meanwhile.
    std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", tree.pids[index]), error);
    for (; thread != std::filesystem::directory_iterator(); thread.increment(error)) {
      tree.helper_thread_ids.push_back(std::stoi(thread->path().filename()));
      std::ifstream children(thread->path() / "children");
      for (pid_t child = 0; children >> child;) tree.pids.push_back(child);
    }
  }
  std::erase(tree.helper_thread_ids, pid);
  return tree;
}

}  // namespace

ThreadActivity read_thread_activity(pid_t thread_id) {
  return read_task_statistics(fmt::format("/proc/{0}/task/{0}/stat", thread_id)).activity;
}

std::vector<pid_t> list_helper_threads(pid_t pid) { return read_process_tree(pid).helper_thread_ids; }

ThreadActivity read_call_activity(pid_t pid) {
  if (const ThreadActivity activity = read_thread_activity(pid); activity.is_runnable) return activity;
  const ProcessTree tree = read_process_tree(pid);
  ThreadActivity sum{std::ranges::any_of(tree.helper_thread_ids, &ThreadActivity::is_runnable, read_thread_activity)};
  for (const pid_t member_pid : tree.pids) {
    const TaskStatistics statistics = read_task_statistics(fmt::format("/proc/{}/stat", member_pid));
    sum.cpu_time += statistics.activity.cpu_time + statistics.child_cpu_time;
  }
  return sum;
}

void limit_helper_weight(pid_t pid, std::size_t tolerated_count) {
  constexpr double kWeightRatioPerNiceness = 1.25;
  std::vector<pid_t> thread_ids = list_helper_threads(pid);
  if (thread_ids.size() <= tolerated_count) return;
  std::erase_if(thread_ids, [](pid_t thread_id) { return !read_thread_activity(thread_id).is_runnable; });
  if (thread_ids.size() <= tolerated_count) return;
  const double increment = std::ceil(std::log(thread_ids.size()) / std::log(kWeightRatioPerNiceness));
  const int niceness = getpriority(PRIO_PROCESS, pid) + static_cast<int>(increment);
  for (const pid_t thread_id : thread_ids) {
    if (getpriority(PRIO_PROCESS, thread_id) >= niceness) continue;
    set_thread_class(ThreadClass::kNormal, thread_id);  // It has inherited the short time slice of a worker.
    setpriority(PRIO_PROCESS, thread_id, niceness);
  }
}

}  // namespace lomond
