#include "journal/storage/file_format.h"

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <utility>

#include "base/codec.h"
#include "base/compression.h"
#include "base/hash.h"

namespace lomond::journal {
namespace {

constexpr std::uint32_t kMagic = 0x4C4A4D4C;  // "LMJL"
constexpr std::uint32_t kFormatVersion = 2;
constexpr std::size_t kMaxPartSize = UINT32_MAX;
constexpr std::size_t kTypicalHeaderAndMetadataSize = 512;
constexpr int kCompressionLevel = 1;

static_assert(sizeof(FrameHeader) == 32 && std::endian::native == std::endian::little);

std::uint64_t compute_checksum(ByteSpan header_and_metadata) {
  return hash_bytes(header_and_metadata.subspan(sizeof(FrameHeader::checksum)));
}

// The result points into `block` or `buffer`.
RecordBatch read_block(const Disk& disk, const std::string& stream, const Block& block, std::uint64_t end_index,
                       RecordBuffer& buffer) {
  if (block.pending) return block.pending->records.get_batch();
  const std::optional<Frame> frame = read_frame(disk, kSegmentFile, block.offset);
  if (std::optional<Segment> segment = frame ? read_segment(disk, kSegmentFile, *frame) : std::nullopt) {
    const StreamUpdate& update = segment->update;
    if (update.stream == stream && update.first_index == block.first_index && update.state.record_count >= end_index) {
      buffer = std::move(segment->records);
      return buffer.get_batch();
    }
  }
  throw Error("{}: the segment at offset {}, with records [{}, {}) of stream {}, is damaged or truncated",
              disk.get_path(kSegmentFile), block.offset, block.first_index, end_index, stream);
}

}  // namespace

std::uint64_t write_frame_header(std::span<std::uint8_t> header_and_metadata, ByteSpan payload) {
  const std::size_t metadata_size = header_and_metadata.size() - sizeof(FrameHeader);
  LOMOND_CHECK(std::max(metadata_size, payload.size()) <= kMaxPartSize,
               "metadata size={} or payload size={} exceeds {}", metadata_size, payload.size(), kMaxPartSize);
  const FrameHeader header{.magic = kMagic,
                           .version = kFormatVersion,
                           .metadata_size = static_cast<std::uint32_t>(metadata_size),
                           .payload_size = static_cast<std::uint32_t>(payload.size()),
                           .payload_checksum = hash_bytes(payload)};
  std::memcpy(header_and_metadata.data(), &header, sizeof(header));
  const std::uint64_t checksum = compute_checksum(header_and_metadata);
  std::memcpy(header_and_metadata.data(), &checksum, sizeof(checksum));
  return checksum;
}

std::uint64_t append_frame(Bytes& output, ByteSpan metadata, ByteSpan payload) {
  const std::size_t offset = output.size();
  output.resize(offset + sizeof(FrameHeader));
  append_bytes(output, metadata);
  const std::uint64_t checksum = write_frame_header(std::span(output).subspan(offset), payload);
  append_bytes(output, payload);
  return checksum;
}

std::optional<Frame> read_frame(const Disk& disk, FileId file, std::uint64_t offset) {
  Bytes bytes = disk.read_bytes(file, offset, kTypicalHeaderAndMetadataSize);
  FrameHeader header{};
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kMagic) return std::nullopt;
  const std::size_t size = sizeof(header) + header.metadata_size;
  if (size > bytes.size() && offset + size <= disk.get_size(file)) bytes = disk.read_bytes(file, offset, size);
  if (size > bytes.size() || compute_checksum({bytes.data(), size}) != header.checksum) return std::nullopt;
  if (header.version == 0 || header.version > kFormatVersion) {
    throw InputError("{} has format version {}; expected 1 to {}", disk.get_path(file), header.version, kFormatVersion);
  }
  bytes.resize(size);
  bytes.erase(bytes.begin(), bytes.begin() + sizeof(header));
  return Frame{header, std::move(bytes), offset + size};
}

bool is_frame_truncated(const Disk& disk, std::uint64_t offset) {
  FrameHeader header{};
  const Bytes bytes = disk.read_bytes(kSegmentFile, offset, sizeof(header));
  if (bytes.size() < sizeof(header)) return true;
  std::memcpy(&header, bytes.data(), sizeof(header));
  // A larger size is the result of damage.
  constexpr std::size_t kMaxSegmentMetadataSize = 4096;
  return header.metadata_size <= kMaxSegmentMetadataSize &&
         offset + sizeof(header) + header.metadata_size > disk.get_size(kSegmentFile);
}

