// GLIMPSE 5.0: a snapshot is ITCH messages in SoupBinTCP sequenced packets, followed by End of Snapshot.
#pragma once

#include <optional>
#include <string>

#include "base/error.h"
#include "protocol/wire.h"

namespace lomond::glimpse {

inline constexpr char kEndOfSnapshot = 'G';
inline constexpr std::size_t kEndOfSnapshotSize = 21;

// Appends the message without framing. next_sequence is the first MoldUDP64 message that the snapshot excludes.
inline void append_end_of_snapshot(Bytes& output, std::uint64_t next_sequence) {
  wire::append_fields(output, kEndOfSnapshot, wire::pad_left<20>(std::to_string(next_sequence)));
}

// Returns next_sequence, or nullopt if `message` has another type. Throws Error on a malformed End of Snapshot.
inline std::optional<std::uint64_t> parse_end_of_snapshot(ByteSpan message) {
  if (message.empty() || message[0] != kEndOfSnapshot) return std::nullopt;
  if (message.size() != kEndOfSnapshotSize) {
    throw Error("GLIMPSE End of Snapshot has {} bytes; expected {}", message.size(), kEndOfSnapshotSize);
  }
  return wire::parse_number(to_text(message.subspan(1)), "GLIMPSE sequence number");
}

}  // namespace lomond::glimpse
