#include "feed/sequencer/slice_cutter.h"

#include "base/error.h"
#include "base/hash.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

// Leaves room for a session that runs past midnight, and for ordinals that carry into the timestamp.
constexpr Timestamp kMaxTimestamp = 48 * 3600 * kSecond;

// An ordinal that overflows raises the timestamp by 1 ns.
TapeKey assign_key(Timestamp timestamp, TapeKey last_key) {
  return std::max(static_cast<TapeKey>(timestamp) << 16, last_key + 1);
}

itch::MessageView get_first_message(ByteSpan block) { return *itch::MessageRange(block).begin(); }

// Copies the frame at the start of `source` to `offset` in `chunk`, and returns its address. The chunk grows in steps,
// so that most frames take a copy of constant size, which has no branches.
std::uint8_t* copy_frame(ByteSpan source, std::size_t frame_size, Bytes& chunk, std::size_t offset) {
  constexpr std::size_t kCopySize = 48;
  constexpr std::size_t kGrowthStep = 1024;
  const std::size_t required_size = offset + std::max(frame_size, kCopySize);
  if (required_size > chunk.size()) [[unlikely]] {
    chunk.resize(required_size + kGrowthStep);
  }
  std::uint8_t* destination = &chunk[offset];
  if (frame_size <= kCopySize && source.size() >= kCopySize) [[likely]] {
    std::memcpy(destination, source.data(), kCopySize);
  } else {
    std::memcpy(destination, source.data(), frame_size);
  }
  // The hardware prefetcher does not follow 256 streams.
  __builtin_prefetch(destination + kGrowthStep + 128, 1);
  return destination;
}

Timestamp get_tick_end(const CutterConfig& config, Timestamp time) {
  if (config.tick_duration == 0) return kNever;
  return time < config.tick_start_time ? config.tick_start_time
                                       : (time / config.tick_duration + 1) * config.tick_duration;
}

// Returns the uncompressed size: exact for a plain file, and huge for a pipe.
double estimate_tape_size(const Path& path, bool is_compressed) {
  constexpr double kTypicalCompressionRatio = 2.35;
  std::error_code ignored_error;
  const auto file_size = static_cast<double>(std::filesystem::file_size(path, ignored_error));
  return is_compressed ? file_size * kTypicalCompressionRatio : file_size;
}

}  // namespace

TapePosition CutSlice::find_position(TapeKey key) const {
  TapePosition position{manifest.tape_offset, manifest.message_count};
  for (const Bytes& chunk : chunks) {
    for (const itch::MessageView message : itch::MessageRange(chunk)) {
      if (message.get_key() < key) continue;
      position.byte_offset -= message.get_frame().size();
      --position.message_index;
    }
  }
  return position;
}

SliceCutter::SliceCutter(const CutterConfig& config)
    : config_(config),
      reader_(config.tape_path, &digest_),
      estimated_tape_size_(estimate_tape_size(config.tape_path, reader_.is_compressed())) {
  LOMOND_CHECK(config.slice_messages > 0, "slice_messages={}", config.slice_messages);
  first_sequences_.fill(1);
  if (config.read_ahead_size > 0 && config.end_time == kNever)
    read_ahead_tape_.emplace(reader_, config.read_ahead_size);
}

CutSlice SliceCutter::cut_slice() {
  LOMOND_CHECK(!info_.is_last, "slice {} follows the last slice", info_.index);
  CutSlice slice;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    slice.chunks[partition].reserve(std::exchange(extents_[partition], {}).byte_count / 4 * 5);
  }
  SliceManifest& manifest = slice.manifest;
  manifest.start_time = info_.end_time;

  end_message_index_ = position_.message_index + config_.slice_messages;
  slice_start_offset_ = position_.byte_offset;
  std::optional<Timestamp> next_time = peek_time();
  do {
    Timestamp due_time = get_tick_end(config_, next_time.value_or(0));
    const Timestamp max_due_time =
        due_time > config_.tick_start_time ? due_time - config_.tick_duration + config_.busy_tick_duration : due_time;
    const Extents tick_start = extents_;
    while (next_time && position_.message_index < end_message_index_) {
      if (*next_time >= due_time) {
        if (get_tick_end(config_, *next_time) > max_due_time || !is_tick_busy(tick_start)) break;
        due_time = get_tick_end(config_, *next_time);
      }
      copy_messages(slice, std::min(due_time, config_.end_time));
      next_time = peek_time();
    }
    info_.end_time = next_time.value_or(get_key_time(last_key_) + 1);
    if (config_.tick_duration > 0) {
      manifest.ticks.push_back({due_time, info_.end_time, describe_chunks(slice.chunks, tick_start)});
    }
  } while (next_time && position_.message_index < end_message_index_);

  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    slice.chunks[partition].resize(extents_[partition].byte_count);
  }
  info_.is_last = !next_time;
  manifest.info = info_;
  manifest.chunks = describe_chunks(slice.chunks, {});
  manifest.message_count = position_.message_index;
  manifest.tape_offset = position_.byte_offset;
  manifest.file_fraction =
      info_.is_last ? 1 : std::min(0.99, static_cast<double>(position_.byte_offset) / estimated_tape_size_);
  manifest.raised_timestamp_count = raised_timestamp_count_;
  manifest.last_key = last_key_;
  for (const ChunkInfo& chunk : manifest.chunks) first_sequences_[chunk.partition] = chunk.get_end_sequence();
  ++info_.index;
  return slice;
}

