// What led to one event of one session, such as a failed check.
#pragma once

#include "parity/compare/comparison.h"
#include "parity/difference/race.h"

namespace lomond {

struct EventContext {
  std::optional<SessionEvent> input;  // The cause of an output.
  std::vector<SessionEvent> preceding_events;
  std::optional<BookSnapshot> book;
  std::optional<CrossedReport> race;
  std::vector<SessionEvent> timeline;
  std::string error;  // Why some of it is missing.
};

// `symbol` is blank if the event concerns no single instrument. Damage throws nothing.
EventContext read_event_context(const SessionScan& session, const SessionEvent& event, Symbol symbol);

}  // namespace lomond
