#include "feed/storage/chunk_codec.h"

#include "base/compression.h"
#include "base/hash.h"
#include "feed/storage/columnar_decoder.h"
#include "feed/storage/instrument_codec.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

// Version 1 has the other two kinds of compression, and version 2 has InstrumentEncoding::kByteAligned.
constexpr std::uint8_t kAlignedRecordVersion = 2;
constexpr std::uint8_t kSectionedRecordVersion = 3;
// A smaller merge order gains less than a zstd frame and its tables cost.
constexpr std::size_t kMinCompressedSize = 96;

struct StoredSection {
  SectionInfo info;
  ByteSpan messages;  // From encode_instrument_messages.
};

struct SectionedRecord {
  std::uint8_t version = kSectionedRecordVersion;
  ChunkCompression compression = ChunkCompression::kByInstrument;
  std::vector<Locate> locates;
  std::uint64_t locates_hash = 0;                      // Seeded with the chunk's hash. It shows a missing instrument.
  std::vector<std::optional<StoredSection>> sections;  // Parallel to `locates`. Only filter_record omits one.
  bool is_merge_order_compressed = false;
  ByteSpan merge_order;  // An encoded vector with the section index of each message. Empty for one section.
};

std::uint64_t hash_section(ByteSpan messages, std::uint64_t chunk_hash, Locate locate) {
  return hash_bytes(messages, chunk_hash + locate);
}

std::uint64_t hash_locates(const std::vector<Locate>& locates, std::uint64_t chunk_hash) {
  return hash_bytes(encode_value(locates), chunk_hash);
}

bool has_sections(ByteSpan record) {
  const auto version = decode_value<std::uint8_t>(record);
  return version == kSectionedRecordVersion || version == kAlignedRecordVersion;
}

SectionedRecord parse_sectioned_record(ByteSpan bytes) {
  auto record = Decoder(bytes).read_last<SectionedRecord>();
  std::size_t size = 0;
  for (const auto& section : record.sections) size += section ? section->info.byte_count : 0;
  if (record.compression != ChunkCompression::kByInstrument || record.sections.size() != record.locates.size() ||
      size > kMaxChunkSize) {
    throw Error("a stored chunk has compression {}, {} locates, {} sections and size {}",
                static_cast<int>(record.compression), record.locates.size(), record.sections.size(), size);
  }
  return record;
}

// Removes the sections that are not selected. Throws Error if a selected one is missing.
void select_sections(SectionedRecord& record, const ChunkSelection& selection) {
  for (std::size_t index = 0; index < record.locates.size(); ++index) {
    if (!selection.has_locate(record.locates[index])) {
      record.sections[index].reset();
    } else if (!record.sections[index]) {
      throw Error("a stored chunk lacks the messages of stock locate {}", record.locates[index]);
    }
  }
}

SelectedChunkInfo describe_sections(const SectionedRecord& record, const ChunkInfo& chunk) {
  if (hash_locates(record.locates, chunk.hash) != record.locates_hash)
    throw Error("the chunk does not match its manifest");
  SelectedChunkInfo info({.partition = chunk.partition, .first_sequence = chunk.first_sequence, .hash = chunk.hash});
  auto& sections = info.sections.emplace();
  for (std::size_t index = 0; index < record.locates.size(); ++index) {
    const std::optional<StoredSection>& section = record.sections[index];
    if (!section) continue;
    sections.emplace_back(record.locates[index], section->info);
    info.message_count += section->info.message_count;
    info.byte_count += section->info.byte_count;
  }
  return info;
}

// Returns the messages of the record's sections, one section after another.
Bytes decode_sections(const SectionedRecord& record) {
  std::size_t size = 0;
  for (const auto& section : record.sections) size += section ? section->info.byte_count : 0;
  Bytes messages(size);
  std::span<std::uint8_t> output = messages;
  const InstrumentEncoding encoding =
      record.version == kAlignedRecordVersion ? InstrumentEncoding::kByteAligned : InstrumentEncoding::kBitPacked;
  for (std::size_t index = 0; index < record.locates.size(); ++index) {
    const std::optional<StoredSection>& section = record.sections[index];
    if (!section) continue;
    const SectionInfo& info = section->info;
    if (decode_instrument_messages(section->messages, record.locates[index], output.first(info.byte_count), encoding) !=
        info.message_count) {
      throw Error("stock locate {} of a stored chunk does not have {} messages", record.locates[index],
                  info.message_count);
    }
    output = output.subspan(info.byte_count);
  }
  return messages;
}

