#include "portfolio/journal_follower.h"

#include "base/counters.h"
#include "journal/client/replicated_store.h"

namespace lomond {

class JournalFollower::Store final : public JournalStore {
 public:
  Store(JournalFollower& follower, JournalAddress address)
      : follower_(follower), replicas_(connect_journal(std::move(address))) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index, ReadMode) override;

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {} through a follower", stream);
  }

  bool has_left_replicas() const { return follower_.stop_source_.stop_requested(); }
  JournalStore& get_replicas() const { return *replicas_; }

  JournalStore& get_stored_journal() {
    if (!follower_.finished_run_) throw Error("the run has not finished");
    if (!stored_journal_) stored_journal_ = follower_.finished_run_->open_store();
    return *stored_journal_;
  }

 private:
  JournalFollower& follower_;
  std::unique_ptr<JournalStore> replicas_;
  std::unique_ptr<JournalStore> stored_journal_;
};

class JournalFollower::Source final : public RecordSource {
 public:
  Source(Store& store, std::string stream, std::uint64_t first_index)
      : store_(store), stream_(std::move(stream)), next_index_(first_index) {}

  std::optional<ByteSpan> read_record() override {
    if (!store_.has_left_replicas()) {
      try {
        if (!source_) source_ = store_.get_replicas().open_source(stream_, next_index_, ReadMode::kFollowInBatches);
        const std::optional<ByteSpan> record = read_next_record();
        followed_count_ += record ? 1 : 0;
        return record;
      } catch (const Error&) {
        if (!store_.has_left_replicas()) throw;
      }
    }
    if (!std::exchange(is_stored_, true))
      source_ = store_.get_stored_journal().open_source(stream_, next_index_, ReadMode::kCommitted);
    return read_next_record();
  }

  bool is_sealed() const override { return source_->is_sealed(); }
  bool is_end_proven() const override { return source_->is_end_proven(); }

 private:
  std::optional<ByteSpan> read_next_record() {
    const std::optional<ByteSpan> record = source_->read_record();
    next_index_ += record ? 1 : 0;
    return record;
  }

  Store& store_;
  const std::string stream_;
  std::uint64_t next_index_;
  std::unique_ptr<RecordSource> source_;
  bool is_stored_ = false;
  Counter& followed_count_ = get_counter("portfolio_records_followed");
};

std::unique_ptr<RecordSource> JournalFollower::Store::open_source(const std::string& stream, std::uint64_t first_index,
                                                                  ReadMode) {
  return std::make_unique<Source>(*this, stream, first_index);
}

void JournalFollower::set_replicas(std::vector<Endpoint> replicas) {
  const std::scoped_lock lock(replica_mutex_);
  replicas_ = std::move(replicas);
}

std::unique_ptr<JournalStore> JournalFollower::open_store() {
  JournalAddress address{.replicas = std::vector<ReplicaResolvers>(shape_.journal_groups),
                         .key = key_,
                         .assignments = shape_.journal_assignments,
                         .home_group_count = shape_.home_groups,
                         .stop_token = stop_source_.get_token(),
                         .conserves_memory = true};
  for (std::size_t number = 0; ReplicaResolvers & group : address.replicas) {
    for (EndpointResolver& resolver : group) {
      resolver = [this, index = number++] {
        const std::scoped_lock lock(replica_mutex_);
        return replicas_.at(index);
      };
    }
  }
  return std::make_unique<Store>(*this, std::move(address));
}

void JournalFollower::leave_replicas(std::optional<RunArchive> finished_run) {
  finished_run_ = std::move(finished_run);
  stop_source_.request_stop();
}

}  // namespace lomond
