// Machines that each have a publisher, a live host and another consumer, on a simulated network driven by one seed.
#pragma once

#include "feed/distribution/cached_chunk_source.h"
#include "feed/distribution/chunk_cache.h"
#include "feed/distribution/host_publisher.h"
#include "feed/moldudp64/feed_receiver.h"
#include "feed/moldudp64/packet_fault_injector.h"
#include "feed/storage/chunk_codec.h"
#include "protocol/itch.h"
#include "tests/simulation/feed/event_queue.h"
#include "tests/unit/feed/test_tape.h"

namespace lomond {

struct JournalledSlice : TestSlice {
  explicit JournalledSlice(const TestSlice& slice) : TestSlice(slice) {
    for (const ChunkInfo& info : manifest.chunks) {
      records[info.partition] = encode_chunk((*chunks)[info.partition]);
    }
  }

  // Throws Error unless `messages` has the partition's selected instruments alone, each in key order.
  void check_messages(PartitionId partition, const ChunkSelection& selection, ByteSpan messages) const {
    const auto group_by_locate = [](ByteSpan chunk) {
      std::map<Locate, Bytes> groups;
      for (const auto message : itch::MessageRange(chunk))
        append_bytes(groups[message.get_stock_locate()], message.get_frame());
      return groups;
    };
    auto expected = group_by_locate((*chunks)[partition]);
    std::erase_if(expected, [&](const auto& entry) { return !selection.has_locate(entry.first); });
    if (group_by_locate(messages) != expected) throw Error("wrong messages of partition {}", partition);
  }

  std::map<PartitionId, Bytes> records;
};

struct DistributionScenario {
  std::uint64_t seed = 0;
  std::vector<ChunkSelection> subscriptions;  // One per machine.
  ChunkSelection later_sim_subscription;      // Each machine's other consumer adds it in the middle of the tape.
  std::uint32_t idle_machine_count = 0;
  Duration sim_delay = 0;  // Per slice, on the machines with an odd index.
  Duration commit_interval = 10 * kMillisecond;
  std::size_t max_cache_size = 1 << 30;
  PacketFaultConfig packet_faults;
  double corruption = 0;  // The probability that a forwarded reply is damaged.
  int fault_count = 0;    // Crashes, stalls, cut links and restarts of hosts.
  std::optional<PublisherIndex> isolated_machine;
};

struct DistributionOutcome {
  std::vector<std::vector<std::size_t>> sent_sizes;  // By slice, then machine.
  std::size_t journal_size = 0;                      // Bytes read.
  std::size_t repeated_record_count = 0;             // Records that a machine had received before.
  std::size_t gap_request_count = 0;
  Timestamp end_time = 0;
};

// Throws Error if a consumer gets other bytes than the journal's, or does not finish.
class DistributionSimulation final : EventQueue {
 public:
  DistributionSimulation(const std::vector<JournalledSlice>& slices, const DistributionScenario& scenario,
                         BranchCounts& branches)
      : EventQueue(scenario.seed), slices_(slices), scenario_(scenario), branches_(branches) {
    for (PublisherIndex index = 0; index < scenario.subscriptions.size(); ++index) machines_.emplace_back(*this, index);
    outcome_.sent_sizes.assign(slices.size(), std::vector<std::size_t>(machines_.size()));
  }

  DistributionOutcome run_to_end() {
    std::ranges::for_each(machines_, &Machine::start_publisher);
    for (int index = 0; index < scenario_.fault_count; ++index) {
      events_.emplace(draw_duration(get_commit_time(slices_.size())), [this] { inject_fault(); });
    }
    while (finished_consumer_count_ < 2 * machines_.size()) run_next_event();
    outcome_.end_time = now_;
    return outcome_;
  }

 private:
  static constexpr char kRunTag[] = "RUN";
  // Below the default, so that few machines form several groups.
  static constexpr std::uint32_t kMaxGroupSize = 32;
  // Other requesters have the index of their publisher.
  static constexpr RequesterId kLiveRequester = 1000;
  static constexpr RequesterId kSimRequester = 1001;
  static constexpr RequesterId kHashRequester = 1002;

