#include "io/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/error.h"
#include "io/scheduling.h"

namespace lomond {

void sleep_for(Duration duration) { std::this_thread::sleep_for(std::chrono::nanoseconds(duration)); }

EventLoop::EventLoop()
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wakeup_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  watch_descriptor(wakeup_.get(), EPOLLIN, [this](std::uint32_t) {
    eventfd_t count = 0;
    eventfd_read(wakeup_.get(), &count);
    std::unique_lock lock(posted_mutex_);
    const auto callbacks = std::exchange(posted_callbacks_, {});
    lock.unlock();
    for (const auto& callback : callbacks) callback();
  });
}

void EventLoop::watch_descriptor(int descriptor, std::uint32_t epoll_events, ReadinessHandler handler) {
  epoll_event event{epoll_events, {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  handlers_.resize(std::max<std::size_t>(handlers_.size(), descriptor + 1));
  handlers_[descriptor] = std::make_shared<ReadinessHandler>(std::move(handler));
}

void EventLoop::change_events(int descriptor, std::uint32_t epoll_events) {
  epoll_event event{epoll_events, {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event), "epoll_ctl");
}

void EventLoop::unwatch_descriptor(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  handlers_[descriptor].reset();
}

void EventLoop::post_callback(Callback callback) {
  const std::scoped_lock lock(posted_mutex_);
  posted_callbacks_.push_back(std::move(callback));
  if (posted_callbacks_.size() == 1) eventfd_write(wakeup_.get(), 1);
}

bool EventLoop::run_due_timers() {
  time_ = get_monotonic_time();
  return run_timers();
}

bool EventLoop::run_timers() {
  bool has_run = false;
  while (!immediate_timers_.empty() || (!timers_.empty() && timers_.begin()->first <= time_)) {
    Timer& timer =
        immediate_timers_.empty() ? *timers_.begin()->second : static_cast<Timer&>(immediate_timers_.front());
    if (timer.period_ > 0) {
      timer.schedule_periodic(timer.period_);
    } else {
      timer.cancel();
    }
    const Callback callback = timer.callback_;  // The callback may destroy the timer.
    callback();
    has_run = true;
  }
  return has_run;
}

void EventLoop::run_once(Duration timeout) {
  if (run_due_timers()) timeout = 0;
  if (!timers_.empty()) timeout = std::min(timeout, timers_.begin()->first - time_);
  timeout = std::clamp<Duration>(timeout, 0, 3600 * kSecond);
  if (timeout > 0 && !std::ranges::all_of(sources_, &PolledSource::prepare_sleep)) timeout = 0;
  std::array<epoll_event, 256> events;
  const timespec wait_time{timeout / kSecond, timeout % kSecond};
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &wait_time, nullptr);
  if (event_count < 0 && errno != EINTR) throw_system_error("epoll_pwait2");
  time_ = get_monotonic_time();
  for (int index = 0; index < event_count; ++index) {
    ++event_count_;
    if (const auto handler = handlers_[events[index].data.fd]) (*handler)(events[index].events);
  }
  // A handler may add or remove sources. One that is skipped as a result keeps the next pass from sleeping.
  for (std::size_t index = 0; index < sources_.size();) event_count_ += sources_[index++]->poll_events() ? 1 : 0;
  run_timers();
}

void EventLoop::run_forever() {
  for (;;) run_once();
}

void Timer::schedule_once(Duration delay) {
  cancel();
  if (delay <= 0) return loop_.immediate_timers_.push_back(*this);
  position_ = loop_.timers_.emplace(get_monotonic_time() + delay, this);
  is_in_queue_ = true;
}

void Timer::schedule_periodic(Duration period) {
  schedule_once(period);
  period_ = period;
}

void Timer::cancel() {
  unlink();
  if (std::exchange(is_in_queue_, false)) loop_.timers_.erase(position_);
  period_ = 0;
}

}  // namespace lomond
