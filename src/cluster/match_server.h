// Answers gateways' match requests from an engine's slices. Matching is a pure function of immutable slices, so each
// gateway can be served by a thread on its own core. See journal/lanes.md.
#pragma once

#include "cluster/match_protocol.h"
#include "io/channel.h"
#include "io/scheduling.h"

namespace lomond {

class MatchServer {
 public:
  // Starts a thread on each of `cores`, or one on any core if there are none, so the server must live as long as
  // the process. Those threads call request_slice for a slice that has not been added yet.
  MatchServer(EventLoop& loop, FileDescriptor socket, const SecretKey& key, const CoreList& cores, bool is_polling,
              const std::function<void(SliceIndex)>& request_slice);
  ~MatchServer();

  void add_slice(const std::shared_ptr<const SliceView>& slice);
  void release_slices(SliceIndex index);

 private:
  class MatchThread;

  void assign_connection(FileDescriptor socket);

  CoreList cores_;
  std::vector<std::unique_ptr<MatchThread>> threads_;
  SliceIndex first_slice_ = 0;
  Listener listener_;
};

}  // namespace lomond
