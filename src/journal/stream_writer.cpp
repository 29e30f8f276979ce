#include "journal/stream_writer.h"

#include <utility>

#include "base/counters.h"
#include "base/error.h"
#include "base/planted_bug.h"
#include "journal/writer_epoch.h"

namespace lomond::journal {
namespace {

constexpr Duration kCongestionRetryDelay = 5 * kMillisecond;
constexpr std::size_t kMaxAppendSize = 256 << 10;

bool is_writer_epoch(Epoch epoch) { return epoch.owner_id % 2 == 1; }

}  // namespace

StreamWriter::StreamWriter(GroupClient& group, std::string stream, bool is_bulk, std::uint64_t epoch_number,
                           Owner owner)
    : ClientSession(group),
      stream_(std::move(stream)),
      is_bulk_(is_bulk),
      epoch_{epoch_number, group.random.draw_bits() << 1 | (owner == Owner::kWriter ? 1 : 0)} {
  advance_state();
}

void StreamWriter::append_records(std::span<const ByteSpan> records) {
  check_writable();
  uncommitted_.append_records(records);
  log_.record_count += records.size();
  set_uncommitted_size(uncommitted_.get_memory_size());
  advance_state();
}

void StreamWriter::append_seal() {
  check_writable();
  LOMOND_CHECK(is_committed(), "stream {} has {} uncommitted records at its seal", stream_,
               log_.record_count - log_.commit_length);
  log_.is_sealed = true;
  advance_state();
}

void StreamWriter::check_writable() const {
  LOMOND_CHECK(phase_ == Phase::kWriting && !log_.is_sealed, "cannot append to stream {}: phase={} is_sealed={}",
               stream_, static_cast<int>(phase_), log_.is_sealed);
}

void StreamWriter::set_uncommitted_size(std::size_t size) {
  group_.uncommitted_size += size - std::exchange(uncommitted_size_, size);
}

void StreamWriter::handle_reply(int replica_index, const Reply& reply) {
  if (phase_ > Phase::kWriting) return;
  ReplicaProgress& replica = replicas_[replica_index];
  if (const auto* flush = std::get_if<FlushReply>(&reply)) {
    if (flush->epoch_number != epoch_.number) return;
    replica.flushed_length = flush->length;
    if (is_bug_planted("commit_on_one_acknowledgement")) commit_prefix(flush->length);
  } else if (const auto* resend = std::get_if<ResendReply>(&reply)) {
    replica.sent_length = std::min(replica.sent_length, resend->length);
  } else if (const auto* state = std::get_if<StateReply>(&reply); state && state->requested_epoch == epoch_) {
    handle_state(replica_index, *state);
  }
}

void StreamWriter::handle_state(int replica_index, const StateReply& reply) {
  const Epoch fence_epoch = reply.state.fence_epoch;
  // A writer outbids readers and earlier writers. If it also outbid later writers, two could compete forever.
  const bool can_retry =
      is_writer_epoch(fence_epoch) ? phase_ == Phase::kFencing && !reply.is_preempted : phase_ != Phase::kWriting;
  if (reply.is_lost) {
    log_ = reply.state;
    stop_writing(Phase::kLost);
  } else if (fence_epoch == epoch_) {
    replicas_[replica_index].fenced_log = reply.state;
  } else if (is_writer_epoch(epoch_) && has_later_assignment(fence_epoch.number, epoch_.number)) {
    stop_writing(Phase::kFenced);
    report_later_assignment();
  } else if (can_retry && is_writer_epoch(epoch_)) {
    ++get_counter("journal_epoch_retries");
    restart_takeover(fence_epoch.number + 1);
  } else {
    ++get_counter("journal_fenced_writers");
    stop_writing(Phase::kFenced);
  }
}

void StreamWriter::stop_writing(Phase phase) {
  phase_ = phase;
  set_uncommitted_size(0);
}

void StreamWriter::restart_takeover(std::uint64_t epoch_number) {
  epoch_.number = epoch_number;
  phase_ = Phase::kFencing;
  replicas_ = {};
}

void StreamWriter::advance_state() {
  if (phase_ > Phase::kWriting) return;
  group_.visit_quorums([this](int first_index, int second_index) {
    if (phase_ == Phase::kFencing) adopt_log(first_index, second_index);
    const auto length = std::min(replicas_[first_index].flushed_length, replicas_[second_index].flushed_length);
    if (length) commit_prefix(*length);
  });
  if (phase_ == Phase::kAdopting && group_.poll_deadline(adoption_deadline_)) {
    ++get_counter("journal_adoption_timeouts");
    adoption_timeout_ *= 2;
    restart_takeover(epoch_.number + 1);
  }
  for (int index = 0; index < kReplicaCount; ++index) {
    if (group_.is_available(index)) send_requests(index);
  }
}

void StreamWriter::adopt_log(int first_index, int second_index) {
  const std::optional<StreamState>& first = replicas_[first_index].fenced_log;
  const std::optional<StreamState>& second = replicas_[second_index].fenced_log;
  if (!first || !second) return;
  adopted_log_ = first->get_position() > second->get_position() ? *first : *second;
  adopted_log_.history.push_back({epoch_, adopted_log_.get_length()});
  log_ = adopted_log_;
  log_.commit_length = log_.get_length();
  uncommitted_ = RecordQueue(log_.record_count, log_.digest);
  phase_ = Phase::kAdopting;
  // The only replica that has the end of this log may fail, and another quorum must then choose again.
  adoption_deadline_ = log_.get_length() == 0 ? kNever : group_.environment.get_time() + adoption_timeout_;
}

void StreamWriter::commit_prefix(std::uint64_t length) {
  phase_ = Phase::kWriting;
  if (length <= log_.commit_length) return;
  LOMOND_CHECK(length <= log_.get_length(), "stream {}: flushed length={} exceeds {}", stream_, length,
               log_.get_length());
  log_.commit_length = length;
  uncommitted_.remove_prefix(log_.get_committed_record_count());
  set_uncommitted_size(uncommitted_.get_memory_size());
}

void StreamWriter::send_requests(int replica_index) {
  ClientEnvironment& environment = group_.environment;
  ReplicaProgress& replica = replicas_[replica_index];
  if (!std::exchange(replica.is_fence_sent, true)) {
    environment.send_request(replica_index, FenceRequest{session_id_, stream_, is_bulk_, epoch_});
  }
  if (phase_ == Phase::kFencing) return;
  if (!std::exchange(replica.is_adoption_sent, true)) {
    environment.send_request(replica_index, AdoptRequest{session_id_, adopted_log_});
  }
  // A replica that has missed committed records copies them from its peers.
  replica.sent_length = std::max(replica.sent_length, log_.commit_length);
  while (replica.sent_length < log_.get_length()) {
    if (environment.is_congested(replica_index)) {
      return group_.request_wakeup(environment.get_time() + kCongestionRetryDelay);
    }
    const RecordBatch batch = uncommitted_.get_batch(replica.sent_length, kMaxAppendSize);
    replica.sent_length = batch.records.empty() ? log_.get_length() : batch.end_index;
    environment.send_request(replica_index,
                             AppendRequest{session_id_, log_.commit_length, batch, group_.defers_flushes});
  }
}

}  // namespace lomond::journal
