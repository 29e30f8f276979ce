#include "journal/client/stream_proposer.h"

#include "base/error.h"

namespace lomond::journal {

void StreamProposer::propose_record(ByteSpan record) {
  LOMOND_CHECK(!record_, "stream {}: the proposal for index={} is still pending", stream_, next_index_);
  record_.emplace(record.begin(), record.end());
  is_sent_ = false;
  advance_state();
}

void StreamProposer::advance_state() {
  if (!record_ || !group_.is_available(replica_index_) || std::exchange(is_sent_, true)) return;
  ProposeRequest request{session_id_, stream_, next_index_, digest_.value_or(0)};
  if (digest_ && record_->size() <= kMaxProposalSize) request.record = *record_;
  group_.environment.send_request(replica_index_, request);
}

void StreamProposer::handle_reply(int /*replica_index*/, const Reply& reply) {
  const auto* records = std::get_if<RecordsReply>(&reply);
  if (records == nullptr || !record_) return;
  const RecordBatch& batch = records->batch;
  if (batch.end_index > next_index_) {
    verify_batch(batch);
    if (batch.first_index != next_index_ || digest_.value_or(batch.first_digest) != batch.first_digest)
      throw std::logic_error(
          fmt::format("stream {}: the replica's records do not follow record {}", stream_, next_index_));
    batch_.emplace(batch);
    next_index_ = batch.end_index;
    digest_ = batch.end_digest;
  }
  if (records->successor == RecordsReply::Successor::kSeal) sealed_prefix_ = {batch.end_index, records->seal};
  record_.reset();
}

}  // namespace lomond::journal
