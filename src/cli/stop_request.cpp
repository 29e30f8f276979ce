#include "cli/stop_request.h"

#include <csignal>
#include <future>

#include "base/error.h"
#include "io/process.h"

namespace lomond {

void defer_stop_requests(Timestamp deadline) {
  block_signals({SIGINT, SIGTERM});
  if (deadline == kNever) return;
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGTERM;
  timer_t timer{};
  check_system_call(timer_create(CLOCK_MONOTONIC, &event, &timer), "timer_create");
  const itimerspec setting{.it_value = {deadline / kSecond, deadline % kSecond}};
  check_system_call(timer_settime(timer, TIMER_ABSTIME, &setting, nullptr), "timer_settime");
}

bool run_until_stop_request(const std::function<void()>& task, Duration timeout) {
  const auto loop = std::make_shared<EventLoop>();
  bool is_stopped = false;
  const FileDescriptor signals = watch_signals(*loop, {SIGINT, SIGTERM}, [&] { is_stopped = true; });
  Timer timer(*loop, [&] { is_stopped = true; });
  if (timeout != kNever) timer.schedule_once(timeout);
  std::packaged_task<void()> packaged_task(task);
  std::future<void> result = packaged_task.get_future();
  bool is_done = false;
  std::thread thread([loop, &is_done, run_task = std::move(packaged_task)]() mutable {
    run_task();
    loop->post_callback([&is_done] { is_done = true; });
  });
  while (!is_done && !is_stopped) loop->run_once();
  if (!is_done) {
    thread.detach();
    return false;
  }
  thread.join();
  result.get();
  return true;
}

void exit_immediately(int status) {
  std::fflush(nullptr);
  std::_Exit(status);
}

}  // namespace lomond
