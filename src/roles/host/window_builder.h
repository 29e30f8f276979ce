// Builds the slices of one of a host's windows.
#pragma once

#include "roles/host/host_feed.h"
#include "roles/host/host_window.h"

namespace lomond {

struct WindowBuilderConfig {
  NodeContext& context;
  RingWriter& ring;
  HostFeed& feed;
  std::shared_ptr<HostWindow> window;
  std::optional<SliceIndex> first_slice;  // By default, the first that a worker asks for.
  // Called on a builder's thread when the window's next slice changes. It must wake the window's workers.
  std::function<void()> on_advance;
};

// The threads end when the window is closed.
void start_window_builder(WindowBuilderConfig config);

}  // namespace lomond
