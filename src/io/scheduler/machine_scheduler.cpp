#include "io/scheduler/machine_scheduler.h"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <map>
#include <set>

#include "base/parallel.h"
#include "io/event_loop.h"
#include "io/io_intervals.h"
#include "io/scheduler/core_policy.h"
#include "io/scheduler/core_poller.h"
#include "io/scheduler/cpu_times.h"

#include "base/experiment.h"
namespace lomond {
namespace {

bool is_service(Stage stage) { return std::ranges::count(kServiceStages, stage) > 0; }

class MachineScheduler {
 public:
  MachineScheduler(TaskTable& table, const CoreList& cores)
      : cores_(cores), table_(table), policy_(cores), bulk_cores_(policy_.get_cores(Stage::kBulk)) {}

  void update_schedule() {
    policy_.update_loads(measure_loads());
    table_.has_spare_session_cores = policy_.has_spare_cores(Stage::kSession);
    if (static int count = 0; ++count % 20 == 0 && get_trace()) { std::string text; for (int stage = 0; stage < 4; ++stage) text += fmt::format(" {:.1f}/{}", policy_.get_mean_load(Stage(stage)), policy_.get_cores(Stage(stage)).size()); fmt::print(stderr, "XCORES{}\n", text); }
    update_pollers();
    publish_session_cores();
    for (const Stage stage : kServiceStages) pin_services(stage);
    confine_bulk_tasks();
  }

 private:
  struct Task {
    TaskSlot* slot = nullptr;
    pid_t id = 0;
    Stage stage = Stage::kBulk;  // A session that takes no short turns counts as bulk work.
    Duration cpu_time = 0;
    Duration work_time = 0;  // Without polling.
    double polling_load = 0;
    std::uint32_t turn_count = 0;
    double mean_load = 0;
    double mean_turn_rate = 0;
    bool is_confined = false;  // To bulk_cores_.
  };

  MachineLoads measure_loads() {
    const Timestamp start_time = std::exchange(measurement_time_, get_monotonic_time());
    const auto interval = static_cast<double>(measurement_time_ - start_time);
    const CoreTimes start_times = std::exchange(core_times_, read_core_times(cores_));
    const Duration own_start_time = std::exchange(own_cpu_time_, read_process_cpu_time(0).value_or(0));
    const Duration other_time = core_times_.busy - start_times.busy - (own_cpu_time_ - own_start_time);
    MachineLoads loads{.foreign = static_cast<double>(other_time) / interval,
                       .idle = static_cast<double>(core_times_.idle - start_times.idle) / interval};
    while (tasks_.size() < table_.slot_count) tasks_.push_back({&table_.slots[tasks_.size()]});
    free_orphaned_slots();
    for (Task& task : tasks_) {
      const double load = measure_task(task, interval);
      loads.stages[task.stage] += load;
      loads.task_counts[task.stage] += load > 0 ? 1 : 0;
      // A service thread's time is also in that of its node.
      (is_service(task.stage) ? loads.stages[Stage::kBulk] : loads.foreign) -= load + task.polling_load;
    }
    loads.stages[Stage::kBulk] = std::max(loads.stages[Stage::kBulk], 0.0);
    return loads;
  }

  // The workers of other hosts outlive a relay, and get new slots from its successor.
  void free_orphaned_slots() {
    std::map<pid_t, bool> is_running_by_id;
    for (const Task& task : tasks_) {
      const pid_t owner_id = task.slot->owner_id;
      if (owner_id == 0) continue;
      const auto [entry, is_new] = is_running_by_id.try_emplace(owner_id);
      if (is_new) entry->second = read_process_cpu_time(owner_id).has_value();
      if (entry->second) continue;
      task.slot->task_id = 0;
      set_dispatched(*task.slot, false);
      task.slot->owner_id = 0;
    }
  }

  // Returns the task's load during the last `interval`.
  static double measure_task(Task& task, double interval) {
    TaskSlot& slot = *task.slot;
    const std::uint32_t turn_count = slot.turn_signal.get_change_count();
    const pid_t id = slot.task_id;
    const bool is_new = id != task.id;
    if (is_new) task = {.slot = &slot, .id = id, .turn_count = turn_count};
    task.stage = slot.stage;
    std::optional<Duration> cpu_time;
    if (task.id != 0) cpu_time = (is_service(task.stage) ? read_thread_cpu_time : read_process_cpu_time)(task.id);
    if (!cpu_time) {
      task = {&slot};
      set_dispatched(slot, false);
      return 0;
    }
    const Duration work_time = std::max(*cpu_time - slot.polling_time, task.work_time);
    // A process can be much older than its slot. A younger one loses at most one interval here.
    if (is_new && static_cast<double>(*cpu_time) > interval) {
      task.cpu_time = *cpu_time;
      task.work_time = work_time;
    }
    task.polling_load = static_cast<double>(*cpu_time - std::exchange(task.cpu_time, *cpu_time)) / interval;
    const double load = static_cast<double>(work_time - std::exchange(task.work_time, work_time)) / interval;
    task.polling_load -= load;
    task.mean_load = update_mean(task.mean_load, load);
    task.mean_turn_rate =
        update_mean(task.mean_turn_rate, (turn_count - std::exchange(task.turn_count, turn_count)) / interval);
    if (task.stage == Stage::kSession && task.mean_load >= task.mean_turn_rate * kMaxMeanTurnDuration) {
      task.stage = Stage::kBulk;
    }
    return load;
  }

