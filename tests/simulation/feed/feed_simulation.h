// One engine and several hosts on a simulated network, driven by one seed.
#pragma once

#include "feed/moldudp64/feed_publisher.h"
#include "feed/moldudp64/feed_receiver.h"
#include "feed/moldudp64/packet_fault_injector.h"
#include "protocol/itch.h"
#include "tests/simulation/feed/event_queue.h"
#include "tests/unit/feed/test_tape.h"

namespace lomond {

struct FeedScenario {
  std::uint64_t seed = 0;
  std::vector<PacketFaultConfig> host_faults = {{}};  // One entry per host.
  std::uint32_t slice_messages = 500;
  SliceIndex window_slices = 3;
  Duration tick_duration = 0;
  bool is_multicast = true;
  std::uint32_t credit = 64;
  std::size_t max_buffer_size = 1 << 20;
  double corruption = 0;  // The probability that a packet's content is damaged.
  int fault_count = 0;    // Restarts, resets and stalls.
};

struct HostOutcome {
  ChunkArray delivered;  // Everything that the host took, by partition.
  std::map<PartitionId, std::string> failures;
  std::uint64_t packet_count = 0;
  std::uint64_t request_count = 0;
};

// Throws Error if a rule of the wire is broken or the hosts do not finish.
class FeedSimulation final : EventQueue, PublisherOutput {
 public:
  FeedSimulation(ByteSpan tape, const FeedScenario& scenario, BranchCounts& branches)
      : EventQueue(scenario.seed),
        scenario_(scenario),
        branches_(branches),
        slices_(cut_tape(tape, {.slice_messages = scenario.slice_messages, .tick_duration = scenario.tick_duration})) {
    for (const PacketFaultConfig& faults : scenario.host_faults) hosts_.emplace_back(*this, hosts_.size(), faults);
  }

  std::vector<HostOutcome> run_to_end() {
    start_engine();
    for (Host& host : hosts_) host.restart_host();
    while (get_window_base() < slices_.size()) {
      run_next_event();
      if (fault_count_ < scenario_.fault_count && random_.draw_boolean(0.005)) inject_fault();
    }
    std::vector<HostOutcome> outcomes;
    for (const Host& host : hosts_) outcomes.push_back(host.outcome);
    return outcomes;
  }

  ChunkArray get_expected_feed() const {
    ChunkArray feed;
    for (const TestSlice& slice : slices_) {
      for (const ChunkInfo& info : slice.manifest.chunks)
        append_bytes(feed[info.partition], (*slice.chunks)[info.partition]);
    }
    return feed;
  }

 private:
  static constexpr char kRunTag[] = "RUN";
  static constexpr Endpoint kGroup{.port = 9999};
  static constexpr std::int64_t kSpeed = 20'000;

  struct Host final : ReceiverOutput {
    Host(FeedSimulation& owner, std::size_t index, const PacketFaultConfig& faults)
        : parent(owner), endpoint{.port = static_cast<std::uint16_t>(index)}, injector(faults, index) {}

    // Resumes with the chunks that it has not taken, as a host does from its journal.
    void restart_host() {
      receiver.emplace(ReceiverConfig{kRunTag, endpoint, parent.scenario_.credit, parent.scenario_.max_buffer_size},
                       *this);
      for (const ChunkInfo& info : awaited_chunks) receiver->expect_chunk(info);
      reset_connection();
    }

    void reset_connection() {
      receiver->handle_disconnect();
      if (parent.publisher_) parent.publisher_->remove_subscriber(connection_id);
      connection_id = ++parent.connection_count_;
      if (parent.publisher_) deliver_in_order([this] { receiver->handle_connect(); });
    }

    void deliver_in_order(std::function<void()> handler) {
      downstream_time = std::max(downstream_time, parent.draw_arrival_time());
      // After a stall, a host reads its datagram sockets before its connection.
      parent.events_.emplace(std::max(downstream_time, stall_end_time + 1), [=, this, id = connection_id] {
        if (id != connection_id) return;
        handler();
        update_host();
      });
    }

