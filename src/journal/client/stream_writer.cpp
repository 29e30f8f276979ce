#include "journal/client/stream_writer.h"

#include <algorithm>
#include <utility>

#include "base/counters.h"
#include "base/error.h"
#include "base/planted_bug.h"
#include "journal/batch_source.h"
#include "journal/journal_intervals.h"
#include "journal/writer_epoch.h"

namespace lomond::journal {
namespace {

bool is_writer_epoch(Epoch epoch) { return epoch.owner_id % 2 == 1; }

}  // namespace

void StreamWriter::Status::check_phase(const std::string& stream) const {
  if (is_superseded) report_later_assignment();
  if (phase == Phase::kFenced) throw FencedError("stream {} has a writer with a higher epoch", stream);
  if (phase == Phase::kLost) throw make_lost_record_error(stream, record_count);
}

StreamWriter::StreamWriter(GroupClient& group, std::string stream, bool is_bulk, std::uint64_t epoch_number,
                           Owner owner)
    : ClientSession(group),
      epoch_{epoch_number, group.random.draw_bits() << 1 | (owner == Owner::kReader ? 0 : 1)},
      stream_(std::move(stream)),
      is_bulk_(is_bulk),
      owner_(owner) {
  for (ReplicaProgress& replica : replicas_) replica.unsent_link.writer = replica.unflushed_link.writer = this;
  group_.writers_[session_id_] = this;
  advance_state();
}

StreamWriter::~StreamWriter() {
  set_uncommitted_size(0);
  group_.writers_.erase(session_id_);
}

void StreamWriter::append_records(std::span<const ByteSpan> records) {
  check_writable();
  records_.append_records(records);
  const bool was_committed = is_committed();
  log_.record_count += records.size();
  if (is_bulk_ && !records.empty()) delegate_records(was_committed);
  const std::size_t size = records_.get_memory_size();
  for (int index = 0; index < kReplicaCount; ++index) queue_appends(index, size - uncommitted_size_);
  set_uncommitted_size(size);
}

void StreamWriter::delegate_records(bool was_committed) {
  if (was_committed) forwarding_.reset();
  if (const std::optional<int> index = was_committed ? group_.select_forwarder(session_id_) : std::nullopt) {
    forwarding_ = {*index, group_.environment.get_time() + kForwardingTimeout, group_.progress_count};
    group_.request_wakeup(forwarding_->deadline);
  }
  for (int index = 0; index < kReplicaCount && forwarding_; ++index) {
    if (index != forwarding_->replica_index) replicas_[index].sent_length = log_.get_length();
  }
}

// While the client's other streams commit, the records are probably just queued behind theirs.
void StreamWriter::check_forwarding() {
  if (log_.commit_length >= log_.record_count) return forwarding_.reset();
  if (!group_.poll_deadline(forwarding_->deadline)) return;
  const Timestamp now = group_.environment.get_time();
  if (std::exchange(forwarding_->progress_count, group_.progress_count) != group_.progress_count &&
      now >= group_.forwarding_retry_time_)
    return group_.request_wakeup(forwarding_->deadline = now + kForwardingTimeout);
  ++get_counter("journal_forwarding_timeouts");
  group_.forwarding_retry_time_ = now + kForwardingRetryDelay;
  end_forwarding();
}

void StreamWriter::end_forwarding() {
  for (int index = 0; index < kReplicaCount && forwarding_; ++index) {
    if (index != forwarding_->replica_index) replicas_[index].sent_length = replicas_[index].flushed_length.value_or(0);
  }
  forwarding_.reset();
}

void StreamWriter::append_seal(Seal seal) {
  check_writable();
  LOMOND_CHECK(is_committed(), "stream {} has {} uncommitted records at its seal", stream_,
               log_.record_count - log_.commit_length);
  log_.seal = seal;
  for (int index = 0; index < kReplicaCount; ++index) {
    queue_appends(index);
    group_.queues_[index].batch_deadline = 0;  // The writer may be gone before the next batch.
  }
}

bool StreamWriter::is_on_all_replicas() const {
  const auto has_log = [this](const ReplicaProgress& replica) { return replica.flushed_length == log_.get_length(); };
  return phase_ == Phase::kWriting && std::ranges::all_of(replicas_, has_log);
}

void StreamWriter::check_writable() const {
  LOMOND_CHECK(phase_ == Phase::kWriting && !is_sealed(), "cannot append to stream {}: phase={} is_sealed={}", stream_,
               static_cast<int>(phase_), is_sealed());
}

void StreamWriter::set_uncommitted_size(std::size_t size) {
  group_.uncommitted_size += size - std::exchange(uncommitted_size_, size);
}

Timestamp StreamWriter::handle_flush(int replica_index, const FlushedLength& flush, Timestamp now) {
  if (phase_ > Phase::kWriting || flush.epoch_number != epoch_.number) return kNever;
  ReplicaProgress& replica = replicas_[replica_index];
  if (replica.flushed_length > flush.length) return kNever;
  const bool has_advanced = std::exchange(replica.flushed_length, flush.length) != flush.length;
  Timestamp send_time = kNever;
  if (WriterLink& link = replica.unflushed_link; link.is_linked() && has_advanced) {
    send_time = std::exchange(link.entry_time, now);
    link.unlink();
    if (flush.length < replica.sent_length) group_.queues_[replica_index].unflushed.push_back(link);
  }
  if (is_bug_planted("commit_on_one_acknowledgement")) commit_prefix(flush.length);
  commit_flushed_prefix();
  return send_time;
}

void StreamWriter::reset_replica(int replica_index) {
  end_forwarding();
  ReplicaProgress& replica = replicas_[replica_index];
  replica.is_fence_sent = replica.is_adoption_sent = false;
  replica.sent_length = 0;
  replica.flushed_length.reset();
  replica.unsent_link.unlink();
  replica.unflushed_link.unlink();
  fenced_logs_[replica_index].reset();
}

void StreamWriter::handle_reply(int replica_index, const Reply& reply) {
  if (phase_ > Phase::kWriting) return;
  ReplicaProgress& replica = replicas_[replica_index];
  if (const auto* resend = std::get_if<ResendReply>(&reply)) {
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
  rebuilds_.last = std::max(rebuilds_.last, reply.rebuilds.last);
  // One replica that has a confirmation proves it. One that lacks this writer's gets it again.
  rebuilds_.confirmed = phase_ < Phase::kWriting ? std::max(rebuilds_.confirmed, reply.rebuilds.confirmed)
                                                 : std::min(rebuilds_.confirmed, reply.rebuilds.confirmed);
  replicas_[replica_index].rebuild_number = reply.rebuilds.last;
  if (phase_ < Phase::kWriting) may_have_lost_records_ = owner_ != Owner::kCreator && rebuilds_.is_unconfirmed();
  if (reply.is_lost) {
    log_ = reply.state;
    stop_writing(Phase::kLost);
  } else if (fence_epoch == epoch_) {
    fenced_logs_[replica_index] = reply.state;
    if (is_link(reply.state.seal) && (reply.state.is_seal_committed() || is_bug_planted("follow_uncommitted_link"))) {
      linked_log_ = reply.state;
      link_deadline_ = std::min(link_deadline_, group_.environment.get_time() + kLinkedTakeoverTimeout);
    }
  } else if (is_writer_epoch(epoch_) && has_later_assignment(fence_epoch.number, epoch_.number)) {
    is_superseded_ = true;
    stop_writing(Phase::kFenced);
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
  for (int index = 0; index < kReplicaCount; ++index) reset_replica(index);
  if (on_commit_) on_commit_({});
}

void StreamWriter::restart_takeover(std::uint64_t epoch_number) {
  epoch_.number = epoch_number;
  phase_ = Phase::kFencing;
  for (int index = 0; index < kReplicaCount; ++index) reset_replica(index);
}

void StreamWriter::advance_state() {
  if (phase_ > Phase::kWriting) return;
  group_.visit_quorums([this](int first_index, int second_index) {
    if (phase_ == Phase::kFencing) adopt_log(first_index, second_index);
  });
  if (rebuilds_.last > 0) check_rebuilt_group();
  commit_flushed_prefix();
  if (phase_ < Phase::kWriting && link_deadline_ != kNever && group_.poll_deadline(link_deadline_)) {
    ++get_counter("journal_links_without_quorum");
    log_ = linked_log_;
    records_ = RecordQueue(log_.record_count, log_.digest);
    stop_writing(Phase::kLinked);
  }
  if (phase_ > Phase::kWriting) return;
  if (forwarding_) check_forwarding();
  if (phase_ == Phase::kAdopting && group_.poll_deadline(adoption_deadline_)) {
    ++get_counter("journal_adoption_timeouts");
    source_deadline_ = group_.environment.get_time() + adoption_timeout_;
    adoption_timeout_ *= 2;
    restart_takeover(epoch_.number + 1);
  }
  for (int index = 0; index < kReplicaCount; ++index) {
    if (group_.is_available(index)) send_requests(index);
  }
}

void StreamWriter::adopt_log(int first_index, int second_index) {
  const std::optional<StreamState>& first = fenced_logs_[first_index];
  const std::optional<StreamState>& second = fenced_logs_[second_index];
  if (!first || !second) return;
  // The peers may be unable to copy from that replica, although it answers this client first.
  if ((first_index == source_index_ || second_index == source_index_) && !group_.poll_deadline(source_deadline_))
    return;
  source_index_ = first->get_position() > second->get_position() ? first_index : second_index;
  adopted_log_ = *fenced_logs_[source_index_];
  adopted_log_.history.push_back({epoch_, adopted_log_.get_length()});
  log_ = adopted_log_;
  retained_length_ = log_.commit_length = log_.get_length();
  records_ = RecordQueue(log_.record_count, log_.digest);
  adoption_rebuild_number_ = std::max(replicas_[first_index].rebuild_number, replicas_[second_index].rebuild_number);
  phase_ = Phase::kAdopting;
  // The only replica that has the end of this log may fail, and another quorum must then choose again.
  adoption_deadline_ = log_.get_length() == 0 ? kNever : group_.environment.get_time() + adoption_timeout_;
}

void StreamWriter::commit_flushed_prefix() {
  group_.visit_quorums([this](int first_index, int second_index) {
    const auto length = std::min(replicas_[first_index].flushed_length, replicas_[second_index].flushed_length);
    if (length) commit_prefix(*length);
  });
  if (rebuilds_.is_unconfirmed()) confirm_commits();
}

// Only a rebuild leaves a quorum without a commit. The writer then gives way to one that starts from what is left.
void StreamWriter::check_rebuilt_group() {
  if (phase_ == Phase::kAdopting && adoption_rebuild_number_ < rebuilds_.last)
    return restart_takeover(epoch_.number + 1);
  group_.visit_quorums([this](int first_index, int second_index) {
    const std::optional<StreamState>& first = fenced_logs_[first_index];
    const std::optional<StreamState>& second = fenced_logs_[second_index];
    if (phase_ != Phase::kWriting || !first || !second ||
        std::max(first->get_position(), second->get_position()) >=
            std::min(replicas_[first_index].released_position, replicas_[second_index].released_position))
      return;
    ++get_counter("journal_writers_with_lost_commits");
    stop_writing(Phase::kFenced);
  });
}

// A replica that has reported the rebuild forms no quorum with an abandoned one.
void StreamWriter::confirm_commits() {
  if (phase_ != Phase::kWriting || owner_ == Owner::kReader ||
      (may_have_lost_records_ && !is_bug_planted("confirm_unconfirmed_log")))
    return;
  bool is_on_quorum = is_bug_planted("confirm_without_quorum");
  group_.visit_quorums([&](int first_index, int second_index) {
    const ReplicaProgress& first = replicas_[first_index];
    const ReplicaProgress& second = replicas_[second_index];
    is_on_quorum |= std::max(first.rebuild_number, second.rebuild_number) == rebuilds_.last &&
                    std::min(first.flushed_length, second.flushed_length) >= log_.commit_length;
  });
  if (!is_on_quorum) return;
  adoption_rebuild_number_ = rebuilds_.confirmed = rebuilds_.last;
  ++get_counter("journal_confirmed_extents");
  for (int index = 0; index < kReplicaCount; ++index) {
    if (group_.is_available(index)) group_.environment.send_request(index, ConfirmRequest{session_id_, rebuilds_.last});
  }
}

void StreamWriter::commit_prefix(std::uint64_t length) {
  if (std::exchange(phase_, Phase::kWriting) == Phase::kWriting && length <= log_.commit_length) return;
  LOMOND_CHECK(length <= log_.get_length(), "stream {}: flushed length={} exceeds {}", stream_, length,
               log_.get_length());
  const std::uint64_t first_index = log_.get_committed_record_count();
  log_.commit_length = std::max(log_.commit_length, length);
  ++group_.progress_count;
  if (is_link(log_.seal) && is_committed()) return stop_writing(Phase::kLinked);
  if (on_commit_) on_commit_(records_.get_records(first_index, log_.get_committed_record_count()));
  release_records();
}

// A replica that misses committed records copies them from its peers.
void StreamWriter::release_records() {
  std::uint64_t length = log_.commit_length;
  for (int index = 0; index < kReplicaCount; ++index) {
    if (group_.is_available(index) && !group_.queues_[index].is_congested)
      length = std::min(length, replicas_[index].sent_length);
  }
  if (length <= retained_length_) return;
  retained_length_ = length;
  records_.remove_prefix(std::min(length, log_.record_count));
  set_uncommitted_size(records_.get_memory_size());
}

void StreamWriter::send_requests(int replica_index) {
  ClientEnvironment& environment = group_.environment;
  ReplicaProgress& replica = replicas_[replica_index];
  if (!std::exchange(replica.is_fence_sent, true)) {
    replica.released_position = phase_ == Phase::kWriting ? LogPosition{epoch_, retained_length_} : LogPosition{};
    environment.send_request(replica_index, FenceRequest{session_id_, stream_, is_bulk_, epoch_});
  }
  if (phase_ == Phase::kFencing) return;
  if (!std::exchange(replica.is_adoption_sent, true)) {
    environment.send_request(replica_index, AdoptRequest{session_id_, adopted_log_, adoption_rebuild_number_});
  }
  queue_appends(replica_index);
}

void StreamWriter::queue_appends(int replica_index, std::size_t added_size) {
  ReplicaProgress& replica = replicas_[replica_index];
  replica.sent_length = std::max(replica.sent_length, retained_length_);
  if (!replica.is_adoption_sent || replica.sent_length >= log_.get_length()) return;
  GroupClient::ReplicaQueues& queues = group_.queues_[replica_index];
  queues.unsent_size += added_size;
  if (!replica.unsent_link.is_linked()) queues.unsent.push_back(replica.unsent_link);
}

std::optional<Append> StreamWriter::take_append(int replica_index, std::size_t max_size, Timestamp now) {
  ReplicaProgress& replica = replicas_[replica_index];
  const std::uint64_t first_index = std::max(replica.sent_length, retained_length_);
  if (first_index >= log_.get_length()) {
    replica.unsent_link.unlink();
    return std::nullopt;
  }
  const RecordBatch batch = records_.get_batch(first_index, max_size);
  replica.sent_length = batch.records.empty() ? log_.get_length() : batch.end_index;
  if (replica.sent_length == log_.get_length()) replica.unsent_link.unlink();
  if (WriterLink& link = replica.unflushed_link; !link.is_linked() && replica.flushed_length < replica.sent_length) {
    link.entry_time = now;
    group_.queues_[replica_index].unflushed.push_back(link);
  }
  return Append{session_id_, log_.commit_length, batch, batch.records.empty() ? log_.seal : kNoSeal,
                forwarding_ && forwarding_->replica_index == replica_index && !batch.records.empty()};
}

}  // namespace lomond::journal
