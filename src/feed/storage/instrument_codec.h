// Compresses the messages of one instrument. It has no tables to build, so a short sequence costs no more time per
// message than a long one. See journal/decisions/feed-by-instrument.md and packed-feed.md.
#pragma once

#include "book/slice.h"

namespace lomond {

// Bounds what a damaged record can make its reader allocate.
inline constexpr std::size_t kMaxChunkSize = std::size_t{1} << 31;

constexpr std::uint64_t encode_zigzag(std::uint64_t value) { return value << 1 ^ (0 - (value >> 63)); }
constexpr std::uint64_t decode_zigzag(std::uint64_t value) { return value >> 1 ^ (0 - (value & 1)); }

enum class InstrumentEncoding : std::uint8_t {
  kByteAligned,  // Earlier builds wrote it.
  kBitPacked,
};

// Returns the bit-packed encoding. Requires whole framed ITCH messages with valid lengths and one stock locate.
Bytes encode_instrument_messages(ByteSpan messages);
// Fills `messages` and returns their count. Throws Error unless `encoding` has exactly that many bytes of them.
std::uint32_t decode_instrument_messages(ByteSpan encoding, Locate locate, std::span<std::uint8_t> messages,
                                         InstrumentEncoding kind = InstrumentEncoding::kBitPacked);

}  // namespace lomond
