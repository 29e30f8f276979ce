// Settings of the live feed.
#pragma once

#include "feed/storage/manifest.h"
#include "io/network/socket.h"

namespace lomond {

struct MulticastConfig {
  Endpoint first_group;  // Engine e sends to this address + e.
  int ttl = 0;
};

struct PacingClock {
  std::function<Timestamp()> get_tape_time;
  double speed = 1;  // Tape time per wall time.

  // Returns the wall time until the clock reaches tape_time, but at most 10 ms, because the clock may start or jump.
  Duration get_delay(Timestamp tape_time) const;
};

// What all engines and hosts of a run agree on, and this node's address.
struct FeedNetwork {
  std::string run_tag;  // Its first 7 characters, which must be printable and not spaces, start each session name.
  std::uint32_t engine_count = 1;
  std::uint32_t interface_address = INADDR_LOOPBACK;  // For unicast and multicast.
  std::optional<MulticastConfig> multicast;           // Absent for unicast.
  std::optional<PacingClock> pacing;                  // Absent in virtual time.
};

// Probabilities per received packet.
struct PacketFaultConfig {
  double loss = 0;
  double burst_loss = 0;  // The probability that a burst starts.
  std::uint32_t burst_length = 20;
  double duplication = 0;
  double reordering = 0;
  std::uint64_t seed = 0;
};

struct RecoveredGap {
  SliceIndex slice_index = 0;  // The first slice that was read after the recovery and reaches the gap.
  PartitionId partition = 0;
  FeedSequence first_sequence = 0;
  std::uint64_t message_count = 0;
  Duration recovery_latency = 0;
};

// Returns the name of a partition's MoldUDP64 and GLIMPSE session: 7 characters of the tag and 3 digits.
std::string get_session_name(std::string_view run_tag, PartitionId partition);
// Returns nullopt if `name` is not a session of this run.
std::optional<PartitionId> parse_session_name(std::string_view run_tag, std::string_view name);
// Partition p belongs to engine p % engine_count.
PartitionSet get_engine_partitions(std::uint32_t engine_index, std::uint32_t engine_count);
Endpoint get_engine_group(const MulticastConfig& multicast, std::uint32_t engine_index);

}  // namespace lomond
