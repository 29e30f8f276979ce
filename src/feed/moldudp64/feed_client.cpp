#include "feed/moldudp64/feed_client.h"

#include <sys/epoll.h>

#include <condition_variable>

#include "feed/feed_intervals.h"
#include "feed/moldudp64/datagram_socket.h"
#include "feed/moldudp64/feed_receiver.h"
#include "feed/moldudp64/packet_fault_injector.h"
#include "io/network/server_key.h"
#include "io/network/wait_monitor.h"

namespace lomond {

// Connects a FeedReceiver to one engine. Public members run on the consumer's thread, and private ones on the loop's.
// Each engine has its own sockets, which gives it its own buffer and stays below the limit of groups per socket.
class FeedClient::EngineLink final : ReceiverOutput {
 public:
  EngineLink(EventLoop& loop, const FeedClientConfig& config, std::uint32_t engine_index)
      : loop_(loop),
        config_(config),
        sockets_(open_sockets(config.network, engine_index)),
        fault_injector_(config.faults, engine_index),
        receiver_(
            {.run_tag = config.network.run_tag,
             .endpoint = get_local_endpoint(sockets_.front().get_descriptor()),
             .credit = std::max(4U, sockets_.front().get_packet_capacity()),
             .max_buffer_size = config.max_buffer_size / config.network.engine_count,
             // In virtual time the window hides the latency, and a busy machine makes short timeouts fire needlessly.
             .rerequest_timeout = (config.network.pacing ? 4 : 16) * kMillisecond},
            *this),
        retry_timer_(loop, [this] { update_receiver(); }),
        wait_monitor_(std::bind_front(config.resolve_engine, engine_index)) {
    if (config.publisher_source) sockets_.front().enable_coalescing();
    loop_.post_callback([this, engine_index] { connect(engine_index); });
  }

  void request_slice(const SliceManifest& manifest, const ChunkSelection& selection,
                     std::vector<SelectedChunkInfo>& infos) {
    const std::scoped_lock lock(mutex_);
    receiver_.request_slice(manifest, selection, infos);
  }

  void expect_chunk(const ChunkInfo& info) {
    const std::scoped_lock lock(mutex_);
    receiver_.expect_chunk(info);
  }

  // Wakes the receive thread if the consumer's calls have given it something to send.
  void start_requests() {
    const std::scoped_lock lock(mutex_);
    if (receiver_.needs_requests()) loop_.post_callback([this] { update_receiver(); });
  }

  FeedReceiver::ChunkResult wait_for_chunk(const SelectedChunkInfo& info, std::vector<RecoveredGap>& gaps) {
    for (;; start_requests()) {
      std::unique_lock lock(mutex_);
      awaited_chunk_ = &info;
      // A tick may not be due yet.
      if (!config_.network.pacing) wait_monitor_.begin_wait();
      chunk_condition_.wait(lock, [&] { return receiver_.is_chunk_ready(info); });
      wait_monitor_.end_wait();
      awaited_chunk_ = nullptr;
      FeedReceiver::ChunkResult result = receiver_.take_chunk(info, get_monotonic_time());
      if (std::holds_alternative<std::monostate>(result)) continue;
      gaps = receiver_.take_recovered_gaps(info);
      return result;
    }
  }

 private:
  // Returns the unicast socket, and then the multicast socket if there is one.
  static std::vector<DatagramSocket> open_sockets(const FeedNetwork& network, std::uint32_t engine_index) {
    std::vector<DatagramSocket> sockets;
    sockets.emplace_back(bind_udp({network.interface_address, 0}));
    if (network.multicast) {
      const Endpoint group = get_engine_group(*network.multicast, engine_index);
      sockets.emplace_back(bind_udp(group, true)).join_group(group.address, network.interface_address);
    }
    return sockets;
  }

  void connect(std::uint32_t engine_index) {
    // The progress report after each burst triggers the read of the multicast socket. Watching that socket too would
    // make the engine wake this thread for nearly every packet.
    loop_.watch_descriptor(sockets_.front().get_descriptor(), EPOLLIN, [this](std::uint32_t) { update_receiver(); });
    const SecretKey key = config_.publisher_source
                              ? derive_server_key(config_.key, ServerKind::kPublisherFeed, config_.publisher_index)
                              : derive_server_key(config_.key, ServerKind::kEngineFeed, engine_index);
    channel_.emplace(
        loop_, [this, engine_index] { return engine_endpoint_ = config_.resolve_engine(engine_index); }, key,
        [this] { update_receiver([&] { receiver_.handle_connect(); }); },
        [this](ByteSpan frame) {
          const auto message = decode_value<FeedEngineMessage>(frame);
          update_receiver([&] { receiver_.handle_message(message, get_monotonic_time()); });
        },
        [this] { update_receiver([&] { receiver_.handle_disconnect(); }); });
  }

