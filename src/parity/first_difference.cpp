#include "parity/first_difference.h"

#include "parity/event_reader.h"

namespace lomond {
namespace {

constexpr std::size_t kPrecedingEventCount = 8;

// Returns the mark before the last equal one, so that events precede any difference.
Mark select_start_mark(const SessionScan& session, const SessionScan& other) {
  const auto equal_count = std::ranges::mismatch(session.marks, other.marks).in1 - session.marks.begin();
  return equal_count < 2 ? Mark() : session.marks[equal_count - 2].mark;
}

class SessionAligner {
 public:
  explicit SessionAligner(const SessionPair& sessions) : sessions_(sessions) {}

  Alignment align_sessions() {
    try {
      for (side_ = 0; side_ < 2; ++side_) {
        readers_[side_].emplace(*sessions_[side_], select_start_mark(*sessions_[side_], *sessions_[1 - side_]));
      }
      find_difference();
      for (side_ = 0; side_ < 2; ++side_) verify_delivery(*readers_[side_]);
    } catch (const DigestMismatchError& error) {
      set_misdelivery(error.first_event_index, readers_[side_]->get_input_count());
    } catch (const Error& error) {
      alignment_.read_error = fmt::format("{} cannot be read: {}.", sessions_[side_]->label, error.what());
    }
    return std::move(alignment_);
  }

 private:
  void find_difference() {
    for (Sides<const SessionEvent*> events;;) {
      for (side_ = 0; side_ < 2; ++side_) events[side_] = readers_[side_]->read_event();
      if (events[0] == nullptr || events[1] == nullptr || *events[0] != *events[1]) return end_agreement(events);
      alignment_.agreed_event_count = *events[0]->event_index;
      recent_events_[event_count_++ % kPrecedingEventCount] = *events[0];
    }
  }

  void end_agreement(const Sides<const SessionEvent*>& events) {
    Difference difference{.event_index = readers_[0]->get_input_count(), .time = kNever, .labels = get_labels()};
    bool is_proven = events[0] != nullptr || events[1] != nullptr;
    for (const std::size_t side : {0, 1}) {
      if (events[side] == nullptr) continue;
      difference.events[side] = *events[side];
      difference.event_index = std::min(difference.event_index, *events[side]->event_index);
      difference.time = std::min(difference.time, events[side]->time);
      if (events[1 - side] == nullptr) is_proven = is_absence_proven(*events[side], side);
    }
    alignment_.agreed_event_count = difference.event_index;
    const bool is_report = events[0] != nullptr && events[0]->get_report() != nullptr;
    alignment_.report_count = readers_[0]->get_report_count() - (is_report ? 1 : 0);
    if (!is_proven) return;
    for (auto index = event_count_ - std::min(event_count_, kPrecedingEventCount); index < event_count_; ++index) {
      difference.preceding_events.push_back(recent_events_[index % kPrecedingEventCount]);
    }
    alignment_.difference = std::move(difference);
  }

  // Returns whether the other session, whose events have ended, would lack `event` even if it had not been stopped.
  bool is_absence_proven(const SessionEvent& event, std::size_t side) const {
    const SessionScan& longer = *sessions_[side];
    const SessionScan& shorter = *sessions_[1 - side];
    if (shorter.is_finished()) return true;
    const Output* output = event.get_output();
    const bool may_be_from_on_stop = longer.is_finished() && longer.input_count == shorter.input_count;
    if (output == nullptr || may_be_from_on_stop) return false;
    // A report can halt a session only after on_start has returned.
    return output->input_count > 0 || (shorter.get_halt() != nullptr && shorter.get_halt()->cause == HaltCause::kVenue);
  }

  // The events that were compared are references. The next digest shows whether they were delivered.
  static void verify_delivery(EventReader& reader) {
    const std::uint64_t compared_count = reader.get_input_count();
    try {
      while (reader.get_verified_count() < compared_count && reader.read_event() != nullptr) {
      }
    } catch (const DigestMismatchError& error) {
      if (error.first_event_index < compared_count) throw;
    }
  }

  void set_misdelivery(std::uint64_t first_index, std::uint64_t last_index) {
    const std::uint64_t mark_count = first_index / kMarkInterval;
    const Timestamp time = mark_count == 0 ? 0 : sessions_[side_]->marks.at(mark_count - 1).mark.position.time;
    alignment_ = {first_index, Difference{first_index, last_index, time, get_labels()}, side_};
  }

  Sides<std::string> get_labels() const { return {sessions_[0]->label, sessions_[1]->label}; }

  const SessionPair& sessions_;
  Sides<std::optional<EventReader>> readers_;
  std::size_t side_ = 0;  // The side that is being read, to which an exception belongs.
  std::array<SessionEvent, kPrecedingEventCount> recent_events_;
  std::size_t event_count_ = 0;
  Alignment alignment_;
};

}  // namespace

Alignment align_sessions(const SessionPair& sessions) {
  if (are_identical(*sessions[0], *sessions[1])) return {sessions[0]->input_count};
  if (!sessions[0]->header || !sessions[1]->header) return {};
  return SessionAligner(sessions).align_sessions();
}

}  // namespace lomond
