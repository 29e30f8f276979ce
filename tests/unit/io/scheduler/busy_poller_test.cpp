#include "io/scheduler/busy_poller.h"

#include <gtest/gtest.h>

#include <sstream>

#include "io/io_intervals.h"
#include "io/scheduler/cpu_times.h"

namespace lomond {
namespace {

TEST(BusyPollerTest, PollsOnlyOnAReservedCoreAndSoonAfterWork) {
  TaskSlot slot{};
  slot.core = kNoCore;
  BusyPoller poller(&slot);
  poller.finish_pass(1, kSecond);
  EXPECT_FALSE(poller.is_polling());
  slot.core = 0;
  poller.finish_pass(2, kSecond);
  EXPECT_TRUE(poller.is_polling());
  EXPECT_EQ(slot.polling_time, 0);
  while (slot.polling_time == 0) poller.finish_pass(2, kSecond + 1);
  EXPECT_TRUE(poller.is_polling());
  poller.finish_pass(2, kSecond + kBusyPollDuration);
  EXPECT_FALSE(poller.is_polling());
}

TEST(DiskInterruptTest, FindsTheCoreWithMostCompletions) {
  const auto find_core = [](const std::string& counts) {
    return find_disk_interrupt_core(
        std::istringstream("CPU0 CPU1 CPU2\n HI: 9 0 0\n BLOCK: " + counts + "\n RCU: 99 0 0\n"));
  };
  EXPECT_EQ(find_core("3 70 0"), 1);
  EXPECT_EQ(find_core("0 0 0"), -1);
  EXPECT_EQ(find_disk_interrupt_core(std::istringstream()), -1);
}

}  // namespace
}  // namespace lomond
