#include "cluster/host/failure_tracker.h"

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

  CallMonitor monitor_;
  FailureTracker tracker_{"live/quoter", monitor_};
};

TEST_F(FailureTrackerTest, NeverAttributesOutsideKillsToTheStrategy) {
  EXPECT_EQ(count_exits_until_halt(kOutsideKill, CallMonitor::kNoCall), kMaxExitCount);
  EXPECT_EQ(count_exits_until_halt(kOutsideKill, make_call_id(CallKind::kStart, 0)), FailureTracker::kMaxKillCount);
  EXPECT_EQ(monitor_.fatal_cause, HaltCause::kWorkerFailure);
}

TEST_F(FailureTrackerTest, HaltsAStrategyThatIsKilledNearTheSameEvent) {
  for (int count = 0; !is_halting() && count < kMaxExitCount; ++count)
    tracker_.record_exit({kOutsideKill, static_cast<CallId>(2000 + count * 37 % 101), "reason"});
  EXPECT_TRUE(is_halting());
  EXPECT_EQ(monitor_.fatal_cause, HaltCause::kWorkerFailure);
}

TEST_F(FailureTrackerTest, KeepsRestartingAStrategyThatAdvancesAtEveryOtherKill) {
  for (CallId call = 1; call < 1000; ++call) {
    tracker_.record_exit({kOutsideKill, call, "reason"});
    tracker_.record_exit({kOutsideKill, make_call_id(CallKind::kStart, 0), "reason"});
  }
  EXPECT_FALSE(is_halting());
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
