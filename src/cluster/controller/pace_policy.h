// Finds the position from which sessions are *ahead*, so that machines can save work at their expense. A session that
// falls behind that way is no longer ahead before the run has to wait for it. See journal/decisions/pacing.md.
#pragma once

#include "cluster/controller/state/cluster_view.h"

namespace lomond {

class PacePolicy {
 public:
  // Sets the view's slowest_position, and its ahead_position, which is 0 if no session is ahead. Sets must_pace_books
  // for the machines that a session needs for its commits, if it is not ahead and mostly waits for those.
  void update_pace(const LaunchSetup& setup, const Configuration& configuration, ClusterView& view);

 private:
  Timestamp update_time_ = 0;
};

}  // namespace lomond
