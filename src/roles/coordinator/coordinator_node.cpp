// The coordinator: moves the live path's window and starts the wall clock. It is on no data path.
#include "io/network/server_key.h"
#include "journal/last_record.h"
#include "roles/coordinator/tape_observer.h"
#include "roles/node/engine_window.h"
#include "roles/node/feed_network.h"
#include "roles/node/node_context.h"
#include "roles/node/node_intervals.h"

namespace lomond {
namespace {

constexpr std::uint32_t kWindowFormatVersion = 2;

EngineWindow decode_stored_window(ByteSpan record) {
  Decoder decoder(record);
  const auto version = decoder.read<std::uint32_t>();
  if (version == kWindowFormatVersion) return decoder.read<EngineWindow>();
  LOMOND_CHECK(version == 1, "coordinator stream version={}", version);
  // Version 1 had no trailing windows.
  EngineWindow window;
  decoder.read_into(window.base, window.end, window.clock);
  window.passed_end = window.base;
  return window;
}

class Coordinator {
 public:
  Coordinator(EventLoop& loop, NodeContext& context)
      : context_(context),
        store_(context.get_directory().open_journal()),
        sink_(store_->open_sink(context.get_launch().plan.window_stream, StreamClass::kDependent)),
        server_(
            loop, NodeContext::take_socket(Service::kInternal),
            derive_server_key(context.get_launch().key, ServerKind::kCoordinator, 0),
            [this](auto id, ByteSpan frame) { handle_report(id, frame); },
            [this](auto id) {
              subscribers_.erase(id);
              node_indices_.erase(id);
            }),
        update_timer_(loop, [this] { update_window(); }),
        start_timer_(loop,
                     [this] {
                       is_start_overdue_ = true;
                       update_window();
                     }),
        holder_timer_(loop, [this] { update_window(); }),
        coalescing_timer_(loop, [this] { send_windows(kWindowCoalescingDelay); }) {
    for (const NodeSpec& node : context.get_topology()) {
      const bool serves_feed = node.role == Role::kEngine && context.get_record().kind == RunKind::kServe;
      nodes_.push_back({.spec = node, .report = {.trailing_low = serves_feed ? 0 : kNoSlice}});
    }
    holder_timer_.schedule_periodic(kWindowCoalescingDelay);
    // The window may move back. The controller restarts its subscribers when it gives this node a new assignment.
    if (sink_->may_have_lost_records() && context.get_directory().needs_last_window())
      throw Error("the journal may have lost the last window");
    if (sink_->get_record_count() > 0)
      window_ = decode_stored_window(read_last_record(*store_, context.get_launch().plan.window_stream, *sink_));
  }

 private:
  struct NodeState {
    NodeSpec spec;
    AssignmentNumber assignment = 0;
    ChannelServer::ChannelId channel_id = 0;
    DemandReport report;
  };

  void handle_report(ChannelServer::ChannelId channel_id, ByteSpan frame) {
    Decoder decoder(frame);
    const auto report = decoder.read<DemandReport>();
    if (!decoder.is_at_end()) {
      NodeState node{.channel_id = channel_id};
      decoder.read_into(node_indices_[channel_id], node.assignment, node.spec);
      add_node(node_indices_[channel_id], node);
    }
    NodeState& node = nodes_.at(node_indices_.at(channel_id));
    // A report of a node's previous process must not release slices that its successor was granted.
    if (channel_id != node.channel_id) return server_.find_channel(channel_id)->close("the node has a successor");
    node.report = report;
    if (node.spec.path == SessionPath::kLive) add_subscriber(channel_id);
    update_timer_.schedule_once(0);
  }

  void add_node(NodeIndex index, const NodeState& added) {
    nodes_.resize(std::max<std::size_t>(nodes_.size(), index + 1));
    NodeState& node = nodes_[index];
    if (std::tie(added.assignment, added.channel_id) >= std::tie(node.assignment, node.channel_id)) node = added;
  }

  void add_subscriber(ChannelServer::ChannelId channel_id) {
    Channel* channel = server_.find_channel(channel_id);
    if (channel != nullptr && subscribers_.try_emplace(channel_id, window_).second) channel->send_message(window_);
  }

