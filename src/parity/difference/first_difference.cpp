#include "parity/difference/first_difference.h"

#include "parity/source/event_reader.h"
#include "parity/source/paired_slices.h"

namespace lomond {
namespace {

constexpr std::size_t kPrecedingEventCount = 8;

// Returns the last but one of the first mark_count marks, so that events precede a difference after them.
Mark get_context_mark(const SessionScan& session, std::ptrdiff_t mark_count) {
  return mark_count < 2 ? Mark() : session.marks[mark_count - 2].mark;
}

Mark select_start_mark(const SessionScan& session, const SessionScan& other) {
  const auto equal_count = std::ranges::mismatch(session.marks, other.marks).in1 - session.marks.begin();
  return get_context_mark(session, equal_count);
}

// The events that were compared are references. The next digest shows whether they were delivered.
void verify_delivery(EventReader& reader) {
  const std::uint64_t compared_count = reader.get_input_count();
  try {
    while (reader.get_verified_count() < compared_count && reader.read_event() != nullptr) {
    }
  } catch (const DigestMismatchError& error) {
    if (error.first_event_index < compared_count) throw;
  }
}

class RecentEvents {
 public:
  void add_event(const SessionEvent& event) { events_[count_++ % kPrecedingEventCount] = event; }

  std::vector<SessionEvent> list_events() const {
    std::vector<SessionEvent> events;
    for (std::size_t index = count_ - std::min(count_, kPrecedingEventCount); index < count_; ++index)
      events.push_back(events_[index % kPrecedingEventCount]);
    return events;
  }

 private:
  std::array<SessionEvent, kPrecedingEventCount> events_;
  std::size_t count_ = 0;
};

class SessionAligner {
 public:
  explicit SessionAligner(const SessionPair& sessions) : sessions_(sessions) {}

  Alignment align_sessions() {
    try {
      const Sides<Mark> starts{select_start_mark(*sessions_[0], *sessions_[1]),
                               select_start_mark(*sessions_[1], *sessions_[0])};
      Sides<std::unique_ptr<SliceSource>> slices = open_shared_slices(starts[0]);
      for (side_ = 0; side_ < 2; ++side_)
        readers_[side_].emplace(*sessions_[side_], starts[side_], std::move(slices[side_]));
      find_difference();
      for (side_ = 0; side_ < 2; ++side_) verify_delivery(*readers_[side_]);
    } catch (const DigestMismatchError& error) {
      alignment_ = {
          error.first_event_index,
          locate_range({*sessions_[side_], side_, get_labels()}, error.first_event_index, error.last_event_index),
          side_};
    } catch (const Error& error) {
      alignment_.read_error = fmt::format("{} cannot be read: {}.", sessions_[side_]->label, error.what());
    }
    return std::move(alignment_);
  }

 private:
  // Returns null pointers unless both readers start at the first slice of one feed.
  Sides<std::unique_ptr<SliceSource>> open_shared_slices(const Mark& start) const {
    const StrategyConfig& strategy = sessions_[0]->get_config().strategy;
    const bool is_same_feed = sessions_[0]->run == sessions_[1]->run && strategy == sessions_[1]->get_config().strategy;
    if (!is_same_feed || start.position.input_count > 0 || strategy.start_time > 0) return {};
    return share_slices(sessions_[0]->run->open_slices(strategy.symbols));
  }

  void find_difference() {
    for (Sides<const SessionEvent*> events;;) {
      for (side_ = 0; side_ < 2; ++side_) events[side_] = readers_[side_]->read_event();
      if (events[0] == nullptr || events[1] == nullptr || !accept_pair(*events[0], *events[1]))
        return end_agreement(events);
      alignment_.agreed_event_count = *events[0]->event_index;
      recent_events_.add_event(*events[0]);
    }
  }

