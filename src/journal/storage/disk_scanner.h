// Reconstructs the streams of one replica from its files, which another process may be writing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "journal/storage/stream_log.h"

namespace lomond::journal {

// Selects the payloads whose checksums a scan verifies. It ends at the first frame that it finds damaged.
enum class PayloadVerification : std::uint8_t {
  kNone,           // For the single local copy, which has no manifest.
  kAfterManifest,  // Those that a power loss can have torn. If the manifest has an index, it replaces the scan.
  kAll,
};

// Adds the fence and the commits of `saved`, a state that the same replica has stored, to a log that may be shorter.
void merge_saved_state(StreamState& state, const StreamState& saved);

class DiskScanner {
 public:
  explicit DiskScanner(PayloadVerification payload_verification) : payload_verification_(payload_verification) {}

  // Reads what has been written since the last call.
  void scan_files(const Disk& disk);
  // Forgets everything that has been read.
  void reset_scan() { *this = DiskScanner(payload_verification_); }

  std::vector<std::string> list_streams() const;
  // Returns the longest intact prefix of the stream's changes.
  StreamLog load_stream(const Disk& disk, const std::string& stream) const;
  // Returns the state in the stream's last segment.
  StreamState get_segment_state(const std::string& stream) const;
  // Returns the offset at which the scan of the segment file ended.
  std::uint64_t get_segment_file_size() const { return segment_cursor_.offset; }
  std::uint64_t get_last_segment_checksum() const { return segment_cursor_.last_frame_checksum; }
  std::optional<std::uint64_t> get_manifest_checksum() const { return manifest_checksum_; }
  // Only an orderly shutdown writes the index.
  bool is_shut_down() const { return index_offset_.has_value(); }
  // Describes damage that an interrupted write cannot explain, or returns nullopt.
  std::optional<std::string> find_damage(const Disk& disk) const;
  // As find_damage, for the write-ahead log alone.
  std::optional<std::string> find_log_damage(const Disk& disk) const;

 private:
  // A log has up to a million, and a reader needs those of few streams, so they stay encoded.
  struct LoggedUpdate {
    std::uint64_t sequence;
    std::uint32_t frame_index;  // In log_frames_.
    std::uint32_t offset;
  };

  struct ScannedStream {
    StreamLog log;
    std::vector<LoggedUpdate> logged_updates;  // As read. Later segments may cover some.
    std::optional<ManifestEntry> manifest_entry;
  };

  // If the last frame that was read has changed, then the file has been recycled, repaired or replaced.
  struct Cursor {
    std::uint64_t offset = 0;
    std::uint64_t last_frame_offset = 0;
    std::uint64_t last_frame_checksum = 0;
    std::uint64_t generation = 0;  // Of a log file.

    bool is_valid(const Disk& disk, FileId file) const;
  };

  void scan_segments(const Disk& disk);
  void scan_log(const Disk& disk, FileId file);

  PayloadVerification payload_verification_;
  boost::unordered_flat_map<std::string, ScannedStream> streams_;
  std::vector<Bytes> log_frames_;  // The metadata of those with a LoggedUpdate.
  Cursor segment_cursor_;
  std::array<Cursor, kLogFiles.size()> log_cursors_;
  std::optional<std::uint64_t> manifest_checksum_;
  std::uint64_t manifest_segment_file_size_ = 0;
  std::optional<std::uint64_t> index_offset_;  // Set if the index replaces the scan.
};

}  // namespace lomond::journal
