// What a client needs to reach a running journal.
#pragma once

#include "io/channel.h"
#include "journal/stream_groups.h"

namespace lomond {

using ReplicaResolvers = std::array<EndpointResolver, 3>;

struct JournalAddress {
  std::vector<ReplicaResolvers> replicas;  // By group.
  SecretKey key{};
  std::vector<GroupAssignment> assignments;  // This and the next are as in StreamGroups.
  std::size_t home_group_count = 0;
};

}  // namespace lomond
