// Finds the first event at which two sessions differ.
#pragma once

#include "parity/source/session_event.h"
#include "parity/source/session_scan.h"

namespace lomond {

struct Difference {
  std::uint64_t event_index = 0;
  // Set if only a digest shows the difference. It is then at an event from event_index to this one.
  std::optional<std::uint64_t> last_event_index;
  Timestamp time = 0;
  Sides<std::string> labels;
  Sides<std::optional<SessionEvent>> events;   // Empty for a session that has no such event.
  std::vector<SessionEvent> preceding_events;  // Equal in both sessions.
  std::optional<std::size_t> failed_side;      // The one that threw or crashed at this input, which both sides have.
};

struct Alignment {
  std::uint64_t agreed_event_count = 0;  // The sessions have these inputs and their outputs in common.
  std::optional<Difference> difference;
  // The session whose strategy did not receive the inputs that its stream references.
  std::optional<std::size_t> misdelivered_side;
  // The number of reports among the equal inputs, if the search reached a difference or the end of a session.
  std::optional<std::uint64_t> report_count;
  std::string read_error;           // Why the search ended early.
  bool has_other_ordinals = false;  // Some of the common feed events differ in those alone.
};

// An ordinal counts all messages with the same timestamp, so it depends on the tape's other symbols too.
bool are_equal_except_ordinals(MarketEvent left, MarketEvent right);

// The end of a halted, unsealed or damaged session is not a difference. Reads the feed only near the last equal mark.
Alignment align_sessions(const SessionPair& sessions);

// A session as one side of a difference. The other side need not be a stored session.
struct ComparedSession {
  const SessionScan& session;
  std::size_t side = 0;
  Sides<std::string> labels;
};

// Returns a mark that precedes, by enough events for context, the point at which `counter` reaches `count`.
Mark find_mark_before(const SessionScan& session, std::uint64_t QueuePosition::* counter, std::uint64_t count);
// Returns the mark of the last multiple of kMarkInterval up to input_count.
Mark get_mark_at(const SessionScan& session, std::uint64_t input_count);
// Returns a difference at the first event after `start` that satisfies is_target, or after the last event. The other
// side's event is empty. Throws like EventReader, also if the next digest shows that those events were not delivered.
Difference locate_event(const ComparedSession& compared, const Mark& start,
                        const std::function<bool(const SessionEvent&)>& is_target);
Difference locate_input(const ComparedSession& compared, std::uint64_t event_index);
// Returns nullopt if the report was never delivered, or if the feed before it is unreadable.
std::optional<std::uint64_t> find_report_event_index(const SessionScan& session, std::uint64_t report_sequence);
// Returns the index of the first input that was delivered at `time` or later. Throws like EventReader.
std::optional<std::uint64_t> find_event_index_at(const SessionScan& session, Timestamp time);
// Returns the input at which the session halted, if there is one, as the left event. Throws like EventReader.
Difference locate_halt(const SessionScan& session);
// Returns the input on which the strategy failed, which is not among the events of an EventReader. Throws like that.
std::optional<SessionEvent> find_failed_input(const SessionScan& session);
// Returns a difference that only a digest shows.
Difference locate_range(const ComparedSession& compared, std::uint64_t first_index, std::uint64_t last_index);

}  // namespace lomond
