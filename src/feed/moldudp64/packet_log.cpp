#include "feed/moldudp64/packet_log.h"

#include "base/error.h"
#include "base/planted_bug.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

Timestamp get_first_timestamp(const LoggedPacket* packet) {
  return (*itch::MessageRange(packet->blocks).begin()).get_timestamp();
}

}  // namespace

PacketLog::PacketLog(const PartitionSet& partitions, const Catalog& catalog) : next_slice_(catalog.get_slice_count()) {
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (partitions[partition]) sessions_[partition].first_sequence = catalog.get_next_sequence(partition);
  }
  if (catalog.is_complete()) tape_end_time_ = 0;
}

void PacketLog::skip_to_slice(const SliceManifest& manifest) {
  release_slices(next_slice_);
  next_slice_ = manifest.info.index;
  for (const ChunkInfo& info : manifest.chunks) sessions_.at(info.partition).first_sequence = info.first_sequence;
}

void PacketLog::add_slice(const SliceManifest& manifest, std::shared_ptr<const ChunkArray> chunks) {
  LOMOND_CHECK(manifest.info.index == next_slice_, "published slice {}; expected {}", manifest.info.index, next_slice_);
  std::array<std::size_t, kPartitionCount> offsets{};
  const auto add_tick = [&](const std::vector<ChunkInfo>& infos, Timestamp due_time) {
    for (const ChunkInfo& info : infos) {
      if (!has_partition(info.partition)) continue;
      const ByteSpan remainder = ByteSpan((*chunks)[info.partition]).subspan(offsets[info.partition]);
      LOMOND_CHECK(info.byte_count <= remainder.size(), "slice {} lacks bytes of partition {}", manifest.info.index,
                   info.partition);
      add_packets(info, remainder.first(info.byte_count), due_time);
      offsets[info.partition] += info.byte_count;
    }
    if (manifest.info.is_last) tape_end_time_ = due_time;
  };
  if (manifest.ticks.empty()) add_tick(manifest.chunks, 0);
  for (const TickInfo& tick : manifest.ticks) add_tick(tick.chunks, tick.due_time);
  slices_.push_back({manifest.info, manifest.start_time, manifest.ticks.empty() ? 0 : manifest.ticks.back().due_time,
                     first_index_ + packets_.size(), std::move(chunks)});
  ++next_slice_;
  advance_time(tape_time_);
}

void PacketLog::add_packets(const ChunkInfo& info, ByteSpan blocks, Timestamp due_time) {
  Session& session = sessions_.at(info.partition);
  for (FeedSequence sequence = info.first_sequence; !blocks.empty();) {
    const auto prefix = moldudp64::find_block_prefix(blocks, std::max(kMaxBlocksSize, wire::get_frame_size(blocks)));
    LOMOND_CHECK(prefix.count > 0, "message {} of partition {} is truncated", sequence, info.partition);
    const bool is_lost =
        is_bug_planted("lose_feed_range") && info.partition == 1 && next_slice_ == 2 && sequence == info.first_sequence;
    packets_.push_back({info.partition, prefix.count, is_lost, sequence, due_time, prefix.blocks});
    session.packets.push_back(&packets_.back());
    sequence += prefix.count;
    blocks = blocks.subspan(prefix.blocks.size());
  }
}

void PacketLog::release_slices(SliceIndex index) {
  for (; !slices_.empty() && slices_.front().info.index < index; slices_.pop_front()) {
    while (first_index_ < slices_.front().end_index) {
      Session& session = sessions_.at(packets_.front().partition);
      session.first_sequence = packets_.front().get_end_sequence();
      session.packets.pop_front();
      packets_.pop_front();
      ++first_index_;
    }
  }
  due_end_index_ = std::max(due_end_index_, first_index_);
}

void PacketLog::advance_time(Timestamp tape_time) {
  tape_time_ = std::max(tape_time_, tape_time);
  while (due_end_index_ < first_index_ + packets_.size() && get_packet(due_end_index_).due_time <= tape_time_) {
    ++due_end_index_;
  }
}

