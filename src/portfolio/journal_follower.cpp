#include "portfolio/journal_follower.h"

#include "base/clock.h"

namespace lomond {

class JournalFollower::Store final : public JournalStore {
 public:
  explicit Store(JournalFollower& follower) : follower_(follower) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index, ReadMode) override;
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {}: the journal is open for reading only", stream);
  }

  JournalFollower& get_follower() const { return follower_; }
  std::shared_ptr<JournalStore> get_underlying_store() {
    if (!store_) std::tie(store_, generation_) = follower_.open_underlying_store(generation_);
    return store_;
  }
  // The replicas may have moved since it was opened.
  void discard_store(const std::shared_ptr<JournalStore>& failed_store) {
    if (store_ == failed_store) store_.reset();
  }

 private:
  JournalFollower& follower_;
  std::shared_ptr<JournalStore> store_;
  std::uint64_t generation_ = 0;
};

class JournalFollower::Source final : public RecordSource {
 public:
  Source(Store& store, std::string stream, std::uint64_t first_index)
      : store_(store), stream_(std::move(stream)), next_index_(first_index) {}

  std::optional<ByteSpan> read_record() override {
    JournalFollower& follower = store_.get_follower();
    for (;;) {
      if (follower.is_canceled_) throw Error("the reading of {} was canceled", stream_);
      try {
        if (!source_) open_source();
        const std::optional<ByteSpan> record = source_->read_record();
        next_index_ += record.has_value();
        if (record || source_->is_sealed() || is_last_attempt_) return record;
      } catch (const Error&) {
        if (is_last_attempt_) throw;
        store_.discard_store(underlying_store_);
      }
      source_.reset();
      is_last_attempt_ = !follower.wait_for_poll(poll_time_);
    }
  }

  bool is_sealed() const override { return source_->is_sealed(); }
  bool is_end_proven() const override { return source_->is_end_proven(); }

 private:
  void open_source() {
    poll_time_ = get_monotonic_time();
    underlying_store_ = store_.get_underlying_store();
    source_ = underlying_store_->open_source(stream_, next_index_, ReadMode::kCommitted);
  }

  Store& store_;
  std::string stream_;
  std::uint64_t next_index_;
  Timestamp poll_time_ = 0;
  bool is_last_attempt_ = false;
  std::shared_ptr<JournalStore> underlying_store_;
  std::unique_ptr<RecordSource> source_;
};

std::unique_ptr<RecordSource> JournalFollower::Store::open_source(const std::string& stream, std::uint64_t first_index,
                                                                  ReadMode) {
  return std::make_unique<Source>(*this, stream, first_index);
}

std::unique_ptr<JournalStore> JournalFollower::open_store() { return std::make_unique<Store>(*this); }

std::pair<std::unique_ptr<JournalStore>, std::uint64_t> JournalFollower::open_underlying_store(
    std::uint64_t failed_generation) {
  const std::scoped_lock lock(archive_mutex_);
  if (failed_generation == generation_) {
    archive_ = open_archive_();
    ++generation_;
  }
  return {archive_->open_store(), generation_};
}

bool JournalFollower::wait_for_poll(Timestamp last_poll_time) {
  std::unique_lock lock(mutex_);
  const std::chrono::nanoseconds timeout(last_poll_time + poll_interval_ - get_monotonic_time());
  return !stopped_.wait_for(lock, timeout, [this] { return !is_waiting_; });
}

void JournalFollower::stop_waiting() {
  const std::scoped_lock lock(mutex_);
  is_waiting_ = false;
  stopped_.notify_all();
}

void JournalFollower::cancel_reading() {
  is_canceled_ = true;
  stop_waiting();
}

}  // namespace lomond
