#include "adapters/isolation/hang_detector.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace lomond {
namespace {

class HangDetectorTest : public testing::Test {
 protected:
  static constexpr int kMaxCheckCount = 1000;

  // Returns how many checks find no hang, if the process runs for `cpu_duration` before each.
  int count_passed_checks(Duration cpu_duration, int max_check_count = kMaxCheckCount) {
    for (int check_count = 0; check_count < max_check_count; ++check_count) {
      activity_.cpu_time += cpu_duration;
      if (detector_.check_for_hang(1)) return check_count;
    }
    return max_check_count;
  }

  CallMonitor monitor_;
  ThreadActivity activity_{.cpu_time = 60 * kSecond};
  HangDetector detector_{monitor_, kSecond, [this](pid_t) { return activity_; }};
};

TEST_F(HangDetectorTest, ExcludesTheWaitForACore) {
  monitor_.current_call = 7;
  EXPECT_EQ(count_passed_checks(0), 11);
  EXPECT_TRUE(detector_.take_hang());
  activity_.is_runnable = true;
  EXPECT_EQ(count_passed_checks(HangDetector::kCheckInterval), 11);
  EXPECT_TRUE(detector_.take_hang());
  EXPECT_EQ(count_passed_checks(10 * kMillisecond), 101);
  EXPECT_TRUE(detector_.take_hang());
  EXPECT_EQ(count_passed_checks(0), kMaxCheckCount);
  EXPECT_FALSE(detector_.take_hang());
}

TEST_F(HangDetectorTest, TimesEachCallSeparately) {
  EXPECT_EQ(count_passed_checks(0), kMaxCheckCount);
  for (const CallId call : {0UL, CallMonitor::kNoCall, 0UL, 1UL}) {
    monitor_.current_call = call;
    EXPECT_EQ(count_passed_checks(0, 11), 11);
  }
  // No check falls between these calls.
  for (const CallKind kind : {CallKind::kConstructor, CallKind::kStart, CallKind::kSave, CallKind::kSave}) {
    monitor_.begin_call(make_call_id(kind, 0));
    EXPECT_EQ(count_passed_checks(0, 11), 11);
  }
  EXPECT_EQ(count_passed_checks(0), 0);
}

TEST(ThreadActivityTest, ShowsTheStateAndTheCpuTimeOfTheMainThread) {
  const auto read_cpu_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * kSecond + time.tv_nsec;
  };
  const Duration end_time = read_cpu_time() + 100 * kMillisecond;
  while (read_cpu_time() < end_time) continue;
  const ThreadActivity activity = read_thread_activity(getpid());
  EXPECT_TRUE(activity.is_runnable);
  EXPECT_GE(activity.cpu_time, end_time - 20 * kMillisecond);  // Each of its two terms is rounded down to 10 ms.
  EXPECT_LE(activity.cpu_time, read_cpu_time());
}

}  // namespace
}  // namespace lomond