std::uint64_t SliceCutter::finish_tape() {
  LOMOND_CHECK(info_.is_last, "slice {} has not been cut", info_.index);
  reader_.skip_to_end();
  return digest_.compute_hash();
}

bool SliceCutter::is_tick_busy(const Extents& tick_start) const {
  int partition_count = 0;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    partition_count += extents_[partition].message_count > tick_start[partition].message_count;
  }
  return partition_count > kPartitionCount / 2;
}

// Returns the timestamp that the next message will get, or nullopt at the end.
std::optional<Timestamp> SliceCutter::peek_time() {
  if (block_.empty()) {
    block_ = read_ahead_tape_ ? read_ahead_tape_->read_block() : reader_.read_block().value_or(TapeBlock{}).bytes;
    if (block_.empty()) return std::nullopt;
  }
  const Timestamp time = get_key_time(assign_key(get_first_message(block_).get_timestamp(), last_key_));
  if (time >= kMaxTimestamp) {
    throw_tape_error(config_.tape_path, position_,
                     fmt::format("timestamp {} is 48 hours or more after midnight", time));
  }
  return time < config_.end_time ? std::optional(time) : std::nullopt;
}

// Stops at the end of the block or the slice, or before a message at or after end_time.
void SliceCutter::copy_messages(CutSlice& slice, Timestamp end_time) {
  end_time = std::min(end_time, kMaxTimestamp);
  ByteSpan input = block_;
  TapeKey last_key = last_key_;
  std::uint64_t message_index = position_.message_index;
  std::uint64_t slice_size = position_.byte_offset - slice_start_offset_;
  while (!input.empty() && message_index < end_message_index_) {
    const itch::MessageView message = get_first_message(input);
    const TapeKey key = assign_key(message.get_timestamp(), last_key);
    if (get_key_time(key) >= end_time) break;
    raised_timestamp_count_ += get_key_time(key) != message.get_timestamp();
    last_key = key;

    if (message.get_type() == itch::kStockDirectory) [[unlikely]] {
      record_listing(message.get_bytes(), key, slice.manifest);
    } else if (message.get_type() == itch::kSystemEvent) [[unlikely]] {
      record_system_event(message.get_bytes(), key,
                          {position_.byte_offset + block_.size() - input.size(), message_index});
    }

    const std::size_t frame_size = message.get_frame().size();
    const PartitionId partition = get_partition(message.get_stock_locate());
    ChunkExtent& extent = extents_[partition];
    const std::size_t offset = std::exchange(extent.byte_count, extent.byte_count + frame_size);
    ++extent.message_count;
    itch::set_key(copy_frame(input, frame_size, slice.chunks[partition], offset) + wire::kLengthPrefixSize, key);

    input = input.subspan(frame_size);
    ++message_index;
    slice_size += frame_size;
    if (offset + frame_size >= config_.max_chunk_size || slice_size >= config_.max_slice_size)
      end_message_index_ = message_index;
  }
  last_key_ = last_key;
  position_ = {position_.byte_offset + block_.size() - input.size(), message_index};
  block_ = input;
}

void SliceCutter::record_listing(ByteSpan bytes, TapeKey key, SliceManifest& manifest) {
  const itch::MessageView message(bytes);
  const Locate locate = message.get_stock_locate();
  if (locate == 0 || !known_locates_.insert(locate).second) return;
  if (listed_symbols_.insert(message.get_symbol().get_bits()).second) {
    manifest.new_listings.push_back({key, message.get_symbol(), locate});
  } else {
    manifest.new_unlisted_locates.push_back(locate);
  }
}

void SliceCutter::record_system_event(ByteSpan bytes, TapeKey key, TapePosition position) {
  const itch::MessageView message(bytes);
  if (message.get_stock_locate() != 0) {
    throw_tape_error(config_.tape_path, position,
                     fmt::format("a system event has stock locate {}; expected 0", message.get_stock_locate()));
  }
  info_.record_system_event(message.get_event_code(), key);
}

// Describes what has been cut since `start`.
std::vector<ChunkInfo> SliceCutter::describe_chunks(const ChunkArray& chunks, const Extents& start) const {
  std::vector<ChunkInfo> infos;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    const ByteSpan bytes =
        ByteSpan(chunks[partition]).first(extents_[partition].byte_count).subspan(start[partition].byte_count);
    if (bytes.empty()) continue;
    infos.push_back({.partition = partition,
                     .first_sequence = first_sequences_[partition] + start[partition].message_count,
                     .message_count = extents_[partition].message_count - start[partition].message_count,
                     .byte_count = static_cast<std::uint32_t>(bytes.size()),
                     .hash = hash_bytes(bytes)});
  }
  return infos;
}

}  // namespace lomond
