#include "runtime/stream/secondary_store.h"

#include "runtime/stream/entry_context.h"

namespace lomond {
namespace {

class PrefixSource final : public RecordSource {
 public:
  PrefixSource(std::unique_ptr<RecordSource> source, std::uint64_t record_count)
      : source_(std::move(source)), remaining_count_(record_count) {}

  std::optional<ByteSpan> read_record() override {
    if (remaining_count_ == 0) return std::nullopt;
    --remaining_count_;
    return source_->read_record();
  }
  bool is_sealed() const override { return false; }

 private:
  std::unique_ptr<RecordSource> source_;
  std::uint64_t remaining_count_;
};

class DiscardingSink final : public RecordSink {
 public:
  void append_record(ByteSpan /*record*/) override {}
  void wait_for_commit() override {}
  void seal_stream() override {}
  std::uint64_t get_record_count() const override { return 0; }
  bool is_sealed() const override { return false; }
};

}  // namespace

SecondaryStore::SecondaryStore(JournalStore& store, std::string stream, SinkOpener open_session_sink)
    : store_(store), stream_(std::move(stream)), open_session_sink_(std::move(open_session_sink)) {
  const auto source = store_.open_source(stream_, 1, ReadMode::kCommitted);
  for (std::uint64_t index = 1; const std::optional<ByteSpan> record = source->read_record(); ++index) {
    if (EntryContext::has_takeover_marker(*record)) record_count_ = index;
  }
}

std::unique_ptr<RecordSource> SecondaryStore::open_source(const std::string& stream, std::uint64_t first_index,
                                                          ReadMode mode) {
  const std::uint64_t count = stream == stream_ ? record_count_ - std::min(first_index, record_count_) : 0;
  return std::make_unique<PrefixSource>(count == 0 ? nullptr : store_.open_source(stream, first_index, mode), count);
}

std::unique_ptr<RecordSink> SecondaryStore::open_sink(const std::string& stream, StreamClass /*stream_class*/) {
  return stream == stream_ ? open_session_sink_(record_count_) : std::make_unique<DiscardingSink>();
}

}  // namespace lomond
