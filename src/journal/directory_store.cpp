#include "journal/directory_store.h"

#include "io/event_loop.h"
#include "journal/batch_source.h"
#include "journal/journal_directory.h"

namespace lomond {
namespace {

using namespace journal;

constexpr Duration kFollowPeriod = 25 * kMillisecond;

class DirectoryStore final : public JournalStore {
 public:
  explicit DirectoryStore(const Path& directory) : directory_(directory), groups_(find_replica_groups(directory)) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override;

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {}: {} is open for reading only", stream, directory_.string());
  }

  // Returns nullopt if no replica has started yet. Unless is_rescan_forced, a sealed stream needs no further scan.
  std::optional<StreamCopies> find_copies(const std::string& stream, bool is_rescan_forced) {
    if (groups_.empty()) groups_ = find_replica_groups(directory_);
    if (groups_.empty()) return std::nullopt;
    ReplicaGroup& group = groups_[get_group_index(stream, groups_.size())];
    if (!is_rescan_forced) {
      if (StreamCopies copies(group, stream); copies.is_sealed()) return copies;
    }
    scan_group(group);
    return StreamCopies(group, stream);
  }

 private:
  Path directory_;
  std::vector<ReplicaGroup> groups_;
};

class DirectorySource final : public BatchSource {
 public:
  DirectorySource(DirectoryStore& store, const std::string& stream, std::uint64_t first_index, ReadMode mode)
      : store_(store),
        stream_(stream),
        mode_(mode),
        next_index_(first_index),
        copies_(store.find_copies(stream, false)) {}

  bool is_sealed() const override { return copies_ && copies_->is_sealed(); }

 private:
  std::optional<RecordBuffer> read_batch() override {
    while (!copies_ || next_index_ >= copies_->get_record_count()) {
      if (mode_ == ReadMode::kCommitted || is_sealed()) return std::nullopt;
      sleep_for(next_scan_time_ - get_monotonic_time());
      next_scan_time_ = get_monotonic_time() + kFollowPeriod;
      copies_ = store_.find_copies(stream_, false);
    }
    if (auto records = read_any_copy()) return records;
    copies_ = store_.find_copies(stream_, true);  // A running replica rewrites its files when it repairs them.
    if (auto records = read_any_copy()) return records;
    throw Error("{}{}", make_lost_record_error(stream_, next_index_).what(), failures_);
  }

  std::optional<RecordBuffer> read_any_copy() {
    failures_.clear();
    for (std::size_t copy_index = 0; copy_index < copies_->get_copy_count(); ++copy_index) {
      try {
        RecordBuffer records = copies_->read_copy(copy_index, next_index_);
        const RecordBatch batch = records.get_batch();
        if (digest_ && digest_ != batch.first_digest) throw Error("copy {} breaks the hash chain", copy_index);
        next_index_ = batch.end_index;
        digest_ = batch.end_digest;
        return records;
      } catch (const Error& error) {
        failures_ += fmt::format("; {}", error.what());
      }
    }
    return std::nullopt;
  }

  DirectoryStore& store_;
  std::string stream_;
  ReadMode mode_;
  std::uint64_t next_index_;
  std::optional<std::uint64_t> digest_;
  std::optional<StreamCopies> copies_;
  Timestamp next_scan_time_ = 0;
  std::string failures_;
};

std::unique_ptr<RecordSource> DirectoryStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                          ReadMode mode) {
  return std::make_unique<DirectorySource>(*this, stream, first_index, mode);
}

}  // namespace

std::unique_ptr<JournalStore> open_journal_directory(const Path& journal_directory) {
  return std::make_unique<DirectoryStore>(journal_directory);
}

}  // namespace lomond
