#include "feed/moldudp64/feed_publisher.h"

#include "base/error.h"
#include "base/planted_bug.h"
#include "feed/feed_intervals.h"

namespace lomond {

bool FeedPublisher::Destination::advance_sequence(PartitionId partition, FeedSequence sequence) {
  if (next_sequences[partition] == 0 || next_sequences[partition] >= sequence) return false;
  next_sequences[partition] = sequence;
  unreported_partitions.set(partition);
  return true;
}

FeedPublisher::FeedPublisher(const PacketLog& log, PublisherConfig config, PublisherOutput& output)
    : log_(log), config_(std::move(config)), output_(output) {
  if (config_.multicast_group) group_ = Destination{.endpoint = *config_.multicast_group};
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (!log_.has_partition(partition)) continue;
    session_fields_[partition] = make_session_field(config_.run_tag, partition);
    if (group_) group_->next_sequences[partition] = log_.get_first_held_sequence(partition);
  }
}

void FeedPublisher::handle_message(SubscriberId subscriber_id, const FeedHostMessage& message) {
  if (const auto* request = std::get_if<FeedReplayRequest>(&message)) {
    check_partition(request->partition);
    output_.send_message(subscriber_id, read_range(*request, kMaxReplaySize));
  } else if (const auto* subscription = std::get_if<FeedSubscription>(&message)) {
    handle_subscription(subscribers_[subscriber_id], *subscription);
  } else {
    throw Error("this node does not serve feed messages of type {}", message.index());
  }
}

void FeedPublisher::handle_subscription(Subscriber& subscriber, const FeedSubscription& subscription) {
  subscriber.endpoint = subscription.endpoint;
  subscriber.credit = subscription.credit;
  subscriber.acknowledged_count = subscription.acknowledged_count;
  for (const auto& [partition, next_sequence] : subscription.positions) {
    check_partition(partition);
    if (subscriber.next_sequences[partition] == 0) subscriber.cursor = 0;
    subscriber.next_sequences[partition] = std::max(subscriber.next_sequences[partition], next_sequence);
    subscriber.advance_sequence(partition, log_.get_first_held_sequence(partition));
  }
}

void FeedPublisher::check_partition(PartitionId partition) const {
  if (!log_.has_partition(partition)) throw Error("partition {} belongs to another engine", partition);
}

bool FeedPublisher::has_subscriber_at(std::uint32_t address) const {
  return std::ranges::any_of(subscribers_, [&](const auto& entry) { return entry.second.endpoint.address == address; });
}

FeedReplayReply FeedPublisher::read_range(const FeedReplayRequest& request, std::size_t max_size) const {
  const auto& [partition, first_sequence, message_count] = request;
  FeedReplayReply reply{partition, first_sequence, log_.is_forgotten(partition, first_sequence)};
  reply.message_count = log_.copy_messages(partition, first_sequence, message_count, max_size, reply.blocks);
  return reply;
}

void FeedPublisher::handle_rerequest(Endpoint source, ByteSpan datagram, Timestamp now) {
  if (datagram.size() != moldudp64::kHeaderSize) return;
  const moldudp64::Header request = *moldudp64::parse_header(datagram);
  const std::optional<PartitionId> partition = parse_session_field(config_.run_tag, request.session);
  if (!partition || !log_.has_partition(*partition)) return;

  if (now >= rate_period_end_) {
    rerequest_counts_.clear();
    rate_period_end_ = now + kRerequestLimitPeriod;
  }
  if (++rerequest_counts_[source] > kMaxRerequestsPerPeriod) return;

  const FeedReplayReply reply = read_range({*partition, request.sequence, request.count}, kMaxBlocksSize);
  if (reply.message_count == 0) return;
  output_.send_packet(source, {request.session, request.sequence, reply.message_count}, reply.blocks);
}

Timestamp FeedPublisher::send_packets(Timestamp now) {
  if (group_) skip_released_packets(*group_);
  bool has_more_unicast = false;
  for (auto& [subscriber_id, subscriber] : subscribers_) {
    skip_released_packets(subscriber);
    has_more_unicast |= send_unicast(subscriber, now);
  }
  Timestamp deadline = has_more_unicast ? now : kNever;
  // If multicast may wait, it lets subscribers catch up, which receive everything twice until then.
  if (group_ && !(has_more_unicast && config_.credit_timeout > 0)) deadline = std::min(deadline, send_multicast(now));

  const bool is_heartbeat_due = now >= heartbeat_time_;
  if (is_heartbeat_due) heartbeat_time_ = now + kFeedHeartbeatPeriod;
  if (group_) send_heartbeats(*group_, is_heartbeat_due);
  for (auto& [subscriber_id, subscriber] : subscribers_) {
    if (!group_ && subscriber.has_credit()) send_heartbeats(subscriber, is_heartbeat_due);
    send_progress(subscriber_id, subscriber);
  }
  return std::min(deadline, heartbeat_time_);
}