  static void set_dispatched(TaskSlot& slot, bool is_dispatched) {
    if (slot.is_dispatched == is_dispatched) return;
    slot.is_dispatched = is_dispatched;
    if (!is_dispatched) Futex::wake_waiters(&slot.turn_signal);
  }

  void update_pollers() {
    stopping_pollers_ = std::exchange(pollers_, {});
    for (const Stage stage : kStepStages) {
      if (stage == Stage::kVenue && XVAL("VPOLL", 1) == 0) continue;
      for (const int core : policy_.get_cores(stage)) {
        if (pollers_.insert(stopping_pollers_.extract({core, stage})).inserted) continue;
        pollers_[{core, stage}] = start_core_poller(core, stage, table_);
      }
    }
    for (auto& [key, poller] : stopping_pollers_) poller.request_stop();
  }

  void publish_session_cores() {
    std::array<std::uint64_t, kMaxCoreCount / 64> words{};
    for (const int core : policy_.get_cores(Stage::kSession)) words.at(core / 64) |= std::uint64_t{1} << core % 64;
    std::ranges::copy(words, table_.session_cores.begin());
  }

  void pin_services(Stage stage) {
    if (policy_.get_cores(stage).empty()) return;
    std::vector<ThreadLoad> threads;
    for (const Task& task : tasks_) {
      if (task.stage == stage) threads.push_back({task.slot->core, task.mean_load});
    }
    balance_threads(threads, policy_.get_cores(stage));
    auto thread = threads.begin();
    for (const Task& task : tasks_) {
      if (task.stage != stage) continue;
      if (const int core = thread++->core; task.slot->core.exchange(core) != core) {
        set_thread_cores({core}, task.id);
        set_thread_class(stage == Stage::kVenue && XVAL("GU", 0) > 0 ? ThreadClass::kUrgent : ThreadClass::kStep, task.id);
      }
    }
  }

  void confine_bulk_tasks() {
    const bool has_changed = bulk_cores_ != policy_.get_cores(Stage::kBulk);
    bulk_cores_ = policy_.get_cores(Stage::kBulk);
    std::set<pid_t> pinned_ids;
    std::set<pid_t> node_ids;
    for (Task& task : tasks_) {
      if (task.id == 0) continue;
      const bool has_own_cores = task.stage != Stage::kBulk && !policy_.get_cores(task.stage).empty();
      set_dispatched(*task.slot, has_own_cores && task.stage == Stage::kSession);
      if (task.id == task.slot->owner_id) node_ids.insert(task.id);
      if (has_own_cores && task.slot->core != kNoCore) {
        pinned_ids.insert(task.id);
      } else if (task.slot->core.exchange(kNoCore) != kNoCore || has_changed || !task.is_confined) {
        set_thread_cores(bulk_cores_, task.id);
        if (is_service(task.stage)) set_thread_class(ThreadClass::kUrgent, task.id);
        task.is_confined = true;
      }
    }
    // A new thread has the cores of the one that started it, so this is repeated while any core is reserved.
    if (!has_changed && pollers_.empty()) return;
    for (const pid_t node_id : node_ids) confine_threads(node_id, pinned_ids);
  }

  void confine_threads(pid_t process_id, const std::set<pid_t>& pinned_ids) const {
    std::error_code error;
    std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id), error);
    for (; entry != end(entry); entry.increment(error)) {
      const pid_t thread_id = std::stoi(entry->path().filename());
      if (!pinned_ids.contains(thread_id)) set_thread_cores(bulk_cores_, thread_id);
    }
  }

  using Pollers = std::map<std::pair<int, Stage>, std::jthread>;

  const CoreList cores_;
  TaskTable& table_;
  CorePolicy policy_;
  CoreList bulk_cores_;
  std::vector<Task> tasks_;  // By TaskIndex.
  Timestamp measurement_time_ = get_monotonic_time();
  CoreTimes core_times_ = read_core_times(cores_);
  Duration own_cpu_time_ = 0;
  Pollers pollers_;
  Pollers stopping_pollers_;  // They are joined in the next pass, since other threads may be holding their cores.
};

}  // namespace

std::jthread start_scheduler(TaskTable& table, CoreList cores) {
  if (cores.size() < kMinScheduledCoreCount) return {};
  return std::jthread([&table, cores = std::move(cores)](const std::stop_token& stop_token) {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    pthread_setname_np(pthread_self(), "lomond-schedule");
    MachineScheduler scheduler(table, cores);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    const std::chrono::nanoseconds interval(kSchedulingInterval);
    while (!condition.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); })) {
      scheduler.update_schedule();
    }
  });
}

CoreList get_reservable_cores(std::uint64_t run_id) {
  CoreList cores = get_thread_cores();
  // Under a lower CPU quota the cores are shared with other jobs, and polling would consume the quota.
  if (get_core_count() < cores.size()) return {};
  std::ranges::rotate(cores, cores.begin() + static_cast<std::ptrdiff_t>(run_id % cores.size()));
  // The commit stage takes the first core. Each flush interrupts this one twice, and must not find it halted.
  const auto disk_core = std::ranges::find(cores, find_disk_interrupt_core(std::ifstream("/proc/softirqs")));
  if (disk_core != cores.end()) std::iter_swap(cores.begin(), disk_core);
  return cores;
}

}  // namespace lomond
