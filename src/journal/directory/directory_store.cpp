#include "journal/directory/directory_store.h"

#include <mutex>
#include <shared_mutex>

#include "io/event_loop.h"
#include "journal/chain_source.h"
#include "journal/directory/journal_directory.h"
#include "journal/journal_intervals.h"

namespace lomond {
namespace {

using namespace journal;

// Any thread may call any member.
class DirectoryIndex {
 public:
  DirectoryIndex(Path directory, const JournalIdentity& identity)
      : directory_(std::move(directory)), identity_(identity) {}

  const Path& get_directory() const { return directory_; }

  // Returns false if no replica has started yet.
  bool find_groups() {
    const std::scoped_lock lock(entry_mutex_);
    if (groups_.empty()) groups_ = find_replica_groups(directory_, identity_);
    return !groups_.empty();
  }

  // Returns nullopt if no replica has started yet. Unless is_rescan_forced, neither a sealed stream nor a group that is
  // still shut down needs a further scan.
  std::optional<StreamCopies> find_copies(const std::string& stream, bool is_rescan_forced) {
    if (!find_groups()) return std::nullopt;
    ReplicaGroup& group = groups_[groups_.size() == 1 ? 0 : identity_.groups.find_group(stream)];
    if (!is_rescan_forced) {
      const auto lock = exclude_scans();
      StreamCopies copies(group, stream);
      if (copies.is_sealed() || std::ranges::all_of(group, &ReplicaDirectory::is_still_shut_down)) return copies;
    }
    const std::scoped_lock entry_lock(entry_mutex_);
    const std::scoped_lock scan_lock(scan_mutex_);
    scan_group(group);
    return StreamCopies(group, stream);
  }

  RecordBuffer read_copy(const StreamCopies& copies, std::size_t copy_index, std::uint64_t first_index) {
    const auto lock = exclude_scans();
    return copies.read_copy(copy_index, first_index);
  }

 private:
  std::shared_lock<std::shared_mutex> exclude_scans() {
    const std::scoped_lock lock(entry_mutex_);
    return std::shared_lock(scan_mutex_);
  }

  const Path directory_;
  const JournalIdentity identity_;
  std::mutex entry_mutex_;  // Taken before scan_mutex_, so that overlapping reads cannot starve a scan.
  std::shared_mutex scan_mutex_;
  std::vector<ReplicaGroup> groups_;
};

class DirectorySource final : public ExtentSource {
 public:
  DirectorySource(DirectoryIndex& index, const std::string& stream, std::uint64_t first_index, ReadMode mode)
      : index_(index),
        stream_(stream),
        mode_(mode),
        next_index_(first_index),
        copies_(index.find_copies(stream, false)) {}

  CommittedPrefix get_prefix() const override { return copies_ ? copies_->get_prefix() : CommittedPrefix(); }
  bool is_end_proven() const override { return copies_ && copies_->is_end_proven(); }

 private:
  std::optional<RecordBuffer> read_batch() override {
    while (!copies_ || next_index_ >= copies_->get_record_count()) {
      if (mode_ == ReadMode::kCommitted || get_prefix().is_sealed()) return std::nullopt;
      sleep_for(next_scan_time_ - get_monotonic_time());
      next_scan_time_ = get_monotonic_time() + kDirectoryFollowPeriod;
      copies_ = index_.find_copies(stream_, false);
    }
    if (auto records = read_any_copy()) return records;
    copies_ = index_.find_copies(stream_, true);  // A running replica rewrites its files when it repairs them.
    if (auto records = read_any_copy()) return records;
    throw Error("{}{}", make_lost_record_error(stream_, next_index_).what(), failures_);
  }

  std::optional<RecordBuffer> read_any_copy() {
    failures_.clear();
    for (std::size_t copy_index = 0; copy_index < copies_->get_copy_count(); ++copy_index) {
      try {
        RecordBuffer records = index_.read_copy(*copies_, copy_index, next_index_);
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

  DirectoryIndex& index_;
  std::string stream_;
  ReadMode mode_;
  std::uint64_t next_index_;
  std::optional<std::uint64_t> digest_;
  std::optional<StreamCopies> copies_;
  Timestamp next_scan_time_ = 0;
  std::string failures_;
};

class DirectoryStore final : public JournalStore {
 public:
  explicit DirectoryStore(std::shared_ptr<DirectoryIndex> index) : index_(std::move(index)) { index_->find_groups(); }

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    return open_chain(stream, first_index, [this, mode](const std::string& extent, std::uint64_t index) {
      return std::make_unique<DirectorySource>(*index_, extent, index, mode);
    });
  }

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {}: {} is open for reading only", stream, index_->get_directory().string());
  }

 private:
  std::shared_ptr<DirectoryIndex> index_;
};

}  // namespace

std::unique_ptr<JournalStore> open_journal_directory(const Path& journal_directory, const JournalIdentity& identity) {
  return share_journal_directory(journal_directory, identity)();
}

std::function<std::unique_ptr<JournalStore>()> share_journal_directory(const Path& journal_directory,
                                                                       const JournalIdentity& identity) {
  return [index = std::make_shared<DirectoryIndex>(journal_directory, identity)] {
    return std::make_unique<DirectoryStore>(index);
  };
}

void claim_local_journal(const Path& journal_directory, const JournalIdentity& identity) {
  ReplicaIdentity{identity}.claim_directory(journal_directory / kLocalDirectoryName);
}

}  // namespace lomond
