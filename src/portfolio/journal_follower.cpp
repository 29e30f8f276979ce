#include "portfolio/journal_follower.h"

#include "base/counters.h"
#include "journal/client/replicated_store.h"

namespace lomond {

class JournalFollower::Store final : public JournalStore {
 public:
  explicit Store(JournalFollower& owner) : follower(owner) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index, ReadMode) override;

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {} through a follower", stream);
  }

  const Connection& get_connection() {
    if (!connection_.is_current()) connection_ = follower.open_connection();
    return connection_;
  }

  JournalFollower& follower;

 private:
  Connection connection_;
};

class JournalFollower::Source final : public RecordSource {
 public:
  Source(Store& store, std::string stream, std::uint64_t first_index)
      : store_(store), stream_(std::move(stream)), next_index_(first_index) {}

  std::optional<ByteSpan> read_record() override {
    for (;;) {
      if (!connection_.is_current()) reconnect();
      try {
        if (!source_) source_ = connection_.store->open_source(stream_, next_index_, connection_.mode);
        const std::optional<ByteSpan> record = source_->read_record();
        next_index_ += record ? 1 : 0;
        followed_count_ += record && connection_.mode != ReadMode::kCommitted ? 1 : 0;
        return record;
      } catch (const Error&) {
        if (connection_.is_current()) throw;
      }
    }
  }

  bool is_sealed() const override { return source_->is_sealed(); }
  bool is_end_proven() const override { return source_->is_end_proven(); }

 private:
  void reconnect() {
    source_.reset();
    // A rebuild after this line stops the new connection too.
    Connection connection = store_.get_connection();
    if (store_.follower.get_rebuild_version(stream_) != rebuild_version_)
      throw RebuiltStreamError("stream {} may have lost records that were read", stream_);
    connection_ = std::move(connection);
  }

  Store& store_;
  const std::string stream_;
  const std::uint32_t rebuild_version_ = store_.follower.get_rebuild_version(stream_);
  std::uint64_t next_index_;
  Connection connection_;
  std::unique_ptr<RecordSource> source_;
  Counter& followed_count_ = get_counter("portfolio_records_followed");
};

std::unique_ptr<RecordSource> JournalFollower::Store::open_source(const std::string& stream, std::uint64_t first_index,
                                                                  ReadMode) {
  return std::make_unique<Source>(*this, stream, first_index);
}

void JournalFollower::set_replicas(std::vector<Endpoint> replicas, const RebuildVersions& versions) {
  const std::scoped_lock lock(mutex_);
  replicas_ = std::move(replicas);
  bool is_rebuilt = false;
  for (const auto& [stream, version] : versions) {
    std::uint32_t& known_version = versions_[stream];
    is_rebuilt |= version > known_version;
    known_version = std::max(known_version, version);
  }
  if (!is_rebuilt) return;
  ++rebuild_count_;
  std::exchange(stop_source_, {}).request_stop();
  changed_.notify_all();
}

std::unique_ptr<JournalStore> JournalFollower::open_store() { return std::make_unique<Store>(*this); }

JournalFollower::Connection JournalFollower::open_connection() {
  std::unique_lock lock(mutex_);
  const bool has_left_replicas = has_left_replicas_;
  const std::stop_token stop_token = stop_source_.get_token();
  lock.unlock();
  if (has_left_replicas) {
    if (!finished_run_) throw Error("the run has not finished");
    return {finished_run_->open_store(), {}, ReadMode::kCommitted};
  }
  JournalAddress address{.replicas = std::vector<ReplicaResolvers>(shape_.journal_groups),
                         .key = key_,
                         .assignments = shape_.journal_assignments,
                         .home_group_count = shape_.home_groups,
                         .stop_token = stop_token,
                         .conserves_memory = true};
  for (std::size_t number = 0; ReplicaResolvers & group : address.replicas) {
    for (EndpointResolver& resolver : group) {
      resolver = [this, index = number++] {
        const std::scoped_lock replica_lock(mutex_);
        return replicas_.at(index);
      };
    }
  }
  return {connect_journal(std::move(address)), stop_token};
}

void JournalFollower::leave_replicas(std::optional<RunArchive> finished_run) {
  const std::scoped_lock lock(mutex_);
  finished_run_ = std::move(finished_run);
  has_left_replicas_ = true;
  stop_source_.request_stop();
  changed_.notify_all();
}

std::uint32_t JournalFollower::get_rebuild_version(const std::string& stream) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = versions_.find(stream);
  return entry == versions_.end() ? 0 : entry->second;
}

std::size_t JournalFollower::get_rebuild_count() const {
  const std::scoped_lock lock(mutex_);
  return rebuild_count_;
}

bool JournalFollower::wait_for_rebuild(std::size_t known_count) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return rebuild_count_ > known_count || has_left_replicas_; });
  return rebuild_count_ > known_count;
}

}  // namespace lomond
