// The stored format, which docs/internals/journal.md specifies.
#pragma once

#include <memory>
#include <optional>
#include <tuple>

#include "base/error.h"
#include "journal/record_batch.h"
#include "journal/storage/disk.h"
#include "journal/stream_state.h"

namespace lomond::journal {

// A stream's records move from memory to a segment when they reach this size.
inline constexpr std::size_t kDefaultBlockSize = 64 << 10;

// Every file consists of frames: this header, the metadata and the payload.
struct FrameHeader {
  std::uint64_t checksum;  // Of the rest of the header, and the metadata.
  std::uint32_t magic;
  std::uint32_t version;
  std::uint32_t metadata_size;
  std::uint32_t payload_size;
  std::uint64_t payload_checksum;
};

struct Frame {
  FrameHeader header;
  Bytes metadata;
  std::uint64_t payload_offset;

  std::uint64_t get_end_offset() const { return payload_offset + header.payload_size; }
};

// Both return the frame's checksum. The first overwrites the start of its argument.
std::uint64_t write_frame_header(std::span<std::uint8_t> header_and_metadata, ByteSpan payload);
std::uint64_t append_frame(Bytes& output, ByteSpan metadata, ByteSpan payload);
// Returns nullopt if the header or metadata is damaged or missing. Throws InputError for another format version.
std::optional<Frame> read_frame(const Disk& disk, FileId file, std::uint64_t offset);
// Whether the segment file ends before the metadata of the frame at `offset` does, as after an interrupted append.
bool is_frame_truncated(const Disk& disk, std::uint64_t offset);
// Returns the first offset from `offset` on whose bytes have the magic number of a header, or the file's size.
std::uint64_t find_frame_header(const Disk& disk, FileId file, std::uint64_t offset);
// Returns nullopt if the payload is damaged.
std::optional<Bytes> read_payload(const Disk& disk, FileId file, const Frame& frame);

// A file has a frame of another run or group than its directory.
class ForeignFileError : public Error {
 public:
  using Error::Error;
};

// The payload of a log frame, and of the manifest's first frame, is the disk's identity.
Bytes encode_payload_identity(const Disk& disk);
// Returns nullopt if the payload is damaged.
std::optional<std::uint64_t> read_payload_identity(const Disk& disk, FileId file, const Frame& frame);
// Throws ForeignFileError unless frame_identity is the disk's.
void check_frame_identity(const Disk& disk, FileId file, std::uint64_t frame_identity);

// One change to a stream: the accompanying records replace those from first_index on, and `state` is the result.
struct StreamUpdate {
  std::string stream;
  std::uint64_t sequence = 0;  // Counts the stream's changes on this replica.
  std::uint64_t first_index = 0;
  std::uint64_t first_digest = 0;
  StreamState state;

  RecordBatch make_batch(ByteSpan records) const {
    return {first_index, state.record_count, first_digest, state.digest, records};
  }
};

// The content of one frame of the segment file.
struct Segment {
  StreamUpdate update;
  RecordBuffer records;
};

struct SegmentMetadata {
  StreamUpdate update;
  std::uint64_t records_size = 0;  // Uncompressed.
  std::uint64_t identity = 0;
};

SegmentMetadata decode_segment_metadata(const Frame& frame);
// Returns nullopt if the payload is damaged. Throws ForeignFileError.
std::optional<Segment> read_segment(const Disk& disk, FileId file, const Frame& frame);

// Both produce a zstd frame. For order messages, kFast saves 40% of a replica's CPU time and stores 27% more bytes.
enum class Compression : std::uint8_t { kNormal, kFast };

// Returns the frame's checksum. Passing it as the next frame's previous_checksum chains the frames, so that the last
// one identifies the whole file. The single local copy is never rewritten, and passes 0.
std::uint64_t append_segment_frame(Bytes& output, const Segment& segment, std::uint64_t previous_checksum,
                                   std::uint64_t identity = 0, Compression compression = Compression::kNormal);

// Locates the records of one segment. Those from the next block's first_index on have been replaced.
struct Block {
  std::uint64_t first_index = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;                  // Uncompressed.
  std::shared_ptr<const Segment> pending;  // Set instead of `offset` until the segment is written.

  auto get_fields() { return std::tie(first_index, offset, size); }
};

// Returns the records [first_index, end_index) of consecutive blocks. Throws Error if one is damaged.
RecordBuffer read_blocks(const Disk& disk, const std::string& stream, std::span<const Block> blocks,
                         std::uint64_t first_index, std::uint64_t end_index);

struct ManifestEntry {
  std::string stream;
  std::uint64_t sequence = 0;
  StreamState state;
  std::uint64_t index_offset = 0;  // Of the frame that lists the blocks, from the end of the manifest's first frame.
};

// Describes the first segment_file_size bytes of the segment file, so that their loss is detected.
struct Manifest {
  std::uint64_t segment_file_size = 0;
  bool has_index = false;
  std::vector<ManifestEntry> entries;
};

}  // namespace lomond::journal
