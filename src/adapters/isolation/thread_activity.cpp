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

ThreadActivity read_thread_activity(pid_t thread_id) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/stat", thread_id)), text, '\0');
  char state = 0;
  long user_ticks = 0;
  long system_ticks = 0;
  std::sscanf(text.c_str() + (text.rfind(')') + 1), " %c %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %ld %ld", &state,
              &user_ticks, &system_ticks);
  return {state == 'R', (user_ticks + system_ticks) * (kSecond / sysconf(_SC_CLK_TCK))};
}

std::vector<pid_t> list_helper_threads(pid_t pid) {
  std::vector<pid_t> thread_ids;
  for (std::vector<pid_t> pids{pid}; !pids.empty();) {
    std::error_code error;  // Any of them can end meanwhile.
    std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pids.back()), error);
    pids.pop_back();
    for (; thread != std::filesystem::directory_iterator(); thread.increment(error)) {
      thread_ids.push_back(std::stoi(thread->path().filename()));
      std::ifstream children(thread->path() / "children");
      for (pid_t child = 0; children >> child;) pids.push_back(child);
    }
  }
  std::erase(thread_ids, pid);
  return thread_ids;
}

ThreadActivity read_call_activity(pid_t pid) {
  ThreadActivity sum = read_thread_activity(pid);
  if (sum.is_runnable) return sum;
  for (const pid_t thread_id : list_helper_threads(pid)) {
    const ThreadActivity activity = read_thread_activity(thread_id);
    sum = {sum.is_runnable || activity.is_runnable, sum.cpu_time + activity.cpu_time};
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
