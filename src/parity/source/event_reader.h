// Reads a session's canonical events, feed included: the outputs of on_start, then each input and its outputs.
#pragma once

#include "parity/source/session_event.h"
#include "parity/source/session_scan.h"
#include "runtime/recorded_session.h"

namespace lomond {

// `input` is the last one that `session` returned. A report's sequence is not set.
SessionEvent make_input_event(const Input& input, RecordedSession& session);

class EventReader {
 public:
  // Requires that `session` has a header. By default it builds its own slices.
  explicit EventReader(const SessionScan& session, const Mark& start = {},
                       std::unique_ptr<SliceSource> slices = nullptr);

  // Returns the next event, valid until the next call, or nullptr at the end. Throws DigestMismatchError if the
  // strategy did not receive the inputs that the stream references, and Error for a damaged journal.
  const SessionEvent* read_event() { return convert_event(session_.read_event()); }
  // Omits the feed inputs for which skip_feed_input returns true, without the cost of a SessionEvent for each.
  const SessionEvent* read_event(const auto& skip_feed_input) {
    for (;;) {
      const RecordedSession::Event event = session_.read_event();
      const auto* input = std::get_if<const Input*>(&event);
      if (input == nullptr || (*input)->source != InputSource::kFeed || !skip_feed_input(**input))
        return convert_event(event);
      event_.time = (*input)->delivery_time;
      FeedRun run = session_.peek_feed_run();
      Input last_input;
      bool is_skipped = true;
      run.consume_events([&](const MarketEvent& feed_event, Timestamp time) {
        last_input.delivery_time = time;
        last_input.event = &feed_event;
        return is_skipped = skip_feed_input(last_input);
      });
      if (run.count > 0) event_.time = run.time;
      session_.take_feed_run(run);
      if (!is_skipped) return convert_event(&last_input);
    }
  }
  // After the last event: returns the input that was next, or nullptr.
  const SessionEvent* read_undelivered_input() {
    const Input* input = session_.read_undelivered_input();
    return input == nullptr ? nullptr : convert_event(input);
  }
  std::uint64_t get_input_count() const { return session_.get_input_count(); }
  std::uint64_t get_verified_count() const { return session_.get_verified_count(); }
  std::uint64_t get_report_count() const { return report_count_; }

 private:
  const SessionEvent* convert_event(RecordedSession::Event event);
  void set_input(const Input& input);
  void set_output(const Output& output);

  std::unique_ptr<RecordSource> source_;
  std::unique_ptr<SliceSource> slices_;
  RecordedSession session_;
  std::uint64_t report_count_;
  SessionEvent event_;
};

}  // namespace lomond
