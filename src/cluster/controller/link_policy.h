// Excludes the fewest machines so that no node depends on a broken link. The controller reaches both ends of these.
#pragma once

#include "cluster/controller/state/configuration_draft.h"

namespace lomond {

// Returns "the link between A and B".
std::string describe_link(const LaunchSetup& setup, const Configuration& configuration, const BrokenLink& link);

class LinkPolicy {
 public:
  // Ends the run if no placement avoids a link that stays broken for the loss timeout.
  void avoid_broken_links(ConfigurationDraft& draft);

 private:
  // A connection attempt that fails is followed by a new one, which takes this long to look broken.
  static constexpr Duration kMaxReportGap = 5 * kSecond;

  // Returns the links that are broken now, each with its duration.
  std::map<BrokenLink, Duration> collect_links(const ConfigurationDraft& draft);

  ConditionTimer<BrokenLink> links_{kMaxReportGap};
};

}  // namespace lomond
