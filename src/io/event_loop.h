// A single-threaded epoll loop with timers. It sleeps when it has no work.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "io/file.h"
#include "lomond/types.h"

namespace lomond {

void sleep_for(Duration duration);

class Timer;
using TimerHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// Events that epoll cannot see, because they are in shared memory.
class PolledSource {
 public:
  virtual ~PolledSource() = default;
  // Returns false if an event is ready. Otherwise the next one must make a watched descriptor ready.
  virtual bool prepare_sleep() = 0;
  // Handles the ready events, and returns whether there were any.
  virtual bool poll_events() = 0;
};

class EventLoop {
 public:
  using Callback = std::function<void()>;
  using ReadinessHandler = std::function<void(std::uint32_t epoll_events)>;

  EventLoop();

  // Level-triggered. A handler may watch or unwatch any descriptor, and must tolerate spurious readiness.
  void watch_descriptor(int descriptor, std::uint32_t epoll_events, ReadinessHandler handler);
  void change_events(int descriptor, std::uint32_t epoll_events);
  void unwatch_descriptor(int descriptor);
  // Each run_once polls every source after the descriptors.
  void add_source(PolledSource& source) { sources_.push_back(&source); }
  void remove_source(PolledSource& source) { std::erase(sources_, &source); }

  // Runs `callback` on the loop's thread. This is the only member that other threads may call.
  void post_callback(Callback callback);

  // Runs due timers, waits up to `timeout` for readiness unless a timer ran, and runs handlers and due timers.
  void run_once(Duration timeout = kNever);
  // Runs the timers that are due, which sends queued output, without polling descriptors.
  bool run_due_timers();
  // After run_due_timers: returns when it next has work, or kNever.
  Timestamp get_next_timer_time() const { return timers_.empty() ? kNever : timers_.begin()->first; }
  [[noreturn]] void run_forever();
  // Returns the monotonic time at which the current handlers or timers began to run.
  Timestamp get_time() const { return time_; }
  // Rises with each ready descriptor or source.
  std::uint64_t get_event_count() const { return event_count_; }

 private:
  friend class Timer;
  using TimerQueue = std::multimap<Timestamp, Timer*>;

  bool run_timers();

  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  std::vector<std::shared_ptr<ReadinessHandler>> handlers_;  // Indexed by descriptor.
  std::vector<PolledSource*> sources_;
  TimerQueue timers_;
  // Those without a delay. Each send schedules one, so they need neither the clock nor an allocation.
  boost::intrusive::list<TimerHook, boost::intrusive::constant_time_size<false>> immediate_timers_;
  Timestamp time_ = get_monotonic_time();
  std::uint64_t event_count_ = 0;
  std::mutex posted_mutex_;
  std::vector<Callback> posted_callbacks_;
};

// Destroying a timer cancels it. Its callback may destroy it.
class Timer : private TimerHook {
 public:
  Timer(EventLoop& loop, EventLoop::Callback callback) : loop_(loop), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces any earlier schedule. A delay of 0 fires before the loop next sleeps, which batches work.
  void schedule_once(Duration delay);
  // Fires as soon as the loop has polled its descriptors again, which lets long work take turns with them.
  void schedule_after_poll() { schedule_once(1); }
  void schedule_periodic(Duration period);
  void cancel();
  bool is_scheduled() const { return is_in_queue_ || is_linked(); }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  EventLoop::Callback callback_;
  EventLoop::TimerQueue::iterator position_;
  Duration period_ = 0;
  bool is_in_queue_ = false;
};

}  // namespace lomond
