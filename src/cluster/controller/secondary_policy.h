// Gives the sessions that will finish last a secondary instance, on an idle machine of their journal group. See
// journal/decisions/secondary-instance.md.
#pragma once

#include <map>

#include "cluster/controller/configuration_draft.h"
#include "cluster/controller/load_history.h"

namespace lomond {

class SecondaryPolicy {
 public:
  void place_secondaries(ConfigurationDraft& draft, const LoadHistory& history);

 private:
  // For a session on one host.
  struct Attempts {
    NodeIndex host = 0;
    std::size_t count = 0;
    Timestamp next_time = 0;  // The interval doubles, because each attempt replays the day so far.
  };

  void add_secondary(ConfigurationDraft& draft, NodeIndex host, SessionAssignment session);

  Timestamp next_time_ = kNever;
  std::map<SessionAssignment, Attempts> attempts_;
};

}  // namespace lomond
