// MoldUDP64 1.00 packets. Message blocks have BinaryFILE framing, so a packet is a header and a part of a chunk.
#pragma once

#include <optional>

#include "protocol/wire.h"

namespace lomond::moldudp64 {

using Session = wire::Text<10>;

inline constexpr std::size_t kHeaderSize = 20;
inline constexpr std::uint16_t kHeartbeatCount = 0;
inline constexpr std::uint16_t kMaxMessageCount = 0xFFFE;
inline constexpr std::uint16_t kEndOfSessionCount = 0xFFFF;

// Requests, heartbeats and end-of-session packets consist of the header alone.
struct Header {
  Session session{};
  std::uint64_t sequence = 0;  // Of the first message, counted from 1; in a packet without messages, the next one.
  std::uint16_t count = 0;

  bool is_end_of_session() const { return count == kEndOfSessionCount; }
  std::uint16_t get_message_count() const { return is_end_of_session() ? 0 : count; }
  bool operator==(const Header&) const = default;
};

struct Packet {
  Header header;
  ByteSpan blocks;  // Points into the datagram.
};

inline void append_header(Bytes& output, const Header& header) {
  wire::append_fields(output, header.session, header.sequence, header.count);
}

// Returns nullopt if the datagram is shorter than a header.
inline std::optional<Header> parse_header(ByteSpan datagram) {
  if (datagram.size() < kHeaderSize) return std::nullopt;
  return Header{wire::load_field<Session>(datagram.data()), wire::load_field<std::uint64_t>(&datagram[10]),
                wire::load_field<std::uint16_t>(&datagram[18])};
}

struct BlockPrefix {
  ByteSpan blocks;
  std::uint16_t count = 0;
};

// Returns the longest prefix of `input` that has only whole blocks, at most max_size bytes and at most max_count
// blocks.
inline BlockPrefix find_block_prefix(ByteSpan input, std::size_t max_size, std::uint16_t max_count = kMaxMessageCount) {
  input = input.first(std::min(input.size(), max_size));
  std::size_t size = 0;
  std::uint16_t count = 0;
  for (; count < max_count; ++count) {
    const std::size_t block_size = wire::get_frame_size(input.subspan(size));
    if (block_size == 0) break;
    size += block_size;
  }
  return {input.first(size), count};
}

// Parses a downstream packet. Returns nullopt unless the blocks fill the datagram and agree with the header's count.
inline std::optional<Packet> parse_packet(ByteSpan datagram) {
  const std::optional<Header> header = parse_header(datagram);
  if (!header) return std::nullopt;
  const ByteSpan blocks = datagram.subspan(kHeaderSize);
  const BlockPrefix prefix = find_block_prefix(blocks, blocks.size());
  if (prefix.count != header->get_message_count() || prefix.blocks.size() != blocks.size()) return std::nullopt;
  return Packet{*header, blocks};
}

}  // namespace lomond::moldudp64
