#include <gtest/gtest.h>

#include <deque>

#include "io/process.h"
#include "io/scheduler/core_poller.h"
#include "io/scheduler/machine_scheduler.h"

namespace lomond {
namespace {

class TurnDispatchTest : public testing::Test {
 protected:
  ScheduledTask& add_session(int core) {
    ScheduledTask& session = sessions_.emplace_back(dispatch_.table, Stage::kSession);
    dispatch_.table.slots[session.get_index()].is_dispatched = true;
    dispatch_.table.slots[session.get_index()].core = core;
    return session;
  }

  SharedMapping mapping_{create_memory_file(sizeof(TaskTable)).get(), true};
  DispatchState dispatch_{*mapping_.get_data<TaskTable>(), std::vector<DispatchState::Core>(CPU_SETSIZE)};
  std::deque<ScheduledTask> sessions_;
};

TEST_F(TurnDispatchTest, TakesCriticalSessionsFirstAndThenItsOwn) {
  TurnSelector selector(dispatch_, 0);
  ScheduledTask& own_late = add_session(0);
  ScheduledTask& own_early = add_session(0);
  ScheduledTask& other = add_session(1);
  ScheduledTask& critical = add_session(1);
  for (ScheduledTask* session : {&own_late, &own_early}) {
    session->grant_turn(0);
    EXPECT_EQ(selector.take_session(), session->get_index());
  }
  own_late.grant_turn(1);
  own_early.grant_turn(0.2);
  other.grant_turn(0.03);
  critical.grant_turn(0);
  for (const ScheduledTask* expected : {&critical, &own_early, &own_late, &other}) {
    EXPECT_EQ(selector.take_session(), expected->get_index());
  }
  EXPECT_EQ(selector.take_session(), std::nullopt);
}

TEST_F(TurnDispatchTest, LeavesASessionToItsOwnCoreWhileThatPolls) {
  TurnSelector selector(dispatch_, 0);
  add_session(1).grant_turn(0);
  dispatch_.cores[1].is_polling = true;
  EXPECT_EQ(selector.take_session(), std::nullopt);
  dispatch_.cores[1].is_polling = false;
  EXPECT_EQ(selector.take_session(), 0);
}

TEST_F(TurnDispatchTest, RunsEachTurnOnThePollersCore) {
  const int core = get_thread_cores().back();
  const std::jthread poller = start_core_poller(core, Stage::kSession, dispatch_);
  ScheduledTask& session = add_session(kNoCore);
  const TaskSlot& slot = dispatch_.table.slots[session.get_index()];
  std::jthread([&] {
    session.set_task_id(gettid());
    while (slot.core == kNoCore) {
      session.grant_turn(0);
      slot.turn_signal.wait_for(kSecond, [&] { return slot.core != kNoCore; });
    }
    EXPECT_EQ(get_thread_cores(), CoreList{core});
  }).join();
}

// These cores need not exist, and then have no foreign load that would keep the scheduler from reserving them.
TEST_F(TurnDispatchTest, LosesNoTurnWhenTheSchedulerStartsToDispatchASession) {
  const std::jthread scheduler = start_scheduler(dispatch_.table, {1000, 1001, 1002, 1003, 1004});
  ScheduledTask session(dispatch_.table, Stage::kSession, getpid());
  const TaskSlot& slot = dispatch_.table.slots[session.get_index()];
  std::atomic<std::uint32_t> turn_count = 0;
  std::jthread worker([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      slot.turn_signal.wait_until([&] { return slot.turn_signal.get_change_count() > turn_count; });
      ++turn_count;
      turn_count.notify_one();
    }
  });
  std::uint32_t granted_count = 0;
  for (int dispatched_count = 0; dispatched_count < 100; dispatched_count += slot.is_dispatched ? 1 : 0) {
    session.grant_turn(0);
    turn_count.wait(granted_count++);
  }
  EXPECT_EQ(turn_count, granted_count);
  worker.request_stop();
  session.grant_turn(0);
}

}  // namespace
}  // namespace lomond
