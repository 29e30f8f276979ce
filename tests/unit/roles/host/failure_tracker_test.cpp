#include "roles/host/failure_tracker.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace lomond {
namespace {

using enum ProcessExit::Kind;

class FailureTrackerTest : public testing::Test {
 protected:
  static constexpr int kMaxExitCount = 2 * FailureTracker::kMaxKillCount;

  bool is_halting() const { return monitor_.fatal_call != CallMonitor::kNoCall; }

  int count_exits_until_halt(ProcessExit::Kind kind, CallId call) {
    int exit_count = 0;
    for (; !is_halting() && exit_count < kMaxExitCount; ++exit_count) tracker_.record_exit({kind, call, "reason"});
    return exit_count;
  }

  int count_exits_until_suspension(const ProcessExit& process_exit) {
    int exit_count = 0;
    for (; !tracker_.get_suspension() && exit_count < kMaxExitCount; ++exit_count) tracker_.record_exit(process_exit);
    EXPECT_FALSE(is_halting());
    return exit_count;
  }

  CallMonitor monitor_;
  FailureTracker tracker_{"live/quoter", monitor_};
};

TEST_F(FailureTrackerTest, SuspendsAfterKillsInOneCall) {
  EXPECT_EQ(count_exits_until_suspension({kOutsideKill, make_call_id(CallKind::kStart, 0)}),
            FailureTracker::kMaxKillCount);
}

TEST_F(FailureTrackerTest, SuspendsAfterKillsOutsideCalls) {
  EXPECT_EQ(count_exits_until_suspension({.kind = kOutsideKill, .last_call = 7}), FailureTracker::kMaxKillCount);
}

TEST_F(FailureTrackerTest, SuspendsAfterInternalErrors) {
  EXPECT_EQ(count_exits_until_suspension({kInternalError, 7}), FailureTracker::kMaxFailureCount);
}

TEST_F(FailureTrackerTest, DoesNotCountInjectedKills) {
  EXPECT_EQ(count_exits_until_suspension({.kind = kOutsideKill, .is_injected = true}), kMaxExitCount);
}

TEST_F(FailureTrackerTest, SuspendsAStrategyThatIsKilledNearTheSameEvent) {
  for (int count = 0; !tracker_.get_suspension() && count < kMaxExitCount; ++count)
    tracker_.record_exit({kOutsideKill, static_cast<CallId>(2000 + count * 37 % 101), "reason"});
  EXPECT_TRUE(tracker_.get_suspension());
  EXPECT_FALSE(is_halting());
}

TEST_F(FailureTrackerTest, KeepsRestartingASessionThatAdvancesBetweenKillsOutsideCalls) {
  for (CallId call = 1; call < 100; ++call) tracker_.record_exit({.kind = kOutsideKill, .last_call = call});
  for (SliceIndex index = 1; index < 100; ++index) tracker_.record_exit({kOutsideKill}, index);
  EXPECT_FALSE(tracker_.get_suspension());
}

TEST_F(FailureTrackerTest, KeepsRestartingAStrategyThatAdvancesAtEveryOtherKill) {
  for (CallId call = 1; call < 1000; ++call) {
    tracker_.record_exit({kOutsideKill, call, "reason"});
    tracker_.record_exit({kOutsideKill, make_call_id(CallKind::kStart, 0), "reason"});
  }
  EXPECT_FALSE(is_halting());
  EXPECT_FALSE(tracker_.get_suspension());
}

TEST_F(FailureTrackerTest, FailsTheHostInsteadOfHaltingAfterInfrastructureErrors) {
  for (int count = 1; count < FailureTracker::kMaxFailureCount; ++count)
    tracker_.record_exit({kInfrastructureError, 7, "reason"});
  EXPECT_THROW(tracker_.record_exit({kCallTimeout, make_call_id(CallKind::kDestructor, 7), "reason"}), Error);
  EXPECT_FALSE(is_halting());
}

TEST_F(FailureTrackerTest, DoesNotCountAKillAsTheFirstCrash) {
  tracker_.record_exit({kOutsideKill, 7, "reason"});
  EXPECT_EQ(count_exits_until_halt(kOwnExit, 7), 2);
  EXPECT_EQ(monitor_.fatal_call, 7U);
  EXPECT_EQ(monitor_.fatal_cause, HaltCause::kStrategyFailure);
}

TEST_F(FailureTrackerTest, AttributesFailuresOutsideCallsToTheWorker) {
  EXPECT_EQ(count_exits_until_halt(kOwnExit, CallMonitor::kNoCall), FailureTracker::kMaxFailureCount);
  EXPECT_EQ(monitor_.fatal_cause, HaltCause::kWorkerFailure);
  EXPECT_THROW(tracker_.record_exit({kOwnExit, CallMonitor::kNoCall, "reason"}), Error);
}

TEST_F(FailureTrackerTest, RunsNoStrategyCodeAfterTheFatalCallWasNotReached) {
  EXPECT_EQ(count_exits_until_halt(kMemoryLimit, 900), 1);
  tracker_.record_exit({kOwnExit, 812, "reason"});
  EXPECT_EQ(monitor_.fatal_call, CallMonitor::kFirstCall);
  EXPECT_STREQ(monitor_.fatal_reason.data(), "reason, in the callback for event 812");
}

}  // namespace
}  // namespace lomond
