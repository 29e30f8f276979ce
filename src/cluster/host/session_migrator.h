// A host's side of moving sessions between machines: it reports the load, and follows the launcher's placements.
#pragma once

#include "cluster/host/window_set.h"

namespace lomond {

// It belongs to its loop's thread.
class SessionMigrator {
 public:
  // The pool has started with the first placement_count placements.
  SessionMigrator(EventLoop& loop, NodeContext& context, WorkerPool& pool, WindowSet& windows,
                  std::size_t placement_count);

 private:
  void apply_placements();
  void measure_load();
  void report_load();

  NodeContext& context_;
  WorkerPool& pool_;
  WindowSet& windows_;
  HostLoad load_;
  IdleMeter idle_meter_{get_thread_cores()};
  Timer placement_timer_;
  Timer load_timer_;
};

}  // namespace lomond