  struct Machine final : CacheOutput, PublisherOutput, ReceiverOutput {
    Machine(DistributionSimulation& owner, PublisherIndex machine_index)
        : simulation(owner),
          index(machine_index),
          selection(owner.scenario_.subscriptions[index]),
          injector(owner.scenario_.packet_faults, index) {
      restart_host();
    }

    // Delivers in order. A message is lost if either publisher restarts first, or if the link is cut.
    void send_to(Machine& target, const std::function<void()>& handler) {
      if (simulation.is_link_cut(index, target.index)) return;
      Timestamp& time = arrival_times[target.index];
      time = std::max({time, simulation.draw_arrival_time(), target.stall_end_time});
      simulation.events_.emplace(time, [this, &target, handler, count = incarnation + target.incarnation] {
        if (!target.cache || count != incarnation + target.incarnation) return;
        handler();
        target.update_machine();
      });
    }

    void send_on_last_hop(const std::function<void()>& handler) {
      send_to(*this, [this, handler, connection = host_connection] {
        if (connection == host_connection) handler();
      });
    }

    void start_publisher() {
      ++incarnation;
      const auto count = static_cast<std::uint32_t>(simulation.machines_.size());
      cache.emplace(ChunkCacheConfig{index,
                                     {count, simulation.scenario_.idle_machine_count, kMaxGroupSize},
                                     simulation.scenario_.max_cache_size},
                    *this);
      manifest_count = 0;
      is_sim_waiting = false;
      connect_host();
      for (Machine& child : simulation.machines_) {
        if (child.parents.contains(index)) child.connect_parent(index);
      }
    }

    void stop_publisher() {
      ++incarnation;
      cache.reset();
      parents.clear();
      receiver->handle_disconnect();
      for (Machine& child : simulation.machines_) {
        if (!child.parents.contains(index) || !std::exchange(child.parents[index], false)) continue;
        child.cache->handle_parent_disconnect(index);
        child.update_machine();
      }
    }

    void connect_parent(PublisherIndex parent) {
      if (!simulation.machines_[parent].cache) return;
      simulation.machines_[parent].send_to(*this, [this, parent] {
        parents[parent] = true;
        cache->handle_parent_connect(parent);
      });
    }

    void restart_host() {
      receiver.emplace(ReceiverConfig{kRunTag, {}, 16, 1 << 20}, *this);
      awaited_chunks.reset();
      if (cache) connect_host();
    }

    void connect_host() {
      ++host_connection;
      publisher.emplace(kRunTag, 0, *this);
      is_live_waiting = false;
      is_awaiting_hashes = false;
      send_on_last_hop([this] { receiver->handle_connect(); });
    }

    void update_machine() {
      if (!cache) return;
      const Timestamp now = simulation.now_;
      for (; manifest_count < simulation.slices_.size() && simulation.get_commit_time(manifest_count) <= now;
           ++manifest_count) {
        cache->add_committed_slice(get_partitions(simulation.slices_[manifest_count].manifest.chunks));
      }
      while (live_slice < manifest_count && take_live_chunks()) simulation.finish_slice(live_slice);
      if (sim_slice < manifest_count && !std::exchange(is_sim_waiting, true)) {
        cache->handle_request(kSimRequester, simulation.make_request(sim_slice, get_sim_selection()));
      }
      const std::optional<ChunkRequest> request = publisher->get_chunk_request();
      if (request && !std::exchange(is_live_waiting, true)) cache->handle_request(kLiveRequester, *request);
      const Timestamp commit_time =
          manifest_count < simulation.slices_.size() ? simulation.get_commit_time(manifest_count) : kNever;
      simulation.schedule_wakeup(wakeup,
                                 std::min({commit_time, cache->send_messages(now), publisher->send_packets(now),
                                           receiver->send_requests(now)}),
                                 [this] { update_machine(); });
    }

    ChunkSelection get_sim_selection() const {
      ChunkSelection result = selection;
      if (2 * sim_slice >= simulation.slices_.size()) result.add_selection(simulation.scenario_.later_sim_subscription);
      return result;
    }

    void request_live_slice(const ChunkReply& hashes) {
      const JournalledSlice& slice = simulation.slices_[live_slice];
      is_awaiting_hashes = false;
      awaited_chunks = describe_chunk_reply(hashes, slice.manifest, selection);
      for (const ChunkInfo& info : *awaited_chunks) {
        if (info.message_count == 0) slice.check_messages(info.partition, selection, {});
      }
      receiver->request_slice(slice.manifest, selection, *awaited_chunks);
      for (const ChunkInfo& info : *awaited_chunks) receiver->expect_chunk(info);
    }

