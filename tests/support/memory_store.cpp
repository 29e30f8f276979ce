#include "tests/support/memory_store.h"

namespace lomond {

class MemoryStore::Source final : public RecordSource {
 public:
  Source(MemoryStore& store, const Stream& stream, std::uint64_t first_index, ReadMode mode)
      : store_(store), stream_(stream), next_index_(first_index), mode_(mode) {}

  std::optional<ByteSpan> read_record() override {
    std::unique_lock lock(store_.mutex_);
    store_.commit_condition_.wait(lock, [this] {
      return mode_ == ReadMode::kCommitted || stream_.is_sealed || next_index_ < stream_.commit_count;
    });
    if (next_index_ < stream_.commit_count) return stream_.records[next_index_++];
    is_sealed_ = stream_.is_sealed;
    return std::nullopt;
  }

  bool is_sealed() const override { return is_sealed_; }

 private:
  MemoryStore& store_;
  const Stream& stream_;
  std::uint64_t next_index_;
  ReadMode mode_;
  bool is_sealed_ = false;
};

class MemoryStore::Sink final : public RecordSink {
 public:
  Sink(MemoryStore& store, std::string name, Stream& stream)
      : store_(store), name_(std::move(name)), stream_(stream), epoch_(++stream.epoch) {
    stream.records.resize(stream.commit_count);
  }

  void append_record(ByteSpan record) override {
    const auto lock = lock_stream();
    if (stream_.is_sealed) throw Error("cannot append to stream {}: it is sealed", name_);
    stream_.records.emplace_back(record.begin(), record.end());
  }

  void wait_for_commit() override { commit_records(false); }
  void seal_stream() override { commit_records(true); }

  std::uint64_t get_record_count() const override {
    const auto lock = lock_stream();
    return stream_.records.size();
  }

  bool is_sealed() const override {
    const auto lock = lock_stream();
    return stream_.is_sealed;
  }

  bool may_have_lost_records() const override {
    const auto lock = lock_stream();
    return stream_.is_truncated;
  }

 private:
  std::unique_lock<std::mutex> lock_stream() const {
    std::unique_lock lock(store_.mutex_);
    if (stream_.epoch != epoch_) throw FencedError("stream {}: epoch {} has replaced {}", name_, stream_.epoch, epoch_);
    return lock;
  }

  void commit_records(bool is_final) {
    const auto lock = lock_stream();
    stream_.commit_count = stream_.records.size();
    stream_.is_sealed |= is_final;
    store_.commit_condition_.notify_all();
  }

  MemoryStore& store_;
  std::string name_;
  Stream& stream_;
  std::uint64_t epoch_;
};

std::unique_ptr<RecordSource> MemoryStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                       ReadMode mode) {
  const std::scoped_lock lock(mutex_);
  return std::make_unique<Source>(*this, streams_[stream], first_index, mode);
}

std::unique_ptr<RecordSink> MemoryStore::open_sink(const std::string& stream, StreamClass) {
  const std::scoped_lock lock(mutex_);
  return std::make_unique<Sink>(*this, stream, streams_[stream]);
}

void MemoryStore::truncate_stream(const std::string& stream, std::uint64_t record_count) {
  const std::scoped_lock lock(mutex_);
  Stream& state = streams_[stream];
  state.commit_count = std::min(state.commit_count, record_count);
  state.is_sealed = false;
  state.is_truncated = true;
}

}  // namespace lomond
