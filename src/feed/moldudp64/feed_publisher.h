// The sender's side of the live feed as a state machine without I/O.
#pragma once

#include "feed/moldudp64/packet_log.h"

namespace lomond {

using SubscriberId = std::uint64_t;

class PublisherOutput {
 public:
  virtual ~PublisherOutput() = default;

  virtual void send_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan blocks) = 0;
  // A message that overtakes earlier packets causes needless re-requests.
  virtual void send_message(SubscriberId subscriber_id, const FeedEngineMessage& message) = 0;
};

struct PublisherConfig {
  std::string run_tag;
  std::optional<Endpoint> multicast_group;
  Duration credit_timeout = 0;  // How long multicast waits for a subscriber that has no credit.
};

// Every subscriber has its own cursor in the log. A multicast packet advances the cursors that are level with it, and
// the others catch up by unicast, so a late or stalled subscriber loses no packets.
class FeedPublisher {
 public:
  // Packets per destination and call. Re-requests wait for the end of a burst.
  static constexpr std::uint64_t kMaxBurstSize = 128;
  static constexpr std::uint32_t kMaxRerequestsPerPeriod = 500;  // Per source and kRerequestLimitPeriod.
  static constexpr std::size_t kMaxReplaySize = 256 << 10;

  FeedPublisher(const PacketLog& log, PublisherConfig config, PublisherOutput& output);

  // Throws Error if the message names a partition of another engine.
  void handle_message(SubscriberId subscriber_id, const FeedHostMessage& message);
  void remove_subscriber(SubscriberId subscriber_id) { subscribers_.erase(subscriber_id); }
  bool has_subscriber_at(std::uint32_t address) const;
  // Sends at most one packet. The caller has checked that `source` may be answered.
  void handle_rerequest(Endpoint source, ByteSpan datagram, Timestamp now);
  // Call it after a message or a change to the log, and at the time that it returns.
  Timestamp send_packets(Timestamp now);
  // Both refer to the multicast group. Without one, a packet counts as sent when it is due.
  SliceIndex find_sending_slice() const {
    return log_.find_sending_slice(group_ ? group_->cursor : log_.get_due_end_index());
  }
  bool has_sent_end() const { return group_ ? group_->is_end_sent : log_.has_ended(); }

 private:
  // A subscriber, or the multicast group.
  struct Destination {
    Endpoint endpoint;
    std::uint64_t cursor = 0;                                    // The next packet of the log.
    std::array<FeedSequence, kPartitionCount> next_sequences{};  // 0 if the partition is not subscribed.
    PartitionSet unreported_partitions;
    bool is_end_sent = false;

    // Returns whether the partition is subscribed and was behind `sequence`.
    bool advance_sequence(PartitionId partition, FeedSequence sequence);
  };

  struct Subscriber : Destination {
    std::uint32_t credit = 0;
    std::uint64_t sent_count = 0;
    std::uint64_t reported_count = 0;
    std::uint64_t acknowledged_count = 0;
    Timestamp last_send_time = 0;

    bool has_credit() const { return sent_count - acknowledged_count < credit; }
  };

  void handle_subscription(Subscriber& subscriber, const FeedSubscription& subscription);
  FeedReplayReply read_range(const FeedReplayRequest& request, std::size_t max_size) const;
  void check_partition(PartitionId partition) const;
  void skip_released_packets(Destination& destination) const;
  bool send_unicast(Subscriber& subscriber, Timestamp now);
  Timestamp send_multicast(Timestamp now);
  void send_logged_packet(Endpoint endpoint, const LoggedPacket& packet);
  void send_heartbeats(Destination& destination, bool is_due);
  void send_progress(SubscriberId subscriber_id, Subscriber& subscriber);

  const PacketLog& log_;
  PublisherConfig config_;
  PublisherOutput& output_;
  std::array<moldudp64::Session, kPartitionCount> session_fields_{};
  std::optional<Destination> group_;
  std::map<SubscriberId, Subscriber> subscribers_;
  Timestamp heartbeat_time_ = 0;
  Timestamp rate_period_end_ = 0;
  std::map<Endpoint, std::uint32_t> rerequest_counts_;  // In the current period.
};

}  // namespace lomond
