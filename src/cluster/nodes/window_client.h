// A node's subscription to the coordinator's window.
#pragma once

#include "cluster/nodes/flow_window.h"
#include "cluster/nodes/node_context.h"

namespace lomond {

class WindowClient {
 public:
  // The first window answers a report with low = 0, so its base stays put until this node reports a higher one.
  WindowClient(EventLoop& loop, const NodeContext& context, const std::function<void(const FlowWindow&)>& on_window)
      : channel_(
            loop, context.get_directory().get_resolver(Role::kCoordinator, 0), context.get_launch().key,
            [this, &launch = context.get_launch()] {
              channel_.send_message(report_, launch.node_index, launch.assignment, launch.node);
            },
            [on_window](ByteSpan frame) { on_window(decode_value<FlowWindow>(frame)); }) {}

  void send_report(const WindowReport& report) {
    if (std::exchange(report_, report) != report) channel_.send_message(report_);
  }

 private:
  WindowReport report_;
  ChannelClient channel_;
};

}  // namespace lomond