  // Reads the sockets first, so that a packet which waits in a buffer is never taken for a gap.
  void update_receiver(const std::function<void()>& handle_event = {}) {
    const std::scoped_lock lock(mutex_);
    const DatagramSocket::Handler handle_datagram = [this](Endpoint, ByteSpan datagram) {
      ++packets_received_;
      fault_injector_.pass_packet(datagram, [this](ByteSpan packet) { receiver_.handle_packet(packet); });
    };
    for (DatagramSocket& socket : sockets_) socket.receive_packets(handle_datagram);
    if (handle_event) handle_event();

    const Timestamp now = get_monotonic_time();
    retry_timer_.schedule_once(std::min(receiver_.send_requests(now) - now, kMaxFeedReadInterval));
    sockets_.front().flush_packets();
    if (awaited_chunk_ != nullptr && receiver_.is_chunk_ready(*awaited_chunk_)) chunk_condition_.notify_one();
  }

  void send_rerequest(const moldudp64::Header& request) override {
    sockets_.front().queue_packet(engine_endpoint_, request, {});
  }

  void send_message(const FeedHostMessage& message) override { channel_->send_message(message); }

  EventLoop& loop_;
  const FeedClientConfig& config_;
  std::vector<DatagramSocket> sockets_;
  PacketFaultInjector fault_injector_;
  std::mutex mutex_;  // Guards receiver_ and awaited_chunk_.
  FeedReceiver receiver_;
  const ChunkInfo* awaited_chunk_ = nullptr;
  std::condition_variable chunk_condition_;
  Timer retry_timer_;
  WaitMonitor wait_monitor_;
  Endpoint engine_endpoint_;
  std::optional<ChannelClient> channel_;
  Counter& packets_received_ = get_counter("packets_received");
};

FeedClient::FeedClient(JournalStore& store, FeedClientConfig config)
    : config_(std::move(config)),
      manifest_source_(config_.manifest_source
                           ? config_.manifest_source
                           : std::make_shared<JournalChunkSource>(store, ReadMode::kFollow, config_.first_slice)),
      links_(config_.network.engine_count),
      receive_thread_([this] {
        while (!is_stopping_) loop_.run_once();
      }) {}

FeedClient::~FeedClient() {
  loop_.post_callback([this] { is_stopping_ = true; });
  receive_thread_.join();
}

const SliceManifest* FeedClient::read_manifest() {
  return config_.network.pacing ? read_tick_manifest() : slice_manifest_ = manifest_source_->read_manifest();
}

const SliceManifest* FeedClient::read_tick_manifest() {
  if (slice_manifest_ == nullptr || next_tick_index_ == slice_manifest_->ticks.size()) {
    slice_manifest_ = manifest_source_->read_manifest();
    next_tick_index_ = 0;
    if (slice_manifest_ == nullptr) return nullptr;
    LOMOND_CHECK(!slice_manifest_->ticks.empty(), "slice {} has no ticks", slice_manifest_->info.index);
  }
  tick_due_time_ = slice_manifest_->ticks[next_tick_index_].due_time;
  tick_manifest_ = make_tick_manifest(*slice_manifest_, next_tick_index_++, tick_count_++);
  return &tick_manifest_;
}

FeedClient::EngineLink& FeedClient::get_link(PartitionId partition) {
  const std::uint32_t engine_index = partition % config_.network.engine_count;
  if (!links_[engine_index]) links_[engine_index] = std::make_unique<EngineLink>(loop_, config_, engine_index);
  return *links_[engine_index];
}

SliceChunks FeedClient::read_chunks(const ChunkSelection& selection) {
  const std::optional<PacingClock>& pacing = config_.network.pacing;
  const SliceManifest& manifest = pacing ? tick_manifest_ : *slice_manifest_;
  std::vector<SelectedChunkInfo> infos;
  if (config_.publisher_source) {
    infos = config_.publisher_source->describe_chunks(selection);
    get_link(0).request_slice(manifest, selection, infos);
  } else {
    std::ranges::copy(manifest.select_chunks(selection.get_partitions()), std::back_inserter(infos));
  }
  for (const ChunkInfo& info : infos) get_link(info.partition).expect_chunk(info);
  for (const auto& link : links_) {
    if (link) link->start_requests();
  }

  SliceChunks slice;
  std::vector<RecoveredGap> gaps;
  for (const SelectedChunkInfo& info : infos) {
    FeedReceiver::ChunkResult result = get_link(info.partition).wait_for_chunk(info, gaps);
    if (Bytes* chunk = std::get_if<Bytes>(&result)) {
      slice.chunks[info.partition] = std::move(*chunk);
    } else {
      slice.failures.push_back(std::get<PartitionFailure>(result));
    }
    for (RecoveredGap& gap : gaps) {
      gap.slice_index = manifest.info.index;
      if (config_.on_gap) config_.on_gap(gap);
    }
  }
  // No packet paces a tick that has none of the requested partitions.
  while (pacing && infos.empty() && pacing->get_tape_time() < tick_due_time_) {
    sleep_for(pacing->get_delay(tick_due_time_));
  }
  return slice;
}

}  // namespace lomond
