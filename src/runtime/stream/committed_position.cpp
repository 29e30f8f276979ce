#include "runtime/stream/committed_position.h"

#include <algorithm>

#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

constexpr std::uint64_t kMaxSearchStep = 1 << 26;
constexpr std::uint64_t kTailDivisor = 32;
constexpr std::uint64_t kMinTailRecordCount = 64;

// A source has no record count, so this is a binary search. Returns nullopt if the stream has only its header.
std::optional<std::uint64_t> find_tail_start(JournalStore& store, const std::string& stream) {
  const auto has_record = [&](std::uint64_t index) {
    return store.open_source(stream, index, ReadMode::kCommitted)->read_record().has_value();
  };
  std::uint64_t index = 1;
  if (!has_record(index)) return std::nullopt;
  const auto get_tail_size = [&index] { return std::max(index / kTailDivisor, kMinTailRecordCount); };
  for (std::uint64_t step = kMaxSearchStep; step >= get_tail_size(); step /= 2) {
    if (has_record(index + step)) index += step;
  }
  return index - std::min(index - 1, get_tail_size());
}

}  // namespace

CommittedPosition read_committed_position(JournalStore& store, const std::string& stream) try {
  CommittedPosition position;
  const std::optional<std::uint64_t> first_index = find_tail_start(store, stream);
  if (!first_index) return position;
  const auto source = store.open_source(stream, *first_index, ReadMode::kCommitted);
  SessionDecoder decoder;
  decoder.context.ignore_missing_context();
  SessionEntry entry;
  while (const std::optional<ByteSpan> record = source->read_record()) {
    for (Decoder entries(*record); !entries.is_at_end();) {
      decoder.decode_entry(entries, entry);
      if (const auto* checkpoint = std::get_if<VenueCheckpoint>(&entry)) position.venue_slice = checkpoint->slice_index;
      if (const auto* mark = std::get_if<Mark>(&entry)) position.feed_time = get_key_time(mark->position.next_key);
    }
  }
  return position;
} catch (const Error&) {
  return {};  // The session's own process reports the damage.
}

}  // namespace lomond
