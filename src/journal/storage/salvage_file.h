// Holds the intact updates that follow damage in a replica's files, from their repair until the end of its recovery.
// The peers may be damaged at other offsets, and then have no copy of them.
#pragma once

#include <functional>
#include <map>

#include "journal/storage/file_format.h"

namespace lomond::journal {

struct SalvagedUpdate {
  StreamUpdate update;
  std::uint64_t offset = 0;  // Of its frame in the salvage file.
};

// The key is the resulting position and first_index.
using SalvagedUpdates = std::map<std::pair<LogPosition, std::uint64_t>, SalvagedUpdate>;

class SalvageFile {
 public:
  using UpdateFilter = std::function<bool(const StreamUpdate&)>;

  explicit SalvageFile(Disk& disk) : disk_(disk) {}

  // Loads the file, adds the updates in the logs and in the segment file from segment_offset on, and flushes it.
  // Updates for which is_needed returns false are left out.
  void collect_updates(std::uint64_t segment_offset, const UpdateFilter& is_needed);
  // By stream name. No value is empty.
  const std::map<std::string, SalvagedUpdates>& get_streams() const { return streams_; }
  // Throws Error if the frame is damaged.
  RecordBuffer read_records(const SalvagedUpdate& salvaged) const;
  // Forgets the updates. The file stays if keeps_file is set.
  void discard_updates(bool keeps_file);

 private:
  // Returns false if the update is already known.
  bool index_update(const StreamUpdate& update, std::uint64_t offset);

  Disk& disk_;
  std::map<std::string, SalvagedUpdates> streams_;
};

}  // namespace lomond::journal
