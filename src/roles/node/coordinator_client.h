// A node's connection to the coordinator, which takes its demand and sends the engines' window.
#pragma once

#include "io/network/server_key.h"
#include "roles/node/engine_window.h"
#include "roles/node/feed_network.h"

namespace lomond {

class CoordinatorClient {
 public:
  // The first window answers a report with low = 0, so its base stays put until this node reports a higher one.
  CoordinatorClient(EventLoop& loop, const NodeContext& context,
                    const std::function<void(const EngineWindow&)>& on_window)
      : is_independent_(are_hosts_independent(context)),
        channel_(
            loop, context.get_directory().get_resolver(Role::kCoordinator, 0),
            derive_server_key(context.get_launch().key, ServerKind::kCoordinator, 0),
            [this, &launch = context.get_launch()] {
              sent_report_ = report_;
              channel_.send_message(report_, launch.node_index, launch.assignment, launch.node);
            },
            [this, on_window](ByteSpan frame) {
              window_ = decode_value<EngineWindow>(frame);
              if (wait_monitor_) wait_monitor_->end_wait();
              on_window(window_);
              send_report(report_);
            }),
        report_timer_(loop, [this] { flush_report(); }) {
    if (context.get_node().holds_window)
      wait_monitor_.emplace(WaitKind::kPeer, std::string(get_name(Role::kCoordinator))).begin_wait();
  }

  void send_report(const DemandReport& report) {
    report_ = report;
    report_.is_waiting = !is_independent_ && report_.demand.end > window_.end;
    if (wait_monitor_) report_.is_waiting ? wait_monitor_->begin_wait() : wait_monitor_->end_wait();
    if (is_report_urgent(sent_report_, report_, window_)) flush_report();
    if (!is_independent_ && report_ != sent_report_ && !report_timer_.is_scheduled())
      report_timer_.schedule_once(kWindowCoalescingDelay);
  }

  const EngineWindow& get_window() const { return window_; }

 private:
  void flush_report() {
    if (std::exchange(sent_report_, report_) != report_) channel_.send_message(report_);
  }

  const bool is_independent_;
  EngineWindow window_;
  DemandReport report_;
  DemandReport sent_report_;
  std::optional<WaitMonitor> wait_monitor_;
  ChannelClient channel_;
  Timer report_timer_;
};

}  // namespace lomond
