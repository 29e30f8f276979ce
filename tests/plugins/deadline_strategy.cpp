// Waits with a deadline on the system clock, by the method that its parameter names, and records whether that worked.
#include <linux/futex.h>
#include <lomond/strategy.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <threads.h>
#include <unistd.h>

#include <future>
#include <thread>

namespace {

using std::chrono::milliseconds;
using std::chrono::system_clock;

timespec make_deadline(milliseconds delay) {
  const std::int64_t nanoseconds = std::chrono::nanoseconds((system_clock::now() + delay).time_since_epoch()).count();
  return {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
}

// Whether `wait` lasts about as long as its deadline is away.
bool has_expected_duration(const auto& wait) {
  const auto start_time = std::chrono::steady_clock::now();
  wait(make_deadline(milliseconds(200)));
  return std::chrono::steady_clock::now() - start_time >= milliseconds(190);
}

bool wait_for_future() {
  auto result = std::async(std::launch::async, [] { std::this_thread::sleep_for(milliseconds(200)); });
  return result.wait_until(system_clock::now() + std::chrono::minutes(10)) == std::future_status::ready;
}

void wait_for_condition(const timespec& deadline) {
  mtx_t mutex;
  cnd_t condition;
  mtx_init(&mutex, mtx_plain);
  cnd_init(&condition);
  mtx_lock(&mutex);
  while (cnd_timedwait(&condition, &mutex, &deadline) == thrd_success) {
  }
}

void wait_for_timerfd(const timespec& deadline) {
  pollfd timer{timerfd_create(CLOCK_REALTIME, 0), POLLIN, 0};
  const itimerspec setting{{}, deadline};
  timerfd_settime(timer.fd, TFD_TIMER_ABSTIME, &setting, nullptr);
  poll(&timer, 1, -1);
}

void wait_for_futex(const timespec& deadline) {
  int word = 0;
  syscall(SYS_futex, &word, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 0, &deadline, nullptr, FUTEX_BITSET_MATCH_ANY);
}

class DeadlineStrategy : public lomond::Strategy {
 public:
  explicit DeadlineStrategy(const lomond::Parameters& parameters) : method_(parameters.get_string("method", "")) {}

  void on_stop(lomond::StrategyContext& context) override {
    const auto wait = method_ == "condition" ? wait_for_condition
                      : method_ == "timerfd" ? wait_for_timerfd
                                             : wait_for_futex;
    context.record_signal("has_waited", method_ == "future" ? wait_for_future() : has_expected_duration(wait));
  }

 private:
  std::string method_;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(DeadlineStrategy)