    bool take_live_chunks() {
      const JournalledSlice& slice = simulation.slices_[live_slice];
      if (!awaited_chunks) {
        if (std::exchange(is_awaiting_hashes, true)) return false;
        cache->handle_request(kHashRequester,
                              simulation.make_request(live_slice, selection, ChunkRequestKind::kHashes));
        return false;
      }
      for (; !awaited_chunks->empty(); awaited_chunks->pop_back()) {
        const FeedReceiver::ChunkResult result = receiver->take_chunk(awaited_chunks->back(), simulation.now_);
        if (std::holds_alternative<std::monostate>(result)) return false;
        if (const auto* failure = std::get_if<PartitionFailure>(&result)) throw Error("{}", failure->message);
        slice.check_messages(awaited_chunks->back().partition, selection, std::get<Bytes>(result));
      }
      awaited_chunks.reset();
      return true;
    }

    void count_records(const ChunkReply& reply) {
      for (const ChunkRecord& record : reply.records) {
        if (!received_records.emplace(reply.slice_index, record.partition).second)
          ++simulation.outcome_.repeated_record_count;
      }
    }

    void send_request(PublisherIndex parent, const ChunkRequest& request) override {
      if (parents.try_emplace(parent, false).second) connect_parent(parent);
      Machine& target = simulation.machines_[parent];
      if (parents[parent]) send_to(target, [this, &target, request] { target.cache->handle_request(index, request); });
    }

    void read_journal(SliceIndex slice_index, const PartitionSet& read_partitions) override {
      if (simulation.now_ < simulation.get_commit_time(slice_index))
        throw Error("slice {} is uncommitted", slice_index);
      ChunkReply reply{slice_index};
      for (const auto& [partition, record] : simulation.slices_[slice_index].records) {
        if (!read_partitions[partition]) continue;
        reply.records.push_back({partition, record});
        simulation.outcome_.journal_size += record.size();
      }
      count_records(reply);
      send_to(*this, [this, reply] { cache->handle_journal_reply(reply); });
    }

    void send_reply(RequesterId requester_id, const ChunkReply& reply) override {
      const Bytes frame = encode_value(reply);
      if (requester_id == kLiveRequester) {
        send_on_last_hop([this, frame] {
          is_live_waiting = false;
          publisher->handle_chunks(decode_value<ChunkReply>(frame), 1);
        });
      } else if (requester_id == kHashRequester) {
        send_on_last_hop([this, frame] {
          const auto hashes = decode_value<ChunkReply>(frame);
          if (is_awaiting_hashes && hashes.slice_index == live_slice) request_live_slice(hashes);
        });
      } else if (requester_id == kSimRequester) {
        const JournalledSlice& slice = simulation.slices_[sim_slice];
        const ChunkSelection sim_selection = get_sim_selection();
        const std::vector<ChunkInfo> infos = slice.manifest.select_chunks(sim_selection.get_partitions());
        const ChunkArray chunks = decode_chunk_reply(reply, infos, sim_selection, 1);
        for (const ChunkInfo& info : infos) slice.check_messages(info.partition, sim_selection, chunks[info.partition]);
        const Timestamp time = simulation.now_ + index % 2 * simulation.scenario_.sim_delay;
        simulation.events_.emplace(time, [this, count = incarnation] {
          if (count != incarnation) return;
          send_to(*this, [this] {
            is_sim_waiting = false;
            simulation.finish_slice(sim_slice);
          });
        });
      } else {
        forward_reply(simulation.machines_[requester_id], reply, frame);
      }
    }

    void forward_reply(Machine& child, const ChunkReply& reply, Bytes frame) {
      ++simulation.branches_[reply.is_pending        ? "pending"
                             : reply.records.empty() ? "evicted at the parent"
                                                     : "forwarded"];
      for (const ChunkRecord& record : reply.records)
        simulation.outcome_.sent_sizes[reply.slice_index][index] += record.bytes.size();
      child.count_records(reply);
      if (!reply.records.empty() && simulation.random_.draw_boolean(simulation.scenario_.corruption)) {
        ++simulation.branches_["damaged record"];
        const ByteSpan record = decode_value<ChunkReply>(frame).records.back().bytes;
        ++frame[record.data() - frame.data() + record.size() / 2];
      }
      send_to(child, [this, &child, frame] {
        if (child.parents.contains(index)) child.cache->handle_parent_reply(index, decode_value<ChunkReply>(frame));
      });
    }

