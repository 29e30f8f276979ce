#include "parity/source/tape_end.h"

#include "base/log.h"
#include "base/text/units.h"
#include "feed/storage/journal_chunk_source.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

bool has_end_of_messages(ByteSpan chunk) {
  bool is_found = false;
  for (const itch::MessageView message : itch::MessageRange(chunk))
    is_found |= message.get_type() == itch::kSystemEvent && message.get_event_code() == 'C';
  return is_found;
}

}  // namespace

std::string TapeEnd::format_warning() const {
  if (is_complete != false) return "";
  return fmt::format("The tape ends at {} without system event C (end of messages), so it may be truncated.",
                     format_time_of_day(*time));
}

TapeEnd read_tape_end(const RunArchive& archive) {
  constexpr PartitionId kMarketWidePartition = get_partition(0);
  try {
    const auto store = archive.open_store();
    JournalChunkSource source(*store, ReadMode::kCommitted);
    bool is_complete = false;
    while (const SliceManifest* manifest = source.read_manifest()) {
      is_complete |= has_end_of_messages(
          source.read_chunks(PartitionSet().set(kMarketWidePartition)).chunks[kMarketWidePartition]);
      if (!manifest->info.is_last) continue;
      const bool is_known = is_complete || archive.get_spec().get_clock_config().end_time == kNever;
      return {get_key_time(manifest->last_key), is_known ? std::optional(is_complete) : std::nullopt,
              manifest->raised_timestamp_count};
    }
  } catch (const Error& error) {
    log_error("the end of the tape is unknown: {}", error.what());
  }
  return {};
}

}  // namespace lomond