// A copy of constant size has no branches. Both buffers must have this many bytes after their last frame.
constexpr std::size_t kFrameCopySize = 48;

void copy_padded_frame(const std::uint8_t* frame, std::size_t frame_size, std::uint8_t* destination) {
  std::memcpy(destination, frame, kFrameCopySize);
  if (frame_size > kFrameCopySize) [[unlikely]] {
    std::memcpy(destination, frame, frame_size);
  }
}

Bytes merge_sections(SectionedRecord record) {
  select_sections(record, PartitionSet().set());
  Bytes messages = decode_sections(record);
  if (record.sections.size() <= 1) return messages;
  Bytes content;
  if (record.is_merge_order_compressed) decompress_bytes(record.merge_order, kMaxChunkSize, content);
  const auto merge_order =
      decode_value<std::vector<std::uint16_t>>(record.is_merge_order_compressed ? content : record.merge_order);

  const std::size_t size = messages.size();
  messages.resize(size + kFrameCopySize);
  std::vector<ByteSpan> remainders;
  for (ByteSpan remainder = messages; const auto& section : record.sections) {
    remainders.push_back(remainder.first(section.value().info.byte_count));
    remainder = remainder.subspan(remainders.back().size());
  }
  Bytes chunk(size + kFrameCopySize);
  std::size_t offset = 0;
  for (const std::uint16_t index : merge_order) {
    const std::size_t frame_size = index < remainders.size() ? wire::get_frame_size(remainders[index]) : 0;
    if (frame_size == 0) throw Error("section {} of a stored chunk ends before its last message", index);
    copy_padded_frame(remainders[index].data(), frame_size, &chunk[offset]);
    remainders[index] = remainders[index].subspan(frame_size);
    offset += frame_size;
  }
  if (offset != size) throw Error("the merge order of a stored chunk covers {} of {} bytes", offset, size);
  chunk.resize(size);
  return chunk;
}

Bytes encode_sections(ByteSpan chunk) {
  SectionedRecord record;
  std::vector<SectionInfo> infos;
  std::vector<std::uint16_t> merge_order;
  std::vector<std::uint16_t> indices_by_locate;  // Valid where record.locates confirms it.
  for (const itch::MessageView message : itch::MessageRange(chunk)) {
    const Locate locate = message.get_stock_locate();
    if (locate >= indices_by_locate.size()) indices_by_locate.resize(locate + 1);
    std::uint16_t& index = indices_by_locate[locate];
    if (infos.empty() || record.locates[index] != locate) [[unlikely]] {
      index = static_cast<std::uint16_t>(infos.size());
      record.locates.push_back(locate);
      infos.emplace_back();
    }
    ++infos[index].message_count;
    infos[index].byte_count += message.get_frame().size();
    merge_order.push_back(index);
  }

  Bytes grouped_messages(chunk.size() + infos.size() * kFrameCopySize);
  std::vector<std::uint8_t*> ends;
  for (std::size_t offset = 0; const SectionInfo& info : infos) {
    ends.push_back(&grouped_messages[std::exchange(offset, offset + info.byte_count + kFrameCopySize)]);
  }
  for (ByteSpan input = chunk; const std::uint16_t index : merge_order) {
    const std::size_t frame_size = wire::get_frame_size(input);
    std::uint8_t* destination = std::exchange(ends[index], ends[index] + frame_size);
    if (input.size() >= kFrameCopySize) {
      copy_padded_frame(input.data(), frame_size, destination);
    } else {
      std::memcpy(destination, input.data(), frame_size);
    }
    input = input.subspan(frame_size);
  }

  const std::uint64_t chunk_hash = hash_bytes(chunk);
  record.locates_hash = hash_locates(record.locates, chunk_hash);
  std::vector<Bytes> encodings(infos.size());
  for (std::size_t index = 0; index < infos.size(); ++index) {
    const ByteSpan messages(ends[index] - infos[index].byte_count, ends[index]);
    infos[index].hash = hash_section(messages, chunk_hash, record.locates[index]);
    encodings[index] = encode_instrument_messages(messages);
    record.sections.emplace_back(StoredSection{infos[index], encodings[index]});
  }
  const Bytes encoded_order = infos.size() > 1 ? encode_value(merge_order) : Bytes();
  Bytes compressed_order;
  record.is_merge_order_compressed = encoded_order.size() >= kMinCompressedSize;
  if (record.is_merge_order_compressed) compress_literals(encoded_order, compressed_order);
  record.merge_order = record.is_merge_order_compressed ? compressed_order : encoded_order;
  return encode_value(record);
}

}  // namespace