    void deliver_packet(Bytes packet, Timestamp arrival_time) {
      downstream_time = std::max(downstream_time, arrival_time);
      if (packet.size() > moldudp64::kHeaderSize && parent.random_.draw_boolean(parent.scenario_.corruption)) {
        ++packet.back();
      }
      parent.events_.emplace(std::max(arrival_time, stall_end_time), [this, packet] {
        ++outcome.packet_count;
        injector.pass_packet(packet, [this](ByteSpan bytes) { receiver->handle_packet(bytes); });
        update_host();
      });
    }

    void send_rerequest(const moldudp64::Header& request) override {
      ++outcome.request_count;
      ++parent.branches_["rerequest"];
      const Bytes datagram = encode_rerequest(request);
      parent.events_.emplace(parent.draw_arrival_time(), [this, datagram] {
        if (parent.publisher_) parent.publisher_->handle_rerequest(endpoint, datagram, parent.now_);
      });
    }

    void send_message(const FeedHostMessage& message) override {
      outcome.request_count += std::holds_alternative<FeedReplayRequest>(message);
      upstream_time = std::max(upstream_time, parent.draw_arrival_time());
      parent.events_.emplace(upstream_time, [this, message, id = connection_id] {
        if (id != connection_id) return;
        parent.publisher_->handle_message(id, message);
        parent.update_engine();
      });
    }

    void update_host() {
      const SliceIndex previous_slice = slice_index;
      while (slice_index < parent.slices_.size() && take_chunks()) expect_next_tick();
      if (slice_index != previous_slice) parent.update_engine();
      parent.schedule_wakeup(wakeup, receiver->send_requests(parent.now_), [this] { update_host(); });
    }

    bool take_chunks() {
      for (; !awaited_chunks.empty() && receiver->is_chunk_ready(awaited_chunks.back()); awaited_chunks.pop_back()) {
        const ChunkInfo& info = awaited_chunks.back();
        const FeedReceiver::ChunkResult result = receiver->take_chunk(info, parent.now_);
        if (const auto* chunk = std::get_if<Bytes>(&result)) {
          append_bytes(outcome.delivered[info.partition], *chunk);
          parent.branches_["recovered gap"] += receiver->take_recovered_gaps(info).size();
        } else if (const auto* failure = std::get_if<PartitionFailure>(&result)) {
          outcome.failures.emplace(info.partition, failure->message);
        } else {
          ++parent.branches_["hash mismatch"];
          break;
        }
      }
      return awaited_chunks.empty();
    }

    // In virtual time a slice is one tick.
    void expect_next_tick() {
      if (tick_count == std::max<std::size_t>(1, parent.slices_[slice_index].manifest.ticks.size())) {
        tick_count = 0;
        if (++slice_index == parent.slices_.size()) return;
      }
      const SliceManifest& manifest = parent.slices_[slice_index].manifest;
      awaited_chunks = manifest.ticks.empty() ? manifest.chunks : manifest.ticks[tick_count].chunks;
      ++tick_count;
      for (const ChunkInfo& info : awaited_chunks) receiver->expect_chunk(info);
    }

    FeedSimulation& parent;
    Endpoint endpoint;
    PacketFaultInjector injector;
    std::optional<FeedReceiver> receiver;
    SubscriberId connection_id = 0;
    Timestamp downstream_time = 0;
    Timestamp upstream_time = 0;
    Timestamp stall_end_time = 0;
    Wakeup wakeup;
    SliceIndex slice_index = 0;
    std::size_t tick_count = 0;
    std::vector<ChunkInfo> awaited_chunks;
    HostOutcome outcome;
  };

  Timestamp get_tape_time() const { return scenario_.tick_duration > 0 ? now_ * kSpeed : kNever; }

  SliceIndex get_window_base() const { return std::ranges::min_element(hosts_, {}, &Host::slice_index)->slice_index; }

