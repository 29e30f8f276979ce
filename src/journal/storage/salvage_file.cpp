#include "journal/storage/salvage_file.h"

#include "base/codec.h"
#include "journal/storage/logged_update.h"

namespace lomond::journal {
namespace {

constexpr std::size_t kSalvageWriteSize = 8 << 20;

// The bytes after damage can be anything, such as stale blocks of another run's file.
bool is_own_segment(const Disk& disk, const Frame& frame) {
  try {
    return decode_segment_metadata(frame).identity == disk.get_identity();
  } catch (const Error&) {
    return false;
  }
}

void visit_intact_segments(const Disk& disk, FileId file, std::uint64_t offset,
                           const std::function<void(const Segment&, std::uint64_t offset)>& visit_segment) {
  for (const std::uint64_t file_size = disk.get_size(file); offset < file_size;) {
    const std::optional<Frame> frame = read_frame(disk, file, offset);
    if (const auto segment = frame && is_own_segment(disk, *frame) ? read_segment(disk, file, *frame) : std::nullopt) {
      visit_segment(*segment, offset);
      offset = frame->get_end_offset();
    } else {
      offset = find_frame_header(disk, file, offset + 1);
    }
  }
}

void visit_intact_logged_updates(const Disk& disk, FileId file,
                                 const std::function<void(const StreamUpdate&, ByteSpan records)>& visit_update) {
  for (std::uint64_t offset = 0, file_size = disk.get_size(file); offset < file_size;) {
    const std::optional<Frame> frame = read_frame(disk, file, offset);
    offset = align_log_size(frame ? frame->get_end_offset() : offset + 1);
    if (!frame || read_payload_identity(disk, file, *frame) != disk.get_identity()) continue;
    Decoder decoder(frame->metadata);
    decoder.read<std::uint64_t>();  // The generation. Frames of an earlier one are also states of this replica.
    while (!decoder.is_at_end()) {
      const auto [update, records] = read_logged_update(decoder);
      visit_update(update, records);
    }
  }
}

}  // namespace

bool SalvageFile::index_update(const StreamUpdate& update, std::uint64_t offset) {
  return streams_[update.stream].insert({{update.state.get_position(), update.first_index}, {update, offset}}).second;
}

void SalvageFile::collect_updates(std::uint64_t segment_offset, const UpdateFilter& is_needed) {
  visit_intact_segments(disk_, kSalvageFile, 0, [&](const Segment& segment, std::uint64_t offset) {
    if (is_needed(segment.update)) index_update(segment.update, offset);
  });
  std::uint64_t file_size = disk_.get_size(kSalvageFile);
  Bytes frames;
  const auto write_frames = [&] {
    disk_.write_bytes(kSalvageFile, file_size, frames);
    file_size += frames.size();
    frames.clear();
  };
  const auto add_update = [&](const StreamUpdate& update, ByteSpan records) {
    if (!is_needed(update) || !index_update(update, file_size + frames.size())) return;
    append_segment_frame(frames, {update, RecordBuffer(update.make_batch(records))}, 0, disk_.get_identity());
    if (frames.size() >= kSalvageWriteSize) write_frames();
  };
  visit_intact_segments(disk_, kSegmentFile, segment_offset, [&](const Segment& segment, std::uint64_t) {
    add_update(segment.update, segment.records.get_batch().records);
  });
  for (const FileId file : kLogFiles) visit_intact_logged_updates(disk_, file, add_update);
  // Even without new frames, because the process that wrote the file may have been killed before its flush.
  if (!streams_.empty()) write_frames();
}

RecordBuffer SalvageFile::read_records(const SalvagedUpdate& salvaged) const {
  const std::optional<Frame> frame = read_frame(disk_, kSalvageFile, salvaged.offset);
  std::optional<Segment> segment = frame ? read_segment(disk_, kSalvageFile, *frame) : std::nullopt;
  if (!segment) throw Error("{} is damaged at offset {}", disk_.get_path(kSalvageFile), salvaged.offset);
  return std::move(segment->records);
}

void SalvageFile::discard_updates(bool keeps_file) {
  streams_.clear();
  if (!keeps_file && disk_.get_size(kSalvageFile) > 0) disk_.remove_file(kSalvageFile);
}

}  // namespace lomond::journal