std::uint64_t find_frame_header(const Disk& disk, FileId file, std::uint64_t offset) {
  constexpr std::size_t kSearchSize = 64 << 10;
  const std::string_view magic(reinterpret_cast<const char*>(&kMagic), sizeof(kMagic));
  const std::uint64_t file_size = disk.get_size(file);
  for (; offset < file_size; offset += kSearchSize) {
    const Bytes bytes = disk.read_bytes(file, offset + offsetof(FrameHeader, magic), kSearchSize + magic.size());
    if (const auto index = to_text(bytes).find(magic); index != std::string_view::npos) return offset + index;
  }
  return file_size;
}

std::optional<Bytes> read_payload(const Disk& disk, FileId file, const Frame& frame) {
  Bytes payload = disk.read_bytes(file, frame.payload_offset, frame.header.payload_size);
  if (hash_bytes(payload) != frame.header.payload_checksum) return std::nullopt;
  return payload;
}

Bytes encode_payload_identity(const Disk& disk) {
  return disk.get_identity() == 0 ? Bytes() : encode_value(disk.get_identity());
}

std::optional<std::uint64_t> read_payload_identity(const Disk& disk, FileId file, const Frame& frame) {
  const std::optional<Bytes> payload = read_payload(disk, file, frame);
  if (!payload) return std::nullopt;
  return payload->empty() ? 0 : decode_value<std::uint64_t>(*payload);
}

void check_frame_identity(const Disk& disk, FileId file, std::uint64_t frame_identity) {
  if (frame_identity == disk.get_identity()) return;
  throw ForeignFileError("{} belongs to another run or group: a frame has identity {:016x}; expected {:016x}",
                         disk.get_path(file), frame_identity, disk.get_identity());
}

SegmentMetadata decode_segment_metadata(const Frame& frame) {
  Decoder decoder(frame.metadata);
  SegmentMetadata metadata{decoder.read<StreamUpdate>(), decoder.read<std::uint64_t>()};
  if (!decoder.is_at_end()) decoder.read<std::uint64_t>();  // The previous frame's checksum.
  if (!decoder.is_at_end()) metadata.identity = decoder.read<std::uint64_t>();
  return metadata;
}

std::optional<Segment> read_segment(const Disk& disk, FileId file, const Frame& frame) {
  SegmentMetadata metadata = decode_segment_metadata(frame);
  check_frame_identity(disk, file, metadata.identity);
  std::optional<Bytes> payload = read_payload(disk, file, frame);
  if (!payload) return std::nullopt;
  Bytes records;
  if (metadata.update.state.is_bulk || payload->empty()) {
    records = std::move(*payload);
  } else {
    decompress_bytes(*payload, kMaxPartSize, records);
  }
  const RecordBatch batch = metadata.update.make_batch(records);
  return Segment{std::move(metadata.update), RecordBuffer(batch, std::move(records))};
}

std::uint64_t append_segment_frame(Bytes& output, const Segment& segment, std::uint64_t previous_checksum,
                                   std::uint64_t identity, Compression compression) {
  const ByteSpan records = segment.records.get_batch().records;
  Bytes metadata = encode_value(segment.update, records.size());
  if (previous_checksum != 0 || identity != 0) Encoder(metadata).write(previous_checksum);
  if (identity != 0) Encoder(metadata).write(identity);
  if (segment.update.state.is_bulk || records.empty()) return append_frame(output, metadata, records);
  Bytes compressed_records;
  if (compression == Compression::kFast) {
    compress_literals(records, compressed_records);
  } else {
    compress_bytes(records, kCompressionLevel, compressed_records);
  }
  return append_frame(output, metadata, compressed_records);
}

RecordBuffer read_blocks(const Disk& disk, const std::string& stream, std::span<const Block> blocks,
                         std::uint64_t first_index, std::uint64_t end_index) {
  RecordBuffer records;
  RecordBuffer buffer;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const std::uint64_t block_end = index + 1 < blocks.size() ? blocks[index + 1].first_index : end_index;
    const RecordBatch batch = read_block(disk, stream, blocks[index], block_end, buffer);
    if (index == 0) {
      const RecordBatch slice = slice_batch(batch, first_index, block_end);
      const bool is_whole_buffer = slice.records.size() == buffer.get_size();
      records = is_whole_buffer ? std::exchange(buffer, {}) : RecordBuffer(slice);
    } else {
      records.append_batch(slice_batch(batch, batch.first_index, block_end));
    }
  }
  return records;
}

}  // namespace lomond::journal
