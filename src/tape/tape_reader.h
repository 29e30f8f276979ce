// Streams an ITCH 5.0 BinaryFILE or packet capture that is plain, gzip or zstd.
#pragma once

#include <memory>
#include <optional>

#include "lomond/types.h"
#include "tape/byte_source.h"

namespace lomond {

// The jitter of a recorder: how far a timestamp may be below the highest before it. Consumers raise such a timestamp to
// that maximum, so one that is too late would otherwise stop the clock for all the messages that follow it.
inline constexpr Duration kMaxTimestampRegression = 100 * kMillisecond;

// The start of a message. Both fields count from 0, and byte_offset refers to the uncompressed data.
struct TapePosition {
  std::uint64_t byte_offset = 0;
  std::uint64_t message_index = 0;

  bool operator==(const TapePosition&) const = default;
};

// One or more whole framed messages with valid lengths; iterate with itch::MessageRange.
struct TapeBlock {
  TapePosition position;          // Of the first message.
  std::span<std::uint8_t> bytes;  // Valid until the next read_block(). The caller may modify them.
  std::size_t message_count = 0;
};

// Throws an InputError that names the file and the position.
[[noreturn]] void throw_tape_error(const Path& path, TapePosition position, std::string_view description);

// Validates framing, lengths and timestamps, but not the consistency of orders. Unknown types pass through.
// An invalid tape throws InputError after the valid messages that precede the fault have been returned.
class TapeReader {
 public:
  // `digest`, unless it is null, receives the file's bytes as they are read, and outlives the reader.
  explicit TapeReader(Path path, TapeDigest* digest = nullptr);

  bool is_compressed() const { return source_.is_compressed; }
  // Returns nullopt at the end of the tape.
  std::optional<TapeBlock> read_block();
  // Returns the position that follows the last block.
  TapePosition get_position() const { return position_; }
  // Reads the rest of the file, which completes the digest. It checks only what shows damage in the part that was read:
  // the checksums of the compression, and timestamps that go back. No read_block() may follow.
  void skip_to_end();

 private:
  std::optional<TapeBlock> take_block();
  bool fill_buffer();
  void check_end_of_tape();

  Path path_;
  TapeSource source_;
  TapePosition position_;
  Timestamp max_timestamp_ = 0;
  std::uint64_t max_timestamp_index_ = 0;  // Of the last message with that timestamp.
  Bytes buffer_;
  std::span<std::uint8_t> pending_;  // The part of buffer_ that starts at position_.
};

}  // namespace lomond
