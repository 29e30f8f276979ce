// What a client needs to reach a running journal.
#pragma once

#include <stop_token>

#include "io/network/channel.h"
#include "journal/stream_groups.h"

namespace lomond {

using ReplicaResolvers = std::array<EndpointResolver, 3>;

struct JournalAddress {
  std::vector<ReplicaResolvers> replicas;  // By group.
  SecretKey key{};
  std::vector<GroupAssignment> assignments;  // This and the next are as in StreamGroups.
  std::size_t home_group_count = 0;
  // Optional. Whether replica n % 3 of group n / 3 is on the client's machine, in a cluster of several.
  std::function<bool(std::size_t replica_number)> is_local;
  bool forwards_bulk_records = false;  // See ClientOptions. It has no effect on a group on one machine.
  // Optional, for a client without writers. After a stop request, each wait throws Error.
  std::stop_token stop_token;
  // For a client without writers that reads hundreds of streams slowly. It prefetches little, and disconnects from the
  // groups that it no longer reads, so its memory does not grow with the streams' lengths or moves.
  bool conserves_memory = false;
};

}  // namespace lomond
