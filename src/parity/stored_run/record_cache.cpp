#include "parity/stored_run/record_cache.h"

namespace lomond {
namespace {

constexpr std::size_t kMinCachedBlockSize = 8 << 10;
constexpr std::size_t kMaxCachedSizePerSource = 256 << 10;
constexpr std::size_t kMaxCacheSize = 128 << 20;

}  // namespace

class RecordCache::Source final : public RecordSource {
 public:
  Source(RecordCache& cache, JournalStore& store, std::string stream, std::uint64_t first_index)
      : cache_(cache), store_(store), stream_(std::move(stream)), next_index_(first_index) {}

  std::optional<ByteSpan> read_record() override {
    if (!block_ || (next_index_ >= block_->get_end_index() && !block_->ends_at_seal)) {
      if (read_ahead_error_) std::rethrow_exception(read_ahead_error_);
      if (added_size_ >= kMaxCachedSizePerSource) return source_->read_record();
      // An open source continues, because it has already fetched its next records.
      block_ = source_ ? nullptr : cache_.find_block(stream_, next_index_);
      if (!block_) block_ = read_block();
    }
    if (next_index_ >= block_->get_end_index()) return std::nullopt;
    const std::size_t index = next_index_++ - block_->first_index;
    return ByteSpan(block_->content).first(block_->offsets[index + 1]).subspan(block_->offsets[index]);
  }

  bool is_sealed() const override { return source_ ? source_->is_sealed() : block_ && block_->ends_at_seal; }
  bool is_end_proven() const override { return source_ ? source_->is_end_proven() : is_sealed(); }

 private:
  std::shared_ptr<const Block> read_block() {
    if (!source_) source_ = store_.open_source(stream_, next_index_, ReadMode::kCommitted);
    auto block = std::make_shared<Block>(Block{next_index_});
    try {
      fill_block(*block);
    } catch (const Error&) {
      // Damage must not affect a reader that stops before it.
      if (block->get_end_index() == next_index_) throw;
      read_ahead_error_ = std::current_exception();
      return block;
    }
    added_size_ += block->content.size();
    cache_.add_block(stream_, block);
    return block;
  }

  void fill_block(Block& block) {
    while (block.content.size() < kMinCachedBlockSize) {
      const std::optional<ByteSpan> record = source_->read_record();
      if (!record) {
        block.ends_at_seal = source_->is_sealed();
        return;
      }
      append_bytes(block.content, *record);
      block.offsets.push_back(block.content.size());
    }
  }

  RecordCache& cache_;
  JournalStore& store_;
  const std::string stream_;
  std::uint64_t next_index_;
  std::shared_ptr<const Block> block_;
  std::unique_ptr<RecordSource> source_;  // If present, it is positioned at the end of block_.
  std::size_t added_size_ = 0;
  std::exception_ptr read_ahead_error_;
};

class RecordCache::Store final : public JournalStore {
 public:
  Store(RecordCache& cache, std::shared_ptr<JournalStore> store) : cache_(cache), store_(std::move(store)) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    LOMOND_CHECK(mode == ReadMode::kCommitted, "stream={} was opened in mode={}", stream, static_cast<int>(mode));
    return std::make_unique<Source>(cache_, *store_, stream, first_index);
  }

  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass) override {
    throw Error("cannot write stream {}: a cached store is read-only", stream);
  }

 private:
  RecordCache& cache_;
  std::shared_ptr<JournalStore> store_;
};

std::unique_ptr<JournalStore> RecordCache::wrap_store(std::shared_ptr<JournalStore> store) {
  return std::make_unique<Store>(*this, std::move(store));
}

std::shared_ptr<const RecordCache::Block> RecordCache::find_block(const std::string& stream, std::uint64_t index) {
  const std::scoped_lock lock(mutex_);
  const auto& blocks = blocks_[stream];
  const auto next = blocks.upper_bound(index);
  if (next == blocks.begin()) return nullptr;
  const std::shared_ptr<const Block>& block = std::prev(next)->second;
  return index < block->get_end_index() || block->ends_at_seal ? block : nullptr;
}

void RecordCache::add_block(const std::string& stream, std::shared_ptr<const Block> block) {
  const std::size_t size = block->content.capacity() + block->offsets.capacity() * sizeof(std::size_t);
  const std::uint64_t first_index = block->first_index;
  const std::scoped_lock lock(mutex_);
  if (byte_count_ + size > kMaxCacheSize) {
    blocks_.clear();
    byte_count_ = 0;
  }
  byte_count_ += size;
  blocks_[stream][first_index] = std::move(block);
}

}  // namespace lomond
