#include "journal/storage/disk_scanner.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/log.h"
#include "journal/storage/logged_update.h"

namespace lomond::journal {

namespace {

// As read_frame, for a frame whose payload is its identity. Throws ForeignFileError.
std::optional<Frame> read_identified_frame(const Disk& disk, FileId file, std::uint64_t offset) {
  std::optional<Frame> frame = read_frame(disk, file, offset);
  const std::optional<std::uint64_t> identity = frame ? read_payload_identity(disk, file, *frame) : std::nullopt;
  if (!identity) return std::nullopt;
  check_frame_identity(disk, file, *identity);
  return frame;
}

std::optional<std::uint64_t> read_generation(const Disk& disk, FileId log_file) {
  const std::optional<Frame> frame = read_frame(disk, log_file, 0);
  return frame ? std::optional(decode_value<std::uint64_t>(frame->metadata)) : std::nullopt;
}

// As read_identified_frame, for bytes that follow damage and can therefore be anything.
std::optional<Frame> read_own_log_frame(const Disk& disk, FileId file, std::uint64_t offset) {
  std::optional<Frame> frame = read_frame(disk, file, offset);
  if (!frame || read_payload_identity(disk, file, *frame) != disk.get_identity()) return std::nullopt;
  return frame;
}

// Whether an intact frame from `offset` on has an update for which is_needed returns true. Each generation overwrites
// the file from its start, so the search ends at a frame below min_generation.
template <typename Predicate>
bool has_needed_update(const Disk& disk, FileId file, std::uint64_t offset, std::uint64_t min_generation,
                       const Predicate& is_needed) {
  for (const std::uint64_t file_size = disk.get_size(file); offset < file_size;) {
    const std::optional<Frame> frame = read_own_log_frame(disk, file, offset);
    offset = align_log_size(frame ? frame->get_end_offset() : offset + 1);
    if (!frame) continue;
    Decoder decoder(frame->metadata);
    if (decoder.read<std::uint64_t>() < min_generation) return false;
    while (!decoder.is_at_end()) {
      if (is_needed(read_logged_update(decoder).update)) return true;
    }
  }
  return false;
}

}  // namespace

void merge_saved_state(StreamState& state, const StreamState& saved) {
  merge_commit_length(state, saved);
  state.is_bulk = saved.is_bulk;
  state.fence_epoch = std::max(state.fence_epoch, saved.fence_epoch);
  state.expected_length = std::max({state.expected_length, saved.expected_length, saved.commit_length});
}

bool DiskScanner::Cursor::is_valid(const Disk& disk, FileId file) const {
  if (offset == 0) return true;
  if (file != kSegmentFile && read_generation(disk, file) != generation) return false;
  const std::optional<Frame> frame = read_frame(disk, file, last_frame_offset);
  return frame && frame->header.checksum == last_frame_checksum;
}

void DiskScanner::scan_files(const Disk& disk) {
  const std::optional<Frame> frame = read_identified_frame(disk, kManifestFile, 0);
  const bool is_manifest_unchanged = frame && frame->header.checksum == manifest_checksum_;
  if (index_offset_ ? !is_manifest_unchanged : !segment_cursor_.is_valid(disk, kSegmentFile)) {
    reset_scan();
  }
  if (frame && frame->header.checksum != manifest_checksum_) {
    const auto manifest = decode_value<Manifest>(frame->metadata);
    for (const ManifestEntry& entry : manifest.entries) streams_[entry.stream].manifest_entry = entry;
    manifest_checksum_ = frame->header.checksum;
    manifest_segment_file_size_ = manifest.segment_file_size;
    if (manifest.has_index && payload_verification_ == PayloadVerification::kAfterManifest)
      index_offset_ = frame->get_end_offset();
  }
  if (index_offset_) return;
  // A replica that restarts from an older disk uses sequence numbers again, so nothing of the former log may remain.
  if (!std::ranges::all_of(kLogFiles, [&](FileId file) { return log_cursors_[file].is_valid(disk, file); })) {
    log_cursors_ = {};
    log_frames_.clear();
    for (auto& [name, stream] : streams_) stream.logged_updates.clear();
  }
  scan_segments(disk);
  for (const FileId file : kLogFiles) scan_log(disk, file);
  scan_segments(disk);  // A log file that was recycled during the scan has moved here.
}

void DiskScanner::scan_segments(const Disk& disk) {
  // A manifest follows a successful flush of what it covers. The local copy's writers promise nothing before a seal.
  const std::uint64_t file_size =
      payload_verification_ == PayloadVerification::kNone
          ? disk.get_size(kSegmentFile)
          : disk.find_durable_end(std::max(segment_cursor_.offset, manifest_segment_file_size_));
  while (segment_cursor_.offset < file_size) {
    const std::uint64_t offset = segment_cursor_.offset;
    const std::optional<Frame> frame = read_frame(disk, kSegmentFile, offset);
    if (!frame || frame->get_end_offset() > file_size) return;
    const bool is_checked =
        payload_verification_ == PayloadVerification::kAll ||
        (payload_verification_ == PayloadVerification::kAfterManifest && offset >= manifest_segment_file_size_);
    if (is_checked && !read_payload(disk, kSegmentFile, *frame)) return;
    const auto [update, records_size, identity] = decode_segment_metadata(*frame);
    check_frame_identity(disk, kSegmentFile, identity);
    streams_[update.stream].log.load_segment(update, offset, records_size);
    segment_cursor_ = {frame->get_end_offset(), offset, frame->header.checksum};
  }
}

void DiskScanner::scan_log(const Disk& disk, FileId file) {
  const std::optional<std::uint64_t> generation = read_generation(disk, file);
  Cursor& cursor = log_cursors_[file];
  while (std::optional<Frame> frame = read_identified_frame(disk, file, cursor.offset)) {
    Decoder decoder(frame->metadata);
    if (decoder.read<std::uint64_t>() != generation) return;
    const auto frame_index = static_cast<std::uint32_t>(log_frames_.size());
    const std::size_t size = frame->metadata.size();
    while (!decoder.is_at_end()) {
      const auto offset = static_cast<std::uint32_t>(size - decoder.get_remainder().size());
      const StreamUpdate update = read_logged_update(decoder).update;
      ScannedStream& stream = streams_[update.stream];
      if (update.sequence <= stream.log.sequence) continue;
      if (log_frames_.size() == frame_index) log_frames_.push_back(std::move(frame->metadata));
      stream.logged_updates.push_back({update.sequence, frame_index, offset});
    }
    cursor = {align_log_size(frame->get_end_offset()), cursor.offset, frame->header.checksum, *generation};
  }
}

std::vector<std::string> DiskScanner::list_streams() const {
  std::vector<std::string> names;
  for (const auto& [name, stream] : streams_) names.push_back(name);
  std::ranges::sort(names);
  return names;
}

StreamLog DiskScanner::load_stream(const Disk& disk, const std::string& stream) const {
  const auto position = streams_.find(stream);
  if (position == streams_.end()) return StreamLog(stream);
  const auto& [stored_log, logged_updates, manifest_entry] = position->second;
  StreamLog log = stored_log;
  log.name = stream;
  if (index_offset_ && manifest_entry) {
    try {
      if (const auto frame = read_frame(disk, kManifestFile, *index_offset_ + manifest_entry->index_offset)) {
        log.load_index(*manifest_entry, decode_value<std::vector<Block>>(frame->metadata));
      }
    } catch (const Error& error) {
      log_error("{}", error.what());  // expected_length, below, sends the reader to the other copies.
    }
  }
  std::map<std::uint64_t, Decoder> later_updates;  // By sequence.
  for (const auto& [sequence, frame_index, offset] : logged_updates) {
    if (sequence > stored_log.sequence)
      later_updates[sequence] = Decoder(ByteSpan(log_frames_[frame_index]).subspan(offset));
  }
  for (auto& [sequence, decoder] : later_updates) {
    const auto [update, records] = read_logged_update(decoder);
    const bool is_contiguous = update.first_index < log.state.record_count || update.first_digest == log.state.digest;
    if (sequence != log.sequence + 1 || !is_contiguous) break;
    log.write_batch(update.make_batch(records));
    log.state = update.state;
    log.sequence = sequence;
  }
  if (manifest_entry) merge_saved_state(log.state, manifest_entry->state);
  return log;
}

StreamState DiskScanner::get_segment_state(const std::string& stream) const {
  const auto position = streams_.find(stream);
  return position == streams_.end() ? StreamState{} : position->second.log.state;
}

std::optional<std::string> DiskScanner::find_damage(const Disk& disk) const {
  if (payload_verification_ == PayloadVerification::kNone && !is_frame_truncated(disk, segment_cursor_.offset) &&
      !read_frame(disk, kSegmentFile, segment_cursor_.offset)) {
    return fmt::format("{} is damaged at offset {}", disk.get_path(kSegmentFile), segment_cursor_.offset);
  }
  if (!manifest_checksum_ && disk.get_size(kManifestFile) > 0) {
    return fmt::format("{} is damaged or truncated", disk.get_path(kManifestFile));
  }
  const std::uint64_t intact_size = index_offset_ ? disk.get_size(kSegmentFile) : segment_cursor_.offset;
  if (intact_size < manifest_segment_file_size_) {
    return fmt::format("{} is damaged or truncated at offset {} of {}", disk.get_path(kSegmentFile), intact_size,
                       manifest_segment_file_size_);
  }
  return find_log_damage(disk);
}

std::optional<std::string> DiskScanner::find_log_damage(const Disk& disk) const {
  if (index_offset_) return std::nullopt;
  const auto follows_segments = [this](const StreamUpdate& update) {
    const auto position = streams_.find(update.stream);
    return position == streams_.end() || update.sequence > position->second.log.sequence;
  };
  // A log frame is flushed before the next is written, so only the last can be torn.
  for (const FileId file : kLogFiles) {
    const Cursor& cursor = log_cursors_[file];
    const auto is_unreadable = [&] {
      return !read_own_log_frame(disk, file, cursor.offset) && cursor.is_valid(disk, file);
    };
    if (!is_unreadable() || !has_needed_update(disk, file, cursor.offset, cursor.generation, follows_segments))
      continue;
    // A running replica may have written both frames during the search.
    if (is_unreadable()) return fmt::format("{} is damaged at offset {}", disk.get_path(file), cursor.offset);
  }
  return std::nullopt;
}

}  // namespace lomond::journal
