#include "journal/storage/logged_update.h"

#include "base/hash.h"

namespace lomond::journal {
namespace {

// No stream has an empty name, with which a full update would start.
constexpr std::uint8_t kShortUpdateMarker = 0;

}  // namespace

// Nearly all updates are appends by the last writer. Their short form omits what the records and the history imply,
// which was two fifths of the metadata.
void append_logged_update(Bytes& output, const StreamLog& log, std::uint64_t first_index) {
  const StreamState& state = log.state;
  const RecordBatch batch = log.read_tail(first_index, state.record_count);
  const bool is_short =
      !state.is_bulk && !state.is_sealed() && !state.history.empty() && state.history.back().epoch == state.fence_epoch;
  if (!is_short)
    return Encoder(output).write(log.name, log.sequence, first_index, batch.first_digest, state, batch.records);
  Encoder(output).write(kShortUpdateMarker, log.name, log.sequence, first_index, batch.first_digest, state.history,
                        state.record_count - state.commit_length, state.expected_length, batch.records);
}

LoggedUpdateView read_logged_update(Decoder& decoder) {
  if (Decoder(decoder).read<std::uint8_t>() != kShortUpdateMarker) return decoder.read<LoggedUpdateView>();
  decoder.read<std::uint8_t>();
  LoggedUpdateView logged;
  StreamUpdate& update = logged.update;
  StreamState& state = update.state;
  std::uint64_t uncommitted_count = 0;
  decoder.read_into(update.stream, update.sequence, update.first_index, update.first_digest, state.history,
                    uncommitted_count, state.expected_length, logged.records);
  state.record_count = update.first_index;
  state.digest = update.first_digest;
  for (Decoder records(logged.records); !records.is_at_end(); ++state.record_count)
    state.digest = hash_bytes(records.read<ByteSpan>(), state.digest);
  if (state.history.empty() || uncommitted_count > state.record_count) {
    throw Error("a logged update of stream {} has {} epochs, and uncommitted_count={} of {} records", update.stream,
                state.history.size(), uncommitted_count, state.record_count);
  }
  state.fence_epoch = state.history.back().epoch;
  state.commit_length = state.record_count - uncommitted_count;
  return logged;
}

}  // namespace lomond::journal
