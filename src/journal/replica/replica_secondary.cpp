// The part of Replica that serves secondary instances. See journal/decisions/secondary-instance.md.
#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "base/planted_bug.h"
#include "journal/replica/replica.h"

namespace lomond::journal {

void Replica::handle_message(ConnectionId connection_id, const ProposeRequest& request) {
  if (request.record && request.record->size() > kMaxProposalSize)
    throw Error("a proposal has {} bytes; the limit is {}", request.record->size(), kMaxProposalSize);
  Stream& stream = get_stream(request.stream);
  clients_[connection_id].sessions[request.session_id] = &stream;
  stream.secondary = {{connection_id, request.session_id}, request.index, request.digest};
  if (request.record) stream.secondary->record.emplace(request.record->begin(), request.record->end());
  advance_secondary(stream);
}

void Replica::handle_message(ConnectionId connection_id, const FlushNotice& notice) {
  if (std::ranges::count(peer_indices_, notice.replica_index) == 0)
    throw Error("a notice has replica_index={}, which is not a peer of replica {}", notice.replica_index,
                replica_index_);
  Stream* stream = find_written_stream(clients_[connection_id], notice.session_id);
  if (stream == nullptr) return;
  WriterSession& writer = *stream->writer;
  writer.grant = notice.grant;
  const auto is_agreed = [&](int index) { return notice.view[index] == view_[index]; };
  writer.peer_flushed_length = is_agreed(replica_index_) && is_agreed(notice.replica_index) ? notice.length : 0;
  writer.peer_view = view_;
  advance_secondary(*stream);
}

void Replica::advance_secondary(Stream& stream) {
  if (!stream.secondary) return;
  if (stream.writer && !std::exchange(stream.writer->knows_secondary, true))
    network_.send_reply(stream.writer->key.first, SecondaryReply{stream.writer->key.second, true});
  answer_secondary(stream);
  if (stream.writer && stream.secondary->record) store_proposal(stream);
}

void Replica::answer_secondary(Stream& stream) {
  SecondarySession& secondary = *stream.secondary;
  if (!secondary.awaited_index) return;
  const std::uint64_t first_index = *secondary.awaited_index;
  const std::uint64_t end_index = count_saved_records(stream);
  const Seal seal = stream.state.is_seal_committed() ? stream.state.seal : kNoSeal;
  if (first_index >= end_index && seal == kNoSeal) return;
  secondary = {secondary.key};
  const auto send_records = [this, key = secondary.key, end_index, seal](const RecordBatch& batch) {
    using enum RecordsReply::Successor;
    const bool has_seal = seal != kNoSeal && batch.end_index == end_index;
    network_.send_reply(key.first, RecordsReply{key.second, batch, has_seal ? kSeal : kUncommitted, seal});
  };
  if (first_index >= end_index) return send_records({end_index, end_index});
  storage_.read_records(stream.stored, first_index, end_index, storage_.get_block_size(), send_records);
}

// A proposal is never replaced under the same grant, because the writer may have counted it.
void Replica::store_proposal(Stream& stream) {
  SecondarySession& secondary = *stream.secondary;
  WriterSession& writer = *stream.writer;
  StreamState& state = stream.state;
  const LogPosition position{writer.epoch, state.record_count, writer.grant};
  if (secondary.awaited_index != state.record_count || secondary.digest != state.digest || state.is_bulk ||
      state.get_position().epoch != writer.epoch || position <= state.get_position() || storage_.is_backlog_full())
    return;
  state.proposal = {writer.grant, *std::exchange(secondary.record, std::nullopt)};
  writer.proposal_position = position;
  writer.proposal_digest = hash_bytes(state.proposal.record, state.digest);
  requested_write_ = LogWrite::kBySize;
  save_stream(stream);
}

void Replica::detach_secondary(Stream& stream) {
  stream.secondary.reset();
  if (stream.writer && std::exchange(stream.writer->knows_secondary, false))
    network_.send_reply(stream.writer->key.first, SecondaryReply{stream.writer->key.second, false});
}

// Counts the records whose bytes are flushed on two replicas.
std::uint64_t Replica::count_saved_records(const Stream& stream) const {
  const std::uint64_t committed_count = stream.state.get_committed_record_count();
  const std::optional<WriterSession>& writer = stream.writer;
  if (!writer || stream.vote.epoch != writer->epoch) return committed_count;
  const bool has_equal_proposal =
      stream.vote == writer->proposal_position && writer->is_proposal_confirmed(stream.state);
  std::uint64_t length = stream.vote.length + (has_equal_proposal ? 1 : 0);
  if (!is_bug_planted("answer_secondary_without_notice"))
    length = writer->peer_view == view_ ? std::min(length, writer->peer_flushed_length) : 0;
  return std::max(committed_count, std::min(length, stream.state.record_count));
}

}  // namespace lomond::journal
