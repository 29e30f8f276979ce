// A node's subscription to the coordinator's window.
#pragma once

#include "io/server_key.h"
#include "roles/node/feed_network.h"
#include "roles/node/flow_window.h"

namespace lomond {

class WindowClient {
 public:
  // The first window answers a report with low = 0, so its base stays put until this node reports a higher one.
  WindowClient(EventLoop& loop, const NodeContext& context, const std::function<void(const FlowWindow&)>& on_window)
      : is_independent_(are_hosts_independent(context)),
        channel_(
            loop, context.get_directory().get_resolver(Role::kCoordinator, 0),
            derive_server_key(context.get_launch().key, ServerKind::kCoordinator, 0),
            [this, &launch = context.get_launch()] {
              sent_report_ = report_;
              channel_.send_message(report_, launch.node_index, launch.assignment, launch.node);
            },
            [this, on_window](ByteSpan frame) {
              window_ = decode_value<FlowWindow>(frame);
              if (wait_monitor_) wait_monitor_->end_wait();
              on_window(window_);
              send_report(report_);
            }),
        report_timer_(loop, [this] { flush_report(); }) {
    if (context.get_node().holds_window)
      wait_monitor_.emplace(WaitKind::kPeer, std::string(get_name(Role::kCoordinator))).begin_wait();
  }

  void send_report(const WindowReport& report) {
    report_ = report;
    report_.is_waiting = !is_independent_ && report_.demand.end > window_.end;
    if (wait_monitor_) report_.is_waiting ? wait_monitor_->begin_wait() : wait_monitor_->end_wait();
    if (is_report_urgent(sent_report_, report_, window_)) flush_report();
    if (report_ != sent_report_ && !report_timer_.is_scheduled()) report_timer_.schedule_once(kWindowCoalescingDelay);
  }

  const FlowWindow& get_window() const { return window_; }

 private:
  void flush_report() {
    if (std::exchange(sent_report_, report_) != report_) channel_.send_message(report_);
  }

  const bool is_independent_;
  FlowWindow window_;
  WindowReport report_;
  WindowReport sent_report_;
  std::optional<WaitMonitor> wait_monitor_;
  ChannelClient channel_;
  Timer report_timer_;
};

}  // namespace lomond
