// The evidence on captured packets that are truncated within their MoldUDP64 header.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace lomond {

// Such packets to one destination. Each may follow any number of lost or late packets, so it may hold a capture's last
// messages, unless a later heartbeat or a gap in its channel accounts for it.
class UnnumberedPackets {
 public:
  // channel_end is the sequence number after those that the destination's channel has shown.
  void add_packet(std::uint64_t channel_end) {
    ++pending_count_;
    min_sequence_ = channel_end;
    heartbeat_sequence_ = 0;
  }

  // Takes each header of the destination's channel, with the channel's end before that header.
  void add_header(std::uint64_t sequence, std::uint64_t message_count, std::uint64_t channel_end) {
    const auto gap = gap_starts_.upper_bound(sequence);
    // A late packet that fills a gap shows that the gap did not hold the truncated packets.
    has_surplus_packet_ |= message_count > 0 && gap != gap_starts_.end() && gap->second < sequence + message_count;
    if (pending_count_ == 0 || sequence + message_count <= channel_end) return;
    if (sequence >= channel_end + pending_count_) {
      gap_starts_[sequence] = channel_end;
    } else {
      has_surplus_packet_ = true;
    }
    pending_count_ = 0;
  }

  // Takes each heartbeat that states the end of a channel of the session. Another channel may lag.
  void add_heartbeat(std::uint64_t sequence, bool is_same_destination) {
    if (is_same_destination || sequence > min_sequence_) heartbeat_sequence_ = std::max(heartbeat_sequence_, sequence);
  }

  // Returns whether a packet may hold messages from end_sequence on, which is the end of all channels. With
  // is_end_expected, only a packet that followed the last message on its own channel counts.
  bool may_exceed(std::uint64_t end_sequence, bool is_end_expected) const {
    if (heartbeat_sequence_ >= end_sequence) return false;
    return min_sequence_ == end_sequence || (!is_end_expected && (pending_count_ > 0 || has_surplus_packet_));
  }

 private:
  std::uint64_t pending_count_ = 0;                    // Since the channel's end last advanced.
  std::uint64_t min_sequence_ = 0;                     // The channel's end at the latest packet.
  std::uint64_t heartbeat_sequence_ = 0;               // The greatest since the latest packet.
  std::map<std::uint64_t, std::uint64_t> gap_starts_;  // By their ends, of the gaps that account for packets.
  bool has_surplus_packet_ = false;                    // No gap accounts for it.
};

}  // namespace lomond