  bool accept_pair(const SessionEvent& left, const SessionEvent& right) {
    if (left == right) return true;
    const bool is_equal = left.time == right.time && left.get_market_event() != nullptr &&
                          right.get_market_event() != nullptr &&
                          are_equal_except_ordinals(*left.get_market_event(), *right.get_market_event());
    alignment_.has_other_ordinals |= is_equal;
    return is_equal;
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
    difference.preceding_events = recent_events_.list_events();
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

  Sides<std::string> get_labels() const { return {sessions_[0]->label, sessions_[1]->label}; }

  const SessionPair& sessions_;
  Sides<std::optional<EventReader>> readers_;
  std::size_t side_ = 0;  // The side that is being read, to which an exception belongs.
  RecentEvents recent_events_;
  Alignment alignment_;
};

}  // namespace

bool are_equal_except_ordinals(MarketEvent left, MarketEvent right) {
  for (TapeKey* key : {&left.key, &left.order_key, &right.key, &right.order_key})
    *key = get_last_key_at(get_key_time(*key));
  return left == right;
}

Alignment align_sessions(const SessionPair& sessions) {
  if (are_identical(*sessions[0], *sessions[1])) return {sessions[0]->input_count};
  if (!sessions[0]->header || !sessions[1]->header) return {};
  return SessionAligner(sessions).align_sessions();
}

Mark find_mark_before(const SessionScan& session, std::uint64_t QueuePosition::* counter, std::uint64_t count) {
  const auto earlier_count = std::ranges::count_if(
      session.marks, [&](const ScannedMark& scanned) { return scanned.mark.position.*counter < count; });
  return get_context_mark(session, earlier_count);
}

Mark get_mark_at(const SessionScan& session, std::uint64_t input_count) {
  return input_count < kMarkInterval ? Mark() : session.marks.at(input_count / kMarkInterval - 1).mark;
}

Difference locate_event(const ComparedSession& compared, const Mark& start,
                        const std::function<bool(const SessionEvent&)>& is_target) {
  EventReader reader(compared.session, start);
  RecentEvents recent_events;
  const SessionEvent* event = reader.read_event();
  for (; event != nullptr && !is_target(*event); event = reader.read_event()) recent_events.add_event(*event);
  Difference difference{.event_index = reader.get_input_count(),
                        .time = compared.session.get_config().strategy.start_time,
                        .labels = compared.labels,
                        .preceding_events = recent_events.list_events()};
  if (event != nullptr) {
    difference.event_index = *event->event_index;
    difference.time = event->time;
    difference.events[compared.side] = *event;
  } else if (!difference.preceding_events.empty()) {
    difference.time = difference.preceding_events.back().time;
  }
  verify_delivery(reader);
  return difference;
}

Difference locate_input(const ComparedSession& compared, std::uint64_t event_index) {
  const Mark start = find_mark_before(compared.session, &QueuePosition::input_count, event_index);
  return locate_event(compared, start, [&](const SessionEvent& event) {
    return event.event_index == event_index && event.get_output() == nullptr;
  });
}

std::optional<std::uint64_t> find_report_event_index(const SessionScan& session, std::uint64_t report_sequence) {
  try {
    const Mark start = find_mark_before(session, &QueuePosition::report_count, report_sequence);
    const Difference position = locate_event(
        {session}, start, [&](const SessionEvent& event) { return event.report_sequence == report_sequence; });
    const std::optional<SessionEvent> event = position.events[0] ? position.events[0] : find_failed_input(session);
    return event && event->report_sequence == report_sequence ? event->event_index : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<std::uint64_t> find_event_index_at(const SessionScan& session, Timestamp time) {
  const auto next_mark =
      std::ranges::lower_bound(session.marks, time, {}, [](const auto& mark) { return mark.mark.position.time; });
  EventReader reader(session, next_mark == session.marks.begin() ? Mark() : std::prev(next_mark)->mark);
  while (const SessionEvent* event =
             reader.read_event([&](const Input& input) { return input.delivery_time < time; })) {
    if (event->get_output() == nullptr && event->time >= time) return event->event_index;
  }
  const std::optional<SessionEvent> event = find_failed_input(session);
  return event && event->time >= time ? event->event_index : std::nullopt;
}

Difference locate_halt(const SessionScan& session) {
  const std::uint64_t event_index = session.get_halt()->event_index;
  EventReader reader(session, find_mark_before(session, &QueuePosition::input_count, event_index));
  RecentEvents recent_events;
  const SessionEvent* event = reader.read_event();
  for (; event != nullptr && (event->event_index < event_index || event->get_output() != nullptr);
       event = reader.read_event()) {
    recent_events.add_event(*event);
  }
  if (!session.get_halt()->is_at_input) {
    event = nullptr;
  } else if (event == nullptr && reader.get_input_count() == event_index) {
    event = reader.read_undelivered_input();
  }
  Difference position{.event_index = event_index, .preceding_events = recent_events.list_events()};
  if (event != nullptr) {
    position.events[0] = *event;
    position.time = event->time;
  } else if (!position.preceding_events.empty()) {
    position.time = position.preceding_events.back().time;
  }
  return position;
}

std::optional<SessionEvent> find_failed_input(const SessionScan& session) {
  const Halt* halt = session.get_halt();
  if (halt == nullptr || !halt->is_at_input ||
      (halt->cause != HaltCause::kStrategyFailure && halt->cause != HaltCause::kWorkerFailure))
    return std::nullopt;
  return locate_halt(session).events[0];
}

Difference locate_range(const ComparedSession& compared, std::uint64_t first_index, std::uint64_t last_index) {
  return {first_index, last_index, get_mark_at(compared.session, first_index).position.time, compared.labels};
}

}  // namespace lomond
