#include "journal/flush_scheduler.h"

#include <gtest/gtest.h>

namespace lomond::journal {
namespace {

// Returns a scheduler whose clients 1 and 2 have shared a write from time 0 to end_time.
FlushScheduler make_scheduler_after_write(Timestamp end_time) {
  FlushScheduler scheduler;
  scheduler.add_request(1);
  scheduler.add_request(2);
  EXPECT_EQ(scheduler.update_schedule(0, false, true), 0);
  scheduler.begin_write(0);
  EXPECT_EQ(scheduler.update_schedule(0, true, true), kNever);
  EXPECT_EQ(scheduler.update_schedule(end_time, false, false), kNever);
  return scheduler;
}

TEST(FlushSchedulerTest, WaitsForTheClientsOfTheLastWrite) {
  FlushScheduler scheduler = make_scheduler_after_write(100);
  scheduler.add_request(1);
  EXPECT_EQ(scheduler.update_schedule(150, false, true), 350);
  EXPECT_EQ(scheduler.update_schedule(160, false, true), 350);
  scheduler.add_request(2);
  EXPECT_EQ(scheduler.update_schedule(170, false, true), 170);
}

TEST(FlushSchedulerTest, WaitsForAnAbsentClientOnlyOnce) {
  FlushScheduler scheduler = make_scheduler_after_write(kSecond);
  scheduler.add_request(1);
  const Timestamp due_time = scheduler.update_schedule(kSecond, false, true);
  EXPECT_EQ(due_time, kSecond + FlushScheduler::kMaxClientWait);
  scheduler.begin_write(due_time);
  scheduler.add_request(1);
  EXPECT_EQ(scheduler.update_schedule(2 * kSecond, false, true), 2 * kSecond);
}

TEST(FlushSchedulerTest, FlushesWithoutARequestAfterATimeout) {
  FlushScheduler scheduler = make_scheduler_after_write(100);
  EXPECT_EQ(scheduler.update_schedule(200, false, true), 200 + FlushScheduler::kMaxDeferral);
  EXPECT_EQ(scheduler.update_schedule(300, false, true), 200 + FlushScheduler::kMaxDeferral);
}

}  // namespace
}  // namespace lomond::journal