  void start_engine() {
    published_count_ = get_window_base();
    log_.emplace(PartitionSet().set(), make_catalog(slices_, published_count_));
    const PublisherConfig config{kRunTag, scenario_.is_multicast ? std::optional(kGroup) : std::nullopt,
                                 scenario_.tick_duration > 0 ? 0 : 200 * kMillisecond};
    publisher_.emplace(*log_, config, static_cast<PublisherOutput&>(*this));
    // A restarted engine accepts connections before it has rebuilt its slices.
    rebuild_end_time_ = now_ + draw_duration(100 * kMillisecond);
    events_.emplace(rebuild_end_time_, [this] { update_engine(); });
  }

  void update_engine() {
    if (!publisher_) return;
    const SliceIndex base = get_window_base();
    const SliceIndex end = now_ < rebuild_end_time_ ? 0 : std::min(base + scenario_.window_slices, slices_.size());
    for (; published_count_ < end; ++published_count_) {
      log_->add_slice(slices_[published_count_].manifest, slices_[published_count_].chunks);
    }
    log_->release_slices(base);
    log_->advance_time(get_tape_time());
    const Timestamp deadline = std::min(publisher_->send_packets(now_), log_->get_next_due_time() / kSpeed + 1);
    schedule_wakeup(engine_wakeup_, deadline, [this] { update_engine(); });
  }

  void inject_fault() {
    ++fault_count_;
    Host& host = hosts_[random_.draw_below(hosts_.size())];
    const auto reset_connections = [this] { std::ranges::for_each(hosts_, &Host::reset_connection); };
    if (const std::uint64_t kind = random_.draw_below(4); kind == 0) {
      ++branches_["reset"];
      host.reset_connection();
    } else if (kind == 1) {
      ++branches_["host restart"];
      host.restart_host();
    } else if (kind == 2) {
      ++branches_["stall"];
      host.stall_end_time = std::max(host.stall_end_time, now_ + draw_duration(3 * kSecond));
    } else if (publisher_) {
      ++branches_["engine restart"];
      publisher_.reset();
      reset_connections();
      events_.emplace(now_ + draw_duration(kSecond), [=, this] {
        start_engine();
        reset_connections();
      });
    }
  }

  void check_blocks(ByteSpan blocks) const {
    for (const itch::MessageView message : itch::MessageRange(blocks)) {
      if (message.get_timestamp() < get_tape_time()) continue;
      throw Error("a message of time {} was sent at tape time {}", message.get_timestamp(), get_tape_time());
    }
  }

  void send_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan blocks) override {
    check_blocks(blocks);
    const Bytes packet = encode_packet(header, blocks);
    if (blocks.empty()) ++branches_[header.is_end_of_session() ? "end of session" : "heartbeat"];
    for (Host& host : hosts_) {
      if (destination == kGroup || destination == host.endpoint) host.deliver_packet(packet, draw_arrival_time());
    }
  }

  void send_message(SubscriberId subscriber_id, const FeedEngineMessage& message) override {
    if (const auto* reply = std::get_if<FeedReplayReply>(&message)) {
      check_blocks(reply->blocks);
      ++branches_[reply->is_refused ? "refusal" : reply->message_count == 0 ? "replay not yet published" : "replay"];
    }
    Host& host = *std::ranges::find(hosts_, subscriber_id, &Host::connection_id);
    host.deliver_in_order([this, &host, message] { host.receiver->handle_message(message, now_); });
  }

  FeedScenario scenario_;
  BranchCounts& branches_;
  std::vector<TestSlice> slices_;
  std::optional<PacketLog> log_;
  std::optional<FeedPublisher> publisher_;
  Wakeup engine_wakeup_;
  Timestamp rebuild_end_time_ = 0;
  SliceIndex published_count_ = 0;
  SubscriberId connection_count_ = 0;
  int fault_count_ = 0;
  std::deque<Host> hosts_;
};

}  // namespace lomond
