#include "parity/stored_run/store_pool.h"

namespace lomond {

class StorePool::Source final : public RecordSource {
 public:
  Source(std::mutex& mutex, std::unique_ptr<RecordSource> source) : mutex_(mutex), source_(std::move(source)) {}

  ~Source() override {
    const std::scoped_lock lock(mutex_);
    source_.reset();
  }

  std::optional<ByteSpan> read_record() override {
    const std::scoped_lock lock(mutex_);
    return source_->read_record();
  }

  bool is_sealed() const override {
    const std::scoped_lock lock(mutex_);
    return source_->is_sealed();
  }

  bool is_end_proven() const override {
    const std::scoped_lock lock(mutex_);
    return source_->is_end_proven();
  }

 private:
  std::mutex& mutex_;
  std::unique_ptr<RecordSource> source_;
};

class StorePool::Handle final : public JournalStore {
 public:
  explicit Handle(Entry& entry) : entry_(entry) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    const std::scoped_lock lock(entry_.mutex);
    return std::make_unique<Source>(entry_.mutex, entry_.store->open_source(stream, first_index, mode));
  }

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {}: a pooled store is read-only", stream);
  }

 private:
  Entry& entry_;
};

StorePool::StorePool(std::size_t store_count, const std::function<std::unique_ptr<JournalStore>()>& open_store)
    : entries_(store_count) {
  for (Entry& entry : entries_) entry.store = open_store();
}

std::unique_ptr<JournalStore> StorePool::open_store() {
  return std::make_unique<Handle>(entries_[handle_count_++ % entries_.size()]);
}

}  // namespace lomond
