#include "adapters/session/arrival_pacer.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

class ArrivalPacerTest : public testing::Test {
 protected:
  // Reads order_count orders at read_time. Returns how many the throttle admits.
  int read_orders(int order_count, Duration stall_duration, Timestamp read_time) {
    int admitted_count = 0;
    for (int index = 0; index < order_count; ++index) {
      pacer_.record_stall(read_time - stall_duration, read_time);
      admitted_count += throttle_.admit_message(limits_, pacer_.assign_arrival_time(read_time, true)) ? 1 : 0;
    }
    return admitted_count;
  }

 private:
  VenueLimits limits_{.throttle_rate = 2000, .throttle_burst = 10};
  ArrivalPacer pacer_{limits_};
  Throttle throttle_;
};

TEST_F(ArrivalPacerTest, AdmitsABacklogThatTakesSeveralReads) {
  EXPECT_EQ(read_orders(20, 20 * kMillisecond, kSecond), 20);
  EXPECT_EQ(read_orders(20, 0, kSecond + kMillisecond), 20);
}

TEST_F(ArrivalPacerTest, ThrottlesABurstAfterTheBacklogHasArrived) {
  EXPECT_EQ(read_orders(40, 20 * kMillisecond, kSecond), 40);
  EXPECT_EQ(read_orders(40, 100 * kMicrosecond, 2 * kSecond), 10);
}

}  // namespace
}  // namespace lomond
