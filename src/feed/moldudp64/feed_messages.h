// The control and replay protocol between a host and an engine or publisher, which runs over one authenticated channel.
#pragma once

#include <variant>

#include "base/codec.h"
#include "feed/feed_config.h"
#include "feed/storage/chunk_selection.h"
#include "protocol/moldudp64.h"

namespace lomond {

// A 1,500-byte MTU less the IPv4, UDP and MoldUDP64 headers.
inline constexpr std::size_t kMaxBlocksSize = 1500 - 20 - 8 - moldudp64::kHeaderSize;

struct SessionPosition {
  PartitionId partition = 0;
  FeedSequence next_sequence = 0;
};

// Subscribes, and returns credit. Each one states everything, so it also starts a new connection.
struct FeedSubscription {
  Endpoint endpoint;                       // For unicast packets.
  std::uint32_t credit = 0;                // The maximum number of unacknowledged packets.
  std::uint64_t acknowledged_count = 0;    // The packet_count of the latest FeedProgress.
  std::vector<SessionPosition> positions;  // The host has, or will request, everything before these.
};

// Follows each burst of packets. Whatever the host then lacks before `positions` is a gap.
struct FeedProgress {
  std::uint64_t packet_count = 0;  // Sent during this connection.
  std::vector<SessionPosition> positions;
};

struct FeedReplayRequest {
  PartitionId partition = 0;
  FeedSequence first_sequence = 0;
  std::uint16_t message_count = 0;
};

// Holds a prefix of the requested range, which is empty if the engine has not published it yet.
struct FeedReplayReply {
  PartitionId partition = 0;
  FeedSequence first_sequence = 0;
  bool is_refused = false;  // The engine no longer holds first_sequence.
  std::uint16_t message_count = 0;
  Bytes blocks;
};

// Asks for a chunk of any slice, also outside the engine's window. Only a channel without a subscription sends it.
struct FeedReloadRequest {
  PartitionId partition = 0;
  SliceIndex slice_index = 0;
  std::optional<Timestamp> snapshot_time;  // Selects the snapshot chunk at this time of the slice instead.
};

// A frame of its own, not a FeedEngineMessage.
struct FeedReloadReply {
  PartitionId partition = 0;
  Bytes chunk;
};

// Asks a publisher to send the selected messages of a slice, and to release the previous slice.
struct FeedSliceRequest {
  SliceInfo info;
  PartitionMask nonempty_partitions;
  ChunkSelection selection;
  std::vector<ChunkInfo> chunks;  // As in SelectedChunkInfo. A session numbers only the messages that are selected.
};

using FeedHostMessage = std::variant<FeedSubscription, FeedReplayRequest, FeedReloadRequest, FeedSliceRequest>;
using FeedEngineMessage = std::variant<FeedProgress, FeedReplayReply>;

inline moldudp64::Session make_session_field(std::string_view run_tag, PartitionId partition) {
  return wire::pad_right<sizeof(moldudp64::Session)>(get_session_name(run_tag, partition));
}

inline std::optional<PartitionId> parse_session_field(std::string_view run_tag, const moldudp64::Session& session) {
  return parse_session_name(run_tag, {session.data(), session.size()});
}

}  // namespace lomond
