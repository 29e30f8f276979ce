// An engine's unreleased slices as MoldUDP64 packets, in the order in which they are sent.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "feed/moldudp64/feed_messages.h"

namespace lomond {

struct LoggedPacket {
  PartitionId partition = 0;
  std::uint16_t message_count = 0;
  bool is_lost = false;  // By the planted bug "lose_feed_range".
  FeedSequence first_sequence = 0;
  Timestamp due_time = 0;
  ByteSpan blocks;  // Exceeds kMaxBlocksSize only if it is one message, which then needs TCP replay.

  FeedSequence get_end_sequence() const { return first_sequence + message_count; }
};

struct SnapshotPosition {
  SliceIndex slice = 0;
  Timestamp time = 0;
  FeedSequence next_sequence = 0;  // Of the first message after `time`.
};

// Answers no query with messages that are not due.
class PacketLog {
 public:
  // `catalog` holds the slices that precede the first one to be added.
  PacketLog(const PartitionSet& partitions, const Catalog& catalog);
  // Accepts all partitions.
  PacketLog() : PacketLog(PartitionSet().set(), {}) {}

  // Releases all slices, and makes that of `manifest` the next one.
  void skip_to_slice(const SliceManifest& manifest);
  void add_slice(const SliceManifest& manifest, std::shared_ptr<const ChunkArray> chunks);
  void release_slices(SliceIndex index);
  // Makes the packets of all ticks up to tape_time due. In virtual time, pass kNever.
  void advance_time(Timestamp tape_time);

  // Packet indices are never reused. Those from get_first_index to get_due_end_index can be sent.
  std::uint64_t get_first_index() const { return first_index_; }
  std::uint64_t get_due_end_index() const { return due_end_index_; }
  const LoggedPacket& get_packet(std::uint64_t index) const { return packets_[index - first_index_]; }
  // Returns the tape time at which advance_time next has an effect, or kNever.
  Timestamp get_next_due_time() const;
  // Returns the first slice that has a packet from packet_index on or a tick that is not due, or else the newest slice.
  SliceIndex find_sending_slice(std::uint64_t packet_index) const;
  // Whether the whole tape is due.
  bool has_ended() const { return tape_end_time_ && *tape_end_time_ <= tape_time_; }

  bool has_partition(PartitionId partition) const { return sessions_.contains(partition); }
  FeedSequence get_first_held_sequence(PartitionId partition) const { return sessions_.at(partition).first_sequence; }
  // Whether the message will never be available again.
  bool is_forgotten(PartitionId partition, FeedSequence sequence) const;
  // Appends consecutive whole messages from first_sequence, up to max_count and max_size bytes. Returns their count.
  std::uint16_t copy_messages(PartitionId partition, FeedSequence first_sequence, std::uint16_t max_count,
                              std::size_t max_size, Bytes& output) const;
  // Without a time, selects the published position. Returns nullopt if the position is not published yet, and throws
  // Error if it has been released.
  std::optional<SnapshotPosition> find_snapshot_position(PartitionId partition, std::optional<Timestamp> time) const;

 private:
  struct HeldSlice {
    SliceInfo info;
    Timestamp start_time = 0;
    Timestamp due_time = 0;       // Of the last tick.
    std::uint64_t end_index = 0;  // Follows the last packet.
    std::shared_ptr<const ChunkArray> chunks;
  };

  struct Session {
    FeedSequence first_sequence = 0;
    std::deque<const LoggedPacket*> packets;

    // Returns the first packet that ends after `sequence`.
    auto find_packet(FeedSequence sequence) const {
      return std::ranges::upper_bound(packets, sequence, {}, &LoggedPacket::get_end_sequence);
    }
  };

  void add_packets(const ChunkInfo& info, ByteSpan blocks, Timestamp due_time);
  static FeedSequence find_sequence_after(const Session& session, Timestamp time);

  std::deque<HeldSlice> slices_;
  std::deque<LoggedPacket> packets_;
  std::map<PartitionId, Session> sessions_;
  SliceIndex next_slice_;
  std::uint64_t first_index_ = 0;
  std::uint64_t due_end_index_ = 0;
  Timestamp tape_time_ = -1;
  std::optional<Timestamp> tape_end_time_;  // When the last slice's last tick is due.
};

}  // namespace lomond