    void send_packet(Endpoint, const moldudp64::Header& header, ByteSpan blocks) override {
      send_on_last_hop([this, packet = encode_packet(header, blocks)] {
        injector.pass_packet(packet, [this](ByteSpan bytes) { receiver->handle_packet(bytes); });
      });
    }

    void send_message(SubscriberId, const FeedEngineMessage& message) override {
      send_on_last_hop([this, message] { receiver->handle_message(message, simulation.now_); });
    }

    void send_rerequest(const moldudp64::Header& request) override {
      ++simulation.outcome_.gap_request_count;
      send_on_last_hop(
          [this, request] { publisher->handle_rerequest({}, encode_rerequest(request), simulation.now_); });
    }

    void send_message(const FeedHostMessage& message) override {
      simulation.branches_["replay"] += std::holds_alternative<FeedReplayRequest>(message);
      send_on_last_hop([this, message] { publisher->handle_message(message); });
    }

    DistributionSimulation& simulation;
    const PublisherIndex index;
    const ChunkSelection selection;
    PacketFaultInjector injector;
    std::optional<ChunkCache> cache;  // Absent while the publisher is down.
    std::optional<HostPublisher> publisher;
    std::optional<FeedReceiver> receiver;
    std::uint64_t incarnation = 0;
    std::uint64_t host_connection = 0;
    std::map<PublisherIndex, bool> parents;  // Whether each is connected.
    std::map<PublisherIndex, Timestamp> arrival_times;
    Timestamp stall_end_time = 0;
    Wakeup wakeup;
    SliceIndex manifest_count = 0;
    SliceIndex live_slice = 0;
    SliceIndex sim_slice = 0;
    bool is_live_waiting = false;  // For the cache.
    bool is_sim_waiting = false;
    bool is_awaiting_hashes = false;
    std::optional<std::vector<SelectedChunkInfo>> awaited_chunks;
    std::set<std::pair<SliceIndex, PartitionId>> received_records;
  };

  ChunkRequest make_request(SliceIndex index, const ChunkSelection& selection,
                            ChunkRequestKind kind = ChunkRequestKind::kMessages) const {
    return {index, selection, get_partitions(slices_[index].manifest.chunks), kind};
  }

  Timestamp get_commit_time(SliceIndex index) const {
    return static_cast<Timestamp>(index) * scenario_.commit_interval;
  }

  bool is_link_cut(PublisherIndex source, PublisherIndex target) const {
    const bool is_isolated = scenario_.isolated_machine == source || scenario_.isolated_machine == target;
    return source != target && (is_isolated || cut_links_.contains({source, target}));
  }

  void finish_slice(SliceIndex& consumer_slice) {
    if (++consumer_slice == slices_.size()) ++finished_consumer_count_;
  }

  void inject_fault() {
    Machine& machine = machines_[random_.draw_below(machines_.size())];
    if (const std::uint64_t kind = random_.draw_below(4); kind == 0) {
      ++branches_["cut link"];
      cut_links_.emplace(machine.index, random_.draw_below(machines_.size()));
    } else if (kind == 1) {
      ++branches_["host restart"];
      machine.restart_host();
    } else if (kind == 2) {
      ++branches_["stall"];
      machine.stall_end_time = now_ + draw_duration(5 * kSecond);
    } else if (machine.cache) {
      ++branches_["publisher crash"];
      machine.stop_publisher();
      events_.emplace(now_ + draw_duration(2 * kSecond), [&machine] { machine.start_publisher(); });
    }
  }

  const std::vector<JournalledSlice>& slices_;
  const DistributionScenario scenario_;
  BranchCounts& branches_;
  std::deque<Machine> machines_;
  std::set<std::pair<PublisherIndex, PublisherIndex>> cut_links_;
  std::size_t finished_consumer_count_ = 0;
  DistributionOutcome outcome_;
};

}  // namespace lomond
