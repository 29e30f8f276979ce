// Reads the events of all sessions of one path in step, on several threads.
#pragma once

#include "base/counters.h"
#include "parity/stored_run/run_reader.h"
#include "portfolio/firm_event_reader.h"
#include "portfolio/journal_follower.h"

namespace lomond {

// With a follower, it reads each session again whose rebuild version changes. It throws Error unless that gives the
// events that were already taken.
class SessionMerger {
 public:
  // `follower` is null for a stored run. Otherwise the stores of `run` are the follower's.
  SessionMerger(const RunReader& run, const std::string& path, std::size_t thread_count, JournalFollower* follower);

  // They are valid for the merger's lifetime.
  std::vector<const StrategyConfig*> list_strategies() const;
  // Returns a time up to end_time before which all events are buffered. Each call advances it or finds an event.
  Timestamp fill_buffers(const SharedSymbols& symbols, Timestamp end_time);

  // end_time is a result of fill_buffers.
  void take_events(Timestamp end_time, const auto& consume_event) {
    for (Session& session : sessions_) {
      session.reader->take_events(end_time, [&](const FirmEvent& event) {
        if (follower_ != nullptr) session.event_digest = event.compute_hash(session.event_digest);
        ++merged_count_;
        consume_event(event);
      });
    }
    taken_end_time_ = std::max(taken_end_time_, end_time);
  }

  // Requires that all events were taken. With a follower, it waits for the end of the run.
  std::vector<std::optional<Money>> read_profits(const SharedSymbols& symbols);

 private:
  struct Session {
    std::string stream;
    std::uint32_t rebuild_version = 0;  // Of `reader`.
    std::unique_ptr<FirmEventReader> reader;
    StrategyConfig strategy;
    std::uint64_t event_digest = 0;  // Of the events before taken_end_time_.
  };

  // Each lane has a thread, a store and every n-th session.
  void visit_sessions(const std::function<void(std::size_t index)>& visit_session);
  void open_reader(std::size_t index);
  bool is_rebuilt(const Session& session) const;
  void fill_buffer(std::size_t index, const SharedSymbols& symbols, Timestamp end_time);
  void reread_taken_events(std::size_t index, const SharedSymbols& symbols);

  JournalFollower* follower_;
  std::vector<std::shared_ptr<JournalStore>> stores_;
  std::vector<Session> sessions_;
  std::size_t buffer_size_ = 0;  // In events, for each session.
  Timestamp taken_end_time_ = 0;
  Counter& merged_count_ = get_counter("portfolio_events_merged");
};

}  // namespace lomond