  void update_window() {
    const RunSpec& spec = context_.get_spec();
    SliceDemand demand{kNoSlice};
    SliceIndex trailing_low = kNoSlice;
    bool is_live_path_ready = true;
    bool are_hosts_ready = true;
    Timestamp first_tick_time = 0;
    // A holder that has not reported yet holds the window where it is.
    const std::vector<bool> is_holder = context_.get_directory().list_window_holders();
    nodes_.resize(std::max(nodes_.size(), is_holder.size()));
    for (NodeIndex index = 0; index < nodes_.size(); ++index) {
      const auto& [node, assignment, channel_id, report] = nodes_[index];
      // This machine may not have the configuration that has added the node.
      if (index < is_holder.size() ? is_holder[index] : node.holds_window) {
        demand.merge_demand(report.demand);
        is_live_path_ready &= report.is_ready;
      } else if (node.holds_window) {
        continue;
      }
      if (node.role == Role::kHost) are_hosts_ready &= report.is_ready;
      trailing_low = std::min(trailing_low, report.trailing_low);
      first_tick_time = std::max(first_tick_time, report.first_tick_time);
    }
    // Their first window tells `sim` and `replay` hosts that the live path has finished.
    if (demand.low == kNoSlice) {
      for (const NodeState& node : nodes_) add_subscriber(node.channel_id);
    }
    EngineWindow window = advance_window(window_, demand, spec.cluster.window_slices);
    // A served feed starts at the base that the window has when the clock starts.
    if (context_.get_clock_policy().is_start_pending(window.clock)) trailing_low = window.base;
    window.passed_end = std::max(window.passed_end, std::min({window.base, demand.low, trailing_low}));
    window.is_final = (context_.get_record().kind == RunKind::kServe ? trailing_low : demand.low) == kNoSlice;
    const auto is_waiting = [](const NodeState& node) { return node.report.is_waiting; };
    window.has_waiting_host =
        context_.get_clock_policy().has_trailing_windows() && std::ranges::any_of(nodes_, is_waiting);
    if (context_.get_clock_policy().is_start_pending(window.clock)) {
      is_live_path_ready &= have_engines_loaded(window.base);
      // The start of a `sim` or `replay` host only competes for the cores. One that has finished may never report
      // again.
      if (is_live_path_ready && !start_timer_.is_scheduled()) start_timer_.schedule_once(spec.cluster.failure_timeout);
      const bool can_start = is_live_path_ready && (are_hosts_ready || is_start_overdue_);
      window.clock = {std::max(spec.wall.start_time, first_tick_time),
                      can_start ? TapeClock::get_real_time() + kClockStartDelay : 0, spec.wall.speed};
    }
    if (window != window_) {
      // Engines drop slices below the base, so a successor must never announce a lower one.
      sink_->append_record(encode_value(kWindowFormatVersion, window));
      sink_->wait_for_commit();
      window_ = window;
    }
    send_windows(0);
  }

  void send_windows(Duration max_delay) {
    for (auto& [channel_id, sent_window] : subscribers_) {
      const NodeState& node = nodes_[node_indices_.at(channel_id)];
      const bool is_polled = node.spec.holds_window && are_hosts_independent(context_);
      const Duration delay = is_polled ? poller_.request_poll(node.report, sent_window, window_, get_monotonic_time())
                                       : get_window_delay(node.spec, node.report, sent_window, window_);
      if (delay <= (is_polled ? 0 : max_delay)) {
        sent_window = window_;
        server_.find_channel(channel_id)->send_message(window_);
      } else if (delay != kNever && !coalescing_timer_.is_scheduled()) {
        coalescing_timer_.schedule_once(delay);
      }
    }
  }

  bool have_engines_loaded(SliceIndex index) const {
    const ClusterShape& shape = context_.get_spec().cluster;
    const auto engines = std::span(nodes_).subspan(get_node_index(shape, Role::kEngine, 0), shape.engines);
    return std::ranges::all_of(engines, [&](const NodeState& engine) { return engine.report.demand.end > index; });
  }

  NodeContext& context_;
  std::unique_ptr<JournalStore> store_;
  std::unique_ptr<RecordSink> sink_;
  ChannelServer server_;
  Timer update_timer_;
  Timer start_timer_;
  Timer holder_timer_;  // No message announces that a node holds the window no longer.
  Timer coalescing_timer_;
  std::vector<NodeState> nodes_;
  std::map<ChannelServer::ChannelId, NodeIndex> node_indices_;
  std::map<ChannelServer::ChannelId, EngineWindow> subscribers_;  // With the window that each was last sent.
  EngineWindow window_;
  HostPoller poller_{context_.get_spec().cluster.hosts};
  bool is_start_overdue_ = false;
};

}  // namespace

void run_coordinator_node(NodeContext& context) {
  EventLoop loop;
  Coordinator coordinator(loop, context);
  start_thread([&] { report_journalled_tape(context); });
  context.set_ready();
  loop.run_forever();
}

}  // namespace lomond