bool SelectedChunkInfo::matches_selected_bytes(ByteSpan bytes) const {
  if (!sections) return matches_bytes(bytes);
  return bytes.size() == byte_count && std::ranges::all_of(*sections, [&](const auto& entry) {
           const auto& [locate, section] = entry;
           const ByteSpan messages = std::exchange(bytes, bytes.subspan(section.byte_count)).first(section.byte_count);
           return hash_section(messages, hash, locate) == section.hash;
         });
}

Bytes encode_chunk(ByteSpan chunk, ChunkCompression compression) {
  if (compression == ChunkCompression::kNone) return encode_value(kFeedFormatVersion, compression, chunk);
  return encode_sections(chunk);
}

Bytes decode_chunk(ByteSpan record) {
  if (has_sections(record)) return merge_sections(parse_sectioned_record(record));
  Decoder decoder(record);
  if (const auto version = decoder.read<std::uint8_t>(); version != kFeedFormatVersion) {
    throw Error("a stored chunk has format version {}; expected 1 to {}", version, kSectionedRecordVersion);
  }
  const auto compression = decoder.read<ChunkCompression>();
  if (compression == ChunkCompression::kNone) return decoder.read<Bytes>();
  if (compression == ChunkCompression::kColumnar) return decode_columnar_chunk(decoder);
  throw Error("a stored chunk has compression {}", static_cast<int>(compression));
}

Bytes decode_selected_messages(ByteSpan record, PartitionId partition, std::uint64_t chunk_hash,
                               const ChunkSelection& selection) {
  if (selection.has_whole_partition(partition) || !has_sections(record)) {
    Bytes chunk = decode_chunk(record);
    if (hash_bytes(chunk) == chunk_hash) return chunk;
  } else {
    SectionedRecord selected = parse_sectioned_record(record);
    select_sections(selected, selection);
    const SelectedChunkInfo info = describe_sections(selected, {.hash = chunk_hash});
    Bytes messages = decode_sections(selected);
    if (info.matches_selected_bytes(messages)) return messages;
  }
  throw Error("the chunk does not match its manifest");
}

SelectedChunkInfo describe_selected_messages(ByteSpan record, const ChunkInfo& chunk, const ChunkSelection& selection) {
  if (selection.has_whole_partition(chunk.partition) || !has_sections(record)) return chunk;
  SectionedRecord selected = parse_sectioned_record(record);
  select_sections(selected, selection);
  return describe_sections(selected, chunk);
}

Bytes filter_record(ByteSpan record, PartitionId partition, const ChunkSelection& selection, bool keeps_messages) {
  if (selection.has_whole_partition(partition) || !has_sections(record)) {
    return keeps_messages ? Bytes(record.begin(), record.end()) : Bytes{decode_value<std::uint8_t>(record)};
  }
  SectionedRecord selected = parse_sectioned_record(record);
  select_sections(selected, selection);
  selected.merge_order = {};
  constexpr std::size_t kMaxSectionHeaderSize = 32;
  std::size_t size = kMaxSectionHeaderSize + 4 * selected.locates.size();
  for (std::optional<StoredSection>& section : selected.sections) {
    if (section && !keeps_messages) section->messages = {};
    size += section ? section->messages.size() + kMaxSectionHeaderSize : 0;
  }
  Bytes filtered;
  filtered.reserve(size);
  Encoder(filtered).write(selected);
  return filtered;
}

}  // namespace lomond
