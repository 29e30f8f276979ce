#include "parity/stored_run/record_cache.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

std::string make_numbered_record(std::uint64_t index) { return std::string(index % 7 * 100, 'a' + index % 26); }

// Every stream has the records from make_numbered_record.
struct NumberedStore final : JournalStore {
  struct Source final : RecordSource {
    Source(const NumberedStore& owner, std::uint64_t first_index) : store(owner), index(first_index) {}

    std::optional<ByteSpan> read_record() override {
      if (index == store.damaged_index) throw Error("record {} is damaged", index);
      if (index >= store.record_count) return std::nullopt;
      record = make_numbered_record(index++);
      return to_bytes(record);
    }
    bool is_sealed() const override { return store.is_sealed; }

    const NumberedStore& store;
    std::uint64_t index;
    std::string record;
  };

  std::unique_ptr<RecordSource> open_source(const std::string&, std::uint64_t first_index, ReadMode) override {
    ++open_count;
    return std::make_unique<Source>(*this, first_index);
  }
  std::unique_ptr<RecordSink> open_sink(const std::string&, StreamClass) override { return nullptr; }

  std::uint64_t record_count = 100;
  std::optional<std::uint64_t> damaged_index;
  bool is_sealed = true;
  int open_count = 0;
};

class RecordCacheTest : public testing::Test {
 protected:
  std::unique_ptr<RecordSource> expect_records(std::uint64_t first_index, std::uint64_t end_index) {
    auto source = cached_store_->open_source("stream", first_index, ReadMode::kCommitted);
    for (std::uint64_t index = first_index; index < end_index; ++index)
      EXPECT_EQ(to_text(source->read_record().value()), make_numbered_record(index)) << index;
    return source;
  }

  void expect_whole_stream(std::uint64_t first_index) {
    const auto source = expect_records(first_index, store_->record_count);
    EXPECT_FALSE(source->read_record());
    EXPECT_EQ(source->is_sealed(), store_->is_sealed);
  }

  RecordCache cache_;
  std::shared_ptr<NumberedStore> store_ = std::make_shared<NumberedStore>();
  std::unique_ptr<JournalStore> cached_store_ = cache_.wrap_store(store_);
};

TEST_F(RecordCacheTest, ReadsAShortSealedStreamOnce) {
  for (std::uint64_t first_index = 0; first_index <= store_->record_count; ++first_index)
    expect_whole_stream(first_index);
  EXPECT_EQ(store_->open_count, 1);
}

TEST_F(RecordCacheTest, ContinuesALongStreamFromTheStore) {
  store_->record_count = 10'000;
  for (const std::uint64_t first_index : {0, 0, 5000, 33, 4999}) expect_whole_stream(first_index);
  EXPECT_EQ(store_->open_count, 5);
}

TEST_F(RecordCacheTest, SeesLaterRecordsAndTheSeal) {
  store_->is_sealed = false;
  for (const std::uint64_t record_count : {0, 1, 1, 100, 101}) {
    store_->record_count = record_count;
    expect_whole_stream(0);
  }
  store_->is_sealed = true;
  expect_whole_stream(0);
}

TEST_F(RecordCacheTest, ReportsDamageAtItsRecordToEachReader) {
  store_->damaged_index = 40;
  for (const std::uint64_t first_index : {0, 0, 39, 40}) {
    const auto source = expect_records(first_index, 40);
    EXPECT_THROW(source->read_record(), Error);
  }
  store_->damaged_index.reset();
  expect_whole_stream(0);
}

}  // namespace
}  // namespace lomond
