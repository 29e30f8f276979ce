#include "runtime/stream/state_store.h"

#include "base/compression.h"
#include "base/counters.h"
#include "base/log.h"

namespace lomond {
namespace {
constexpr int kStateCompressionLevel = 1;
}

bool StateStore::admit_checkpoint() {
  if (skip_count_ == 0) return true;
  --skip_count_;
  ++get_counter("checkpoints_skipped");
  return false;
}

StoredState StateStore::write_state(Bytes state) {
  const std::size_t size = state.size();
  if (size <= kMaxInlineSize) return {std::move(state), size};
  if (!sink_) sink_ = store_.open_sink(stream_, StreamClass::kBulk);
  const std::uint64_t first_part_index = sink_->get_record_count();
  std::size_t stored_size = 0;
  Bytes part;
  for (std::size_t offset = 0; offset < size; offset += kPartSize) {
    part.clear();
    compress_bytes(ByteSpan(state).subspan(offset, std::min(kPartSize, size - offset)), kStateCompressionLevel, part);
    sink_->wait_for_commit();  // Of the previous part.
    sink_->append_record(part);
    stored_size += part.size();
  }
  sink_->wait_for_commit();
  skip_count_ = stored_size / kSizePerCheckpoint;
  if (skip_count_ > 0) log_info("a checkpoint took {} MiB, so the next {} are skipped", stored_size >> 20, skip_count_);
  return {{}, size, first_part_index};
}

bool StateStore::has_state(const StoredState& stored) {
  if (stored.content.size() == stored.size) return true;
  const std::uint64_t last_index = stored.first_part_index + (stored.size - 1) / kPartSize;
  return store_.open_source(stream_, last_index, ReadMode::kCommitted)->read_record().has_value();
}

Bytes StateStore::read_state(const StoredState& stored) {
  if (stored.content.size() == stored.size) return stored.content;
  const auto source = store_.open_source(stream_, stored.first_part_index, ReadMode::kCommitted);
  Bytes state;
  state.reserve(stored.size);
  for (Bytes part; state.size() < stored.size; append_bytes(state, part)) {
    const auto record = source->read_record();
    if (!record) throw Error("stream {} ends after {} of a state's {} bytes", stream_, state.size(), stored.size);
    decompress_bytes(*record, std::min(kPartSize, stored.size - state.size()), part);
  }
  return state;
}

}  // namespace lomond
