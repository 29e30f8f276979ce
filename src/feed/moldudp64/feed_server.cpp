#include "feed/moldudp64/feed_server.h"

#include <sys/epoll.h>

#include "base/counters.h"
#include "feed/feed_intervals.h"
#include "feed/moldudp64/datagram_socket.h"
#include "feed/moldudp64/feed_publisher.h"
#include "io/network/server_key.h"

namespace lomond {
namespace {

// Several times what the outstanding replay requests of one host can amount to.
constexpr std::size_t kMaxBacklogSize = 64 << 20;

bool is_loopback(std::uint32_t address) { return address >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

PublisherConfig make_publisher_config(const FeedNetwork& network, std::uint32_t engine_index) {
  // In virtual time the window waits for the slowest host anyway. On the wall clock no host may delay another.
  PublisherConfig config{.run_tag = network.run_tag, .credit_timeout = network.pacing ? 0 : 200 * kMillisecond};
  if (network.multicast) config.multicast_group = get_engine_group(*network.multicast, engine_index);
  return config;
}

}  // namespace

class FeedServer::Implementation final : PublisherOutput {
 public:
  Implementation(EventLoop& loop, FeedServerSockets sockets, FeedServerConfig config, const Catalog& catalog)
      : loop_(loop),
        config_(std::move(config)),
        partitions_(get_engine_partitions(config_.engine_index, config_.network.engine_count)),
        log_(partitions_, catalog),
        publisher_(log_, make_publisher_config(config_.network, config_.engine_index), *this),
        socket_(std::move(sockets.rerequest)),
        send_timer_(loop, [this] { send_packets(); }),
        channels_(std::make_shared<ChannelServer>(
            loop, std::move(sockets.control),
            derive_server_key(config_.key, ServerKind::kEngineFeed, config_.engine_index),
            std::bind_front(&Implementation::handle_frame, this),
            std::bind_front(&FeedPublisher::remove_subscriber, &publisher_))),
        glimpse_(loop, std::move(sockets.glimpse), config_.network.run_tag, partitions_, config_.usernames,
                 config_.check_credentials, std::bind_front(&Implementation::take_snapshot, this),
                 config_.open_journal) {
    if (config_.network.multicast) {
      socket_.configure_multicast_output(config_.network.interface_address, config_.network.multicast->ttl);
    }
    loop_.watch_descriptor(socket_.get_descriptor(), EPOLLIN, [this](std::uint32_t) { answer_rerequests(); });
    send_timer_.schedule_once(0);
  }

  ~Implementation() override { loop_.unwatch_descriptor(socket_.get_descriptor()); }

  PacketLog& modify_log() {
    send_timer_.schedule_once(0);
    return log_;
  }

  const FeedPublisher& get_publisher() const { return publisher_; }

 private:
  void send_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan blocks) override {
    if (config_.has_port_per_session && IN_MULTICAST(destination.address)) {
      destination =
          get_session_group(destination, parse_session_field(config_.network.run_tag, header.session).value());
    }
    socket_.queue_packet(destination, header, blocks);
    ++packets_sent_;
  }

  void send_message(SubscriberId subscriber_id, const FeedEngineMessage& message) override {
    Channel& channel = *channels_->find_channel(subscriber_id);
    channel.send_message(message);
    if (channel.get_backlog_size() > kMaxBacklogSize) channel.close("the subscriber does not read its replies");
  }

  void handle_frame(SubscriberId subscriber_id, ByteSpan frame) {
    const auto message = decode_value<FeedHostMessage>(frame);
    if (const auto* request = std::get_if<FeedReloadRequest>(&message)) return reload_chunk(subscriber_id, *request);
    publisher_.handle_message(subscriber_id, message);
    send_timer_.schedule_once(0);
  }

  void reload_chunk(ChannelServer::ChannelId channel_id, const FeedReloadRequest& request) {
    config_.reload_chunk(request, [channel_id, channels = std::weak_ptr(channels_)](const FeedReloadReply& reply) {
      Channel* channel = channels.expired() ? nullptr : channels.lock()->find_channel(channel_id);
      if (channel != nullptr) channel->send_message(reply);
    });
  }

  void advance_tape_time() {
    log_.advance_time(config_.network.pacing ? config_.network.pacing->get_tape_time() : kNever);
  }

  void send_packets() {
    advance_tape_time();
    const Timestamp deadline = publisher_.send_packets(get_monotonic_time());
    socket_.flush_packets();
    const Duration tick_delay =
        config_.network.pacing ? config_.network.pacing->get_delay(log_.get_next_due_time()) : kNever;
    send_timer_.schedule_once(std::max(kMinSendDelay, std::min(deadline - get_monotonic_time(), tick_delay)));
  }

  // A source address can be forged, so replies go only to addresses that have proved themselves over TCP.
  void answer_rerequests() {
    const Timestamp now = get_monotonic_time();
    socket_.receive_packets([&](Endpoint source, ByteSpan datagram) {
      if (is_loopback(source.address) || publisher_.has_subscriber_at(source.address) ||
          glimpse_.has_login_from(source.address)) {
        publisher_.handle_rerequest(source, datagram, now);
      }
    });
    socket_.flush_packets();
  }

  std::optional<GlimpseSnapshot> take_snapshot(PartitionId partition, std::optional<Timestamp> time) {
    advance_tape_time();
    const std::optional<SnapshotPosition> position = log_.find_snapshot_position(partition, time);
    if (!position && time && config_.refuses_future_snapshots) throw Error("time {} is not published yet", *time);
    if (!position) return std::nullopt;
    if (position->next_sequence == 1) return GlimpseSnapshot{{}, 1};
    return GlimpseSnapshot{config_.write_snapshot(partition, position->slice, position->time), position->next_sequence,
                           position->time};
  }

  EventLoop& loop_;
  FeedServerConfig config_;
  PartitionSet partitions_;
  PacketLog log_;
  FeedPublisher publisher_;
  DatagramSocket socket_;
  Timer send_timer_;
  std::shared_ptr<ChannelServer> channels_;
  GlimpseServer glimpse_;
  Counter& packets_sent_ = get_counter("packets_sent");
};

FeedServer::FeedServer(EventLoop& loop, FeedServerSockets sockets, FeedServerConfig config, const Catalog& catalog)
    : implementation_(std::make_unique<Implementation>(loop, std::move(sockets), std::move(config), catalog)) {}

FeedServer::~FeedServer() = default;

void FeedServer::publish_slice(const SliceManifest& manifest, std::shared_ptr<const ChunkArray> chunks) {
  implementation_->modify_log().add_slice(manifest, std::move(chunks));
}

void FeedServer::release_slices(SliceIndex index) { implementation_->modify_log().release_slices(index); }

SliceIndex FeedServer::find_sending_slice() const { return implementation_->get_publisher().find_sending_slice(); }

bool FeedServer::has_sent_end() const { return implementation_->get_publisher().has_sent_end(); }

}  // namespace lomond
