#include <gtest/gtest.h>
#include <sys/wait.h>

#include <deque>

#include "io/event_loop.h"
#include "io/process.h"
#include "io/scheduler/core_poller.h"
#include "io/scheduler/machine_scheduler.h"

namespace lomond {
namespace {

class TurnDispatchTest : public testing::Test {
 protected:
  ScheduledTask& add_session(int core) {
    ScheduledTask& session = sessions_.emplace_back(table_, Stage::kSession);
    table_.slots[session.get_index()].is_dispatched = true;
    table_.slots[session.get_index()].home_core = core;
    return session;
  }

  ScheduledTask& add_own_session() {
    ScheduledTask& session = add_session(0);
    session.grant_turn(0, next_time_);
    EXPECT_EQ(selector_.take_session(next_time_ += kMillisecond), session.get_index());
    return session;
  }

  Timestamp next_time_ = 0;
  SharedMapping mapping_{create_memory_file(sizeof(TaskTable)).get(), true};
  TaskTable& table_ = *mapping_.get_data<TaskTable>();
  TurnSelector selector_{table_, 0};
  std::deque<ScheduledTask> sessions_;
};

TEST_F(TurnDispatchTest, TakesItsOwnSessionsByUrgencyAndThenByProgress) {
  ScheduledTask& ahead = add_own_session();
  ScheduledTask& second_behind = add_own_session();
  ScheduledTask& first_behind = add_own_session();
  ScheduledTask& urgent = add_own_session();
  ScheduledTask& most_urgent = add_own_session();
  ahead.grant_turn(1, 0);
  first_behind.grant_turn(0.2, 1);
  second_behind.grant_turn(0.2, 2);
  urgent.grant_turn(-0.6, 3);
  most_urgent.grant_turn(-0.9, 4);
  for (const ScheduledTask* expected : {&most_urgent, &urgent, &first_behind, &second_behind, &ahead}) {
    EXPECT_EQ(selector_.take_session(5), expected->get_index());
  }
  EXPECT_EQ(selector_.take_session(5), std::nullopt);
}

TEST_F(TurnDispatchTest, LeavesASessionToItsOwnCoreUntilItsMoveTime) {
  for (const auto& [slack, priority, now] : {std::tuple(-1.0, 0U, kSecond), {1.0, 3U, 2 * kSecond}}) {
    ScheduledTask& session = add_session(1);
    session.grant_turn(slack, now);
    EXPECT_EQ(selector_.take_session(now + get_move_delay(priority) - 1), std::nullopt);
    EXPECT_EQ(selector_.take_session(now + get_move_delay(priority)), session.get_index());
  }
}

TEST_F(TurnDispatchTest, OnlyAnUrgentSessionMovesToACoreThatHasOtherWork) {
  ScheduledTask& own_urgent = add_own_session();
  ScheduledTask& own = add_own_session();
  ScheduledTask& urgent = add_session(1);
  ScheduledTask& other = add_session(1);
  other.grant_turn(0.05, 0);
  urgent.grant_turn(-1, 0);
  own.grant_turn(1, kSecond);
  own_urgent.grant_turn(-0.6, kSecond);
  for (const ScheduledTask* expected : {&own_urgent, &urgent, &own, &other}) {
    EXPECT_EQ(selector_.take_session(kSecond), expected->get_index());
  }
}

TEST_F(TurnDispatchTest, RunsEachTurnOnThePollersCore) {
  const int core = get_thread_cores().back();
  const std::jthread poller = start_core_poller(core, Stage::kSession, table_);
  ScheduledTask& session = add_session(kNoCore);
  const TaskSlot& slot = table_.slots[session.get_index()];
  std::jthread([&] {
    session.set_task_id(gettid());
    while (slot.core == kNoCore) {
      session.grant_turn(0, 0);
      slot.turn_signal.wait_for(kSecond, [&] { return slot.core != kNoCore; });
    }
    EXPECT_EQ(get_thread_cores(), CoreList{core});
  }).join();
}

// These cores need not exist, and then have no foreign load that would keep the scheduler from reserving them.
TEST_F(TurnDispatchTest, LosesNoTurnWhenTheSchedulerStartsToDispatchASession) {
  const std::jthread scheduler = start_scheduler(table_, {1000, 1001, 1002, 1003, 1004});
  ScheduledTask session(table_, Stage::kSession, getpid());
  const TaskSlot& slot = table_.slots[session.get_index()];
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
    session.grant_turn(0, 0);
    turn_count.wait(granted_count++);
  }
  EXPECT_EQ(turn_count, granted_count);
  worker.request_stop();
  session.grant_turn(0, 0);
}

// A second slot of the same worker would count its load twice, and move it to the cores of bulk work.
TEST_F(TurnDispatchTest, FreesTheSlotOfAnEndedRelayWhileItsWorkerRuns) {
  const pid_t worker_id = getpid();
  const pid_t relay_id = fork();
  if (relay_id == 0) {
    const ScheduledTask session(table_, Stage::kSession, worker_id);
    _exit(0);
  }
  ASSERT_EQ(waitpid(relay_id, nullptr, 0), relay_id);
  const TaskSlot& orphaned_slot = table_.slots[0];
  ASSERT_EQ(orphaned_slot.task_id, worker_id);
  const ScheduledTask session(table_, Stage::kSession, worker_id);
  const std::jthread scheduler = start_scheduler(table_, {1000, 1001, 1002, 1003, 1004});
  for (const Timestamp deadline = get_monotonic_time() + 20 * kSecond;
       orphaned_slot.owner_id != 0 && get_monotonic_time() < deadline;)
    sleep_for(kMillisecond);
  EXPECT_EQ(orphaned_slot.owner_id, 0);
  EXPECT_EQ(orphaned_slot.task_id, 0);
  EXPECT_EQ(session.get_slot().task_id, worker_id);
}

}  // namespace
}  // namespace lomond