Timestamp PacketLog::get_next_due_time() const {
  if (due_end_index_ < first_index_ + packets_.size()) return get_packet(due_end_index_).due_time;
  return has_ended() ? kNever : tape_end_time_.value_or(kNever);
}

SliceIndex PacketLog::find_sending_slice(std::uint64_t packet_index) const {
  if (slices_.empty()) return next_slice_;
  const auto is_sent = [&](const HeldSlice& held) {
    return held.end_index <= packet_index && held.due_time <= tape_time_;
  };
  return std::partition_point(slices_.begin(), slices_.end() - 1, is_sent)->info.index;
}

bool PacketLog::is_forgotten(PartitionId partition, FeedSequence sequence) const {
  const Session& session = sessions_.at(partition);
  const auto position = session.find_packet(sequence);
  return sequence < session.first_sequence ||
         (is_bug_planted("lose_feed_range") && position != session.packets.end() && (*position)->is_lost);
}

std::uint16_t PacketLog::copy_messages(PartitionId partition, FeedSequence first_sequence, std::uint16_t max_count,
                                       std::size_t max_size, Bytes& output) const {
  const Session& session = sessions_.at(partition);
  if (first_sequence < session.first_sequence) return 0;
  std::uint16_t count = 0;
  for (auto position = session.find_packet(first_sequence); position != session.packets.end(); ++position) {
    const LoggedPacket& packet = **position;
    if (packet.due_time > tape_time_ || (is_bug_planted("lose_feed_range") && packet.is_lost)) break;
    ByteSpan blocks = packet.blocks;
    const auto skip_count = static_cast<std::uint16_t>(first_sequence + count - packet.first_sequence);
    blocks = blocks.subspan(moldudp64::find_block_prefix(blocks, blocks.size(), skip_count).blocks.size());
    const auto prefix = moldudp64::find_block_prefix(blocks, max_size, max_count - count);
    append_bytes(output, prefix.blocks);
    count += prefix.count;
    max_size -= prefix.blocks.size();
    if (prefix.blocks.size() < blocks.size()) break;
  }
  return count;
}

std::optional<SnapshotPosition> PacketLog::find_snapshot_position(PartitionId partition,
                                                                  std::optional<Timestamp> time) const {
  if (slices_.empty() && tape_end_time_) throw Error("the feed has ended");
  if (slices_.empty()) return std::nullopt;
  const Session& session = sessions_.at(partition);
  const SliceInfo& newest = slices_.back().info;
  const auto unsent = std::ranges::upper_bound(session.packets, tape_time_, {}, &LoggedPacket::due_time);
  const Timestamp published_time =
      std::min(tape_time_, unsent == session.packets.end() ? kNever : get_first_timestamp(*unsent) - 1);
  if (!time) {
    time = std::min(published_time, newest.end_time - 1);
    if (*time < slices_.front().start_time) return std::nullopt;
  }
  if (*time < slices_.front().start_time) {
    throw Error("time {} is no longer held; the oldest slice starts at {}", *time, slices_.front().start_time);
  }
  if (*time > published_time || (*time >= newest.end_time && !newest.is_last)) return std::nullopt;
  const auto slice = std::ranges::find_if(
      slices_, [&](const HeldSlice& held) { return *time < held.info.end_time || held.info.is_last; });
  return SnapshotPosition{slice->info.index, *time, find_sequence_after(session, *time)};
}

FeedSequence PacketLog::find_sequence_after(const Session& session, Timestamp time) {
  const auto later_packet = std::ranges::upper_bound(session.packets, time, {}, get_first_timestamp);
  if (later_packet == session.packets.begin()) return session.first_sequence;
  const LoggedPacket& packet = **std::prev(later_packet);
  FeedSequence sequence = packet.first_sequence;
  for (const itch::MessageView message : itch::MessageRange(packet.blocks)) sequence += message.get_timestamp() <= time;
  return sequence;
}

}  // namespace lomond