// A subscriber sees the skipped messages as a gap, requests them, and is refused.
void FeedPublisher::skip_released_packets(Destination& destination) const {
  if (destination.cursor >= log_.get_first_index()) return;
  destination.cursor = log_.get_first_index();
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (destination.next_sequences[partition] == 0) continue;
    destination.advance_sequence(partition, log_.get_first_held_sequence(partition));
  }
}

// Returns whether it stopped at the burst limit.
bool FeedPublisher::send_unicast(Subscriber& subscriber, Timestamp now) {
  const std::uint64_t end_index = group_ ? group_->cursor : log_.get_due_end_index();
  const std::uint64_t burst_end = subscriber.sent_count + kMaxBurstSize;
  while (subscriber.cursor < end_index && subscriber.has_credit()) {
    if (subscriber.sent_count == burst_end) return true;
    const LoggedPacket& packet = log_.get_packet(subscriber.cursor++);
    if (!subscriber.advance_sequence(packet.partition, packet.get_end_sequence())) continue;
    send_logged_packet(subscriber.endpoint, packet);
    ++subscriber.sent_count;
    subscriber.last_send_time = now;
  }
  return false;
}

// Returns the time at which it can continue without new credit, or kNever if nothing is left.
Timestamp FeedPublisher::send_multicast(Timestamp now) {
  const std::uint64_t burst_end = group_->cursor + kMaxBurstSize;
  for (; group_->cursor < log_.get_due_end_index(); ++group_->cursor) {
    if (group_->cursor == burst_end) return now;
    for (const auto& [subscriber_id, subscriber] : subscribers_) {
      const Timestamp deadline = subscriber.last_send_time + config_.credit_timeout;
      if (!subscriber.has_credit() && now < deadline) return deadline;
    }
    const LoggedPacket& packet = log_.get_packet(group_->cursor);
    group_->advance_sequence(packet.partition, packet.get_end_sequence());
    send_logged_packet(group_->endpoint, packet);
    for (auto& [subscriber_id, subscriber] : subscribers_) {
      if (!subscriber.has_credit()) continue;
      // The packet occupies the socket buffer even if its partition is not subscribed.
      ++subscriber.sent_count;
      subscriber.last_send_time = now;
      if (subscriber.cursor != group_->cursor) continue;
      ++subscriber.cursor;
      subscriber.advance_sequence(packet.partition, packet.get_end_sequence());
    }
  }
  return kNever;
}

void FeedPublisher::send_logged_packet(Endpoint endpoint, const LoggedPacket& packet) {
  if (packet.blocks.size() > kMaxBlocksSize || (is_bug_planted("lose_feed_range") && packet.is_lost)) return;
  output_.send_packet(endpoint, {session_fields_[packet.partition], packet.first_sequence, packet.message_count},
                      packet.blocks);
}

void FeedPublisher::send_heartbeats(Destination& destination, bool is_due) {
  const bool is_end = log_.has_ended() && destination.cursor == log_.get_due_end_index();
  if (!is_due && (!is_end || destination.is_end_sent)) return;
  destination.is_end_sent = is_end;
  const std::uint16_t count = is_end ? moldudp64::kEndOfSessionCount : moldudp64::kHeartbeatCount;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    // A session starts with its first message.
    if (const FeedSequence next_sequence = destination.next_sequences[partition]; next_sequence > 1) {
      output_.send_packet(destination.endpoint, {session_fields_[partition], next_sequence, count}, {});
    }
  }
}

void FeedPublisher::send_progress(SubscriberId subscriber_id, Subscriber& subscriber) {
  if (subscriber.reported_count == subscriber.sent_count && subscriber.unreported_partitions.none()) return;
  FeedProgress progress{.packet_count = subscriber.sent_count};
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (!subscriber.unreported_partitions[partition]) continue;
    progress.positions.push_back({partition, subscriber.next_sequences[partition]});
  }
  subscriber.reported_count = subscriber.sent_count;
  subscriber.unreported_partitions.reset();
  output_.send_message(subscriber_id, std::move(progress));
}

}  // namespace lomond
