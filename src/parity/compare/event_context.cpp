#include "parity/compare/event_context.h"

#include "parity/compare/divergence_context.h"

namespace lomond {

EventContext read_event_context(const SessionScan& session, const SessionEvent& event, Symbol symbol) {
  EventContext context;
  try {
    // A fill that a strategy has missed leaves its position wrong until the next check, however late that is.
    const bool is_position_check = event.get_failed_check() != nullptr && event.get_failed_check()->is_position_check();
    // A race needs the times at which orders were sent, which an outside client does not tell.
    if (session.coverage.is_replayable) context.race = find_preceding_race(session, symbol, event, is_position_check);
    context.timeline = read_timeline(session, event.time);
    if (!event.event_index) return context;
    Difference position = locate_input({session}, *event.event_index);
    if (event.get_output() != nullptr && event.get_output()->input_count > 0) context.input = position.events[0];
    context.preceding_events = position.preceding_events;
    position.events[1] = event;
    context.book = read_book_at(*session.run, position);
  } catch (const Error& error) {
    context.error = error.what();
  }
  return context;
}

}  // namespace lomond
