// Orders the exchanges that wait for one gateway thread by their deadlines. A session with many steps needs each reply
// before its commit ends, and one with few has time to spare. It does no I/O.
// See journal/decisions/critical-sessions.md.
#pragma once

#include <algorithm>
#include <queue>
#include <utility>
#include <vector>

#include "lomond/types.h"

namespace lomond {

// The longest time for which later turns can overtake a waiting one. Sessions that reach it are served in order of
// arrival, so it must exceed the slack of the busiest ones on a saturated machine.
inline constexpr Duration kMaxTurnSlack = 40 * kMillisecond;

// Derives one session's deadlines from the mean interval between its exchanges.
class ExchangePace {
 public:
  // Counts an exchange that begins at `now`, and returns its deadline.
  Timestamp add_exchange(Timestamp now) {
    const Duration interval = std::min(now - std::exchange(last_time_, now), kMaxInterval);
    sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
    mean_interval_ += (interval - mean_interval_) / sample_count_;
    return now + std::min(kSlackFactor * mean_interval_, kMaxTurnSlack);
  }

 private:
  // A session with few steps makes them in a row when the window advances, so the mean must span about a slice.
  static constexpr std::int64_t kMaxSampleCount = 256;
  static constexpr Duration kMaxInterval = 100 * kMillisecond;
  // A session with twice the steps of another then overtakes a backlog of several commits.
  static constexpr std::int64_t kSlackFactor = 4;

  Timestamp last_time_ = 0;
  Duration mean_interval_ = 0;
  std::int64_t sample_count_ = 0;
};

class TurnQueue {
 public:
  void add_turn(std::uint64_t session_id, Timestamp deadline) { turns_.emplace(deadline, session_id); }
  bool is_empty() const { return turns_.empty(); }

  // Removes the turn with the earliest deadline, and returns its session's ID. The queue must not be empty.
  std::uint64_t take_turn() {
    const std::uint64_t session_id = turns_.top().second;
    turns_.pop();
    return session_id;
  }

 private:
  using Turn = std::pair<Timestamp, std::uint64_t>;

  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
};

}  // namespace lomond
