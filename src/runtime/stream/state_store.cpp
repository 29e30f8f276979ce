#include "runtime/stream/state_store.h"

#include <utility>

#include "base/compression.h"
#include "base/counters.h"
#include "base/hash.h"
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
  std::uint64_t digest = 0;
  Bytes part;
  for (std::size_t offset = 0; offset < size; offset += kPartSize) {
    part.clear();
    compress_bytes(ByteSpan(state).subspan(offset, std::min(kPartSize, size - offset)), kStateCompressionLevel, part);
    sink_->wait_for_commit();  // Of the previous part.
    sink_->append_record(part);
    stored_size += part.size();
    digest = hash_bytes(part, digest);
  }
  sink_->wait_for_commit();
  skip_count_ = stored_size / kSizePerCheckpoint;
  if (skip_count_ > 0) log_info("a checkpoint took {} MiB, so the next {} are skipped", stored_size >> 20, skip_count_);
  return {{}, size, first_part_index, digest};
}

std::optional<Bytes> StateStore::read_state(const StoredState& stored) {
  if (stored.content.size() == stored.size) return stored.content;
  const auto source = store_.open_source(stream_, stored.first_part_index, ReadMode::kCommitted);
  std::vector<Bytes> parts;
  std::uint64_t digest = 0;
  while (parts.size() * kPartSize < stored.size) {
    const auto record = source->read_record();
    if (!record) return std::nullopt;
    digest = hash_bytes(*record, digest);
    parts.emplace_back(record->begin(), record->end());
  }
  if (digest != stored.part_digest) return std::nullopt;
  Bytes state;
  state.reserve(stored.size);
  for (Bytes content; Bytes & part : parts) {
    decompress_bytes(std::exchange(part, {}), std::min(kPartSize, stored.size - state.size()), content);
    append_bytes(state, content);
  }
  return state;
}

}  // namespace lomond
