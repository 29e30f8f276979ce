#include "journal/client/stream_reader.h"

#include <algorithm>
#include <utility>

#include "base/counters.h"
#include "journal/journal_intervals.h"

namespace lomond::journal {
namespace {
constexpr std::size_t kGroupPrefetchSize = 16 << 20;
constexpr std::size_t kMinPrefetchSize = 16 << 10;
// A follower that has caught up expects silence, and each probe costs two requests and two replies.
constexpr int kPausesPerIdleProbe = 2;
constexpr int kReaderAgePerPause = 20;

}  // namespace

// A young follower is close behind a writer that has only just started, and others may wait for it.
Duration get_follower_pause(Duration age) { return std::min(kMaxFollowerPause, age / kReaderAgePerPause); }

StreamReader::StreamReader(GroupClient& group, std::string stream, std::uint64_t first_index, ReadMode mode,
                           std::optional<std::uint64_t> end_index)
    : ClientSession(group), stream_(std::move(stream)), mode_(mode), next_index_(first_index), end_index_(end_index) {
  ++group_.reader_count;
  advance_state();
}

RecordBuffer StreamReader::take_batch() {
  RecordBuffer batch = std::move(batches_.front());
  batches_.pop_front();
  buffered_size_ -= batch.get_size();
  advance_state();
  return batch;
}

void StreamReader::reset_replica(int replica_index) {
  replicas_[replica_index] = {};
  query_deadline_ = 0;
}

void StreamReader::handle_reply(int replica_index, const Reply& reply) {
  ReplicaProgress& replica = replicas_[replica_index];
  if (const auto* records = std::get_if<RecordsReply>(&reply)) {
    if (ending_ == Ending::kNone) handle_records(replica_index, *records);
  } else if (const auto* availability = std::get_if<AvailabilityReply>(&reply)) {
    if (availability->first_index != next_index_) return;
    replica.available_index = next_index_;
    availability_time_ = std::min(availability_time_, group_.environment.get_time());
  } else if (const auto* state = std::get_if<StateReply>(&reply)) {
    replica.is_query_pending = false;
    replica.state = state->state;
  }
}

void StreamReader::handle_records(int replica_index, const RecordsReply& reply) {
  if (reply.batch.end_index > next_index_) {
    verify_batch(reply.batch);
    const RecordBatch batch = slice_batch(reply.batch, next_index_, reply.batch.end_index);
    if (digest_.value_or(batch.first_digest) != batch.first_digest) {
      throw std::logic_error(fmt::format("stream {}: the replicas disagree before record {}", stream_, next_index_));
    }
    if (is_next_committed_ && replica_index == source_index_) {
      group_.read_selector.add_sample(replica_index, group_.environment.get_time() - request_time_);
    }
    is_next_committed_ = reply.successor == RecordsReply::Successor::kCommitted;
    buffered_size_ += batches_.emplace_back(batch).get_size();
    next_index_ = batch.end_index;
    digest_ = batch.end_digest;
    is_caught_up_ = mode_ != ReadMode::kCommitted && reply.successor == RecordsReply::Successor::kUncommitted;
    if (is_caught_up_ && mode_ == ReadMode::kFollowInBatches) {
      const Timestamp now = group_.environment.get_time();
      pause_end_time_ = now + get_follower_pause(now - start_time_);
    }
    availability_time_ = kNever;
    stalled_query_count_ = 0;
  }
  if (reply.successor == RecordsReply::Successor::kSeal) {
    ending_ = Ending::kSealed;
    sealed_prefix_ = {reply.batch.end_index, reply.seal};
  }
  if (reply.successor == RecordsReply::Successor::kLost) {
    ending_ = Ending::kLost;
    next_index_ = reply.batch.end_index;
  }
}

void StreamReader::advance_state() {
  if (ending_ == Ending::kNone && mode_ == ReadMode::kCommitted) find_end();
  if (ending_ == Ending::kNone) request_records();
}

// The greater log of a quorum contains every commit. Its remainder is soon either committed or replaced.
void StreamReader::find_end() {
  group_.visit_quorums([this](int first_index, int second_index) {
    const std::optional<StreamState>& first = replicas_[first_index].state;
    const std::optional<StreamState>& second = replicas_[second_index].state;
    if (!first || !second) return;
    const std::uint64_t length = std::max(first->get_position(), second->get_position()).length;
    end_length_ = std::min(end_length_, std::max({length, first->expected_length, second->expected_length}));
    // A reader that starts beyond the seal must still report it.
    is_seal_expected_ = (first->get_position() > second->get_position() ? first : second)->is_sealed();
  });
  if (next_index_ >= end_length_ && !is_seal_expected_) {
    ending_ = Ending::kUnsealed;
    return;
  }
  if (end_length_ != UINT64_MAX && has_batch()) return;
  if (!group_.poll_deadline(query_deadline_)) return;
  query_deadline_ = group_.environment.get_time() + kQueryPeriod;
  group_.request_wakeup(query_deadline_);
  for (int index = 0; index < kReplicaCount; ++index) {
    if (group_.is_available(index) && !std::exchange(replicas_[index].is_query_pending, true)) {
      group_.environment.send_request(index, QueryRequest{session_id_, stream_});
    }
  }
  if (end_length_ != UINT64_MAX) settle_takeover();
}

// A writer that stops between fencing and adopting can leave a tail whose fate only another takeover can decide.
void StreamReader::settle_takeover() {
  Epoch fence_epoch;
  Epoch log_epoch;
  bool is_bulk = false;
  for (const ReplicaProgress& replica : replicas_) {
    if (!replica.state) continue;
    fence_epoch = std::max(fence_epoch, replica.state->fence_epoch);
    log_epoch = std::max(log_epoch, replica.state->get_position().epoch);
    is_bulk |= replica.state->is_bulk;
  }
  if (std::exchange(observed_fence_, fence_epoch) != fence_epoch || fence_epoch == log_epoch) {
    stalled_query_count_ = 0;
  } else if (++stalled_query_count_ == kReaderTakeoverDelay / kQueryPeriod) {
    ++get_counter("journal_reader_takeovers");
    takeover_ =
        std::make_unique<StreamWriter>(group_, stream_, is_bulk, fence_epoch.number + 1, StreamWriter::Owner::kReader);
  }
}

void StreamReader::request_records() {
  if (next_index_ == end_index_) return;
  const std::size_t max_size =
      std::clamp(kGroupPrefetchSize / group_.reader_count, kMinPrefetchSize, group_.get_max_prefetch_size());
  if (buffered_size_ >= max_size || !group_.poll_deadline(pause_end_time_)) return;
  const auto is_reading = [this](const ReplicaProgress& replica) {
    return replica.requested_index == next_index_ && replica.are_records_requested;
  };
  if (is_next_committed_ && std::ranges::none_of(replicas_, is_reading)) group_.select_read_replica();
  for (int offset = 0; offset < kReplicaCount && std::ranges::none_of(replicas_, is_reading); ++offset) {
    const int index = (group_.read_replica_index + offset) % kReplicaCount;
    if (group_.is_available(index)) send_read(index, max_size);
  }
  // Silence may mean that there are no new records, so the other replicas are first asked only whether there are.
  for (int index = 0; index < kReplicaCount; ++index) {
    const ReplicaProgress& replica = replicas_[index];
    if (!group_.is_available(index) || is_reading(replica)) continue;
    if (replica.available_index == next_index_ &&
        group_.poll_deadline(std::max(availability_time_, get_probe_deadline()) + kFailoverDelay)) {
      ++get_counter("journal_read_failovers");
      group_.read_selector.add_timeout(source_index_, kProbeDelay);
      send_read(index, max_size);
      group_.request_wakeup(get_probe_deadline());
    } else if (replica.requested_index != next_index_ && group_.poll_deadline(get_probe_deadline())) {
      if (group_.environment.is_congested(index)) {
        group_.request_wakeup(group_.environment.get_time() + kProbeDelay);
      } else {
        send_read(index, 0);
      }
    }
  }
}

// While the source delivers to the client's other readers, the reply is probably just queued behind theirs.
Timestamp StreamReader::get_probe_deadline() const {
  const Duration idle_delay = is_caught_up_ ? kPausesPerIdleProbe * get_follower_pause(request_time_ - start_time_) : 0;
  return std::clamp(group_.get_last_records_time(source_index_), request_time_, request_time_ + kMaxQueueingDelay) +
         std::max(kProbeDelay, idle_delay);
}

void StreamReader::send_read(int replica_index, std::size_t max_size) {
  replicas_[replica_index].requested_index = next_index_;
  replicas_[replica_index].are_records_requested = max_size > 0;
  if (max_size > 0) {
    source_index_ = group_.read_replica_index = replica_index;
    request_time_ = group_.environment.get_time();
  }
  group_.environment.send_request(replica_index,
                                  ReadRequest{session_id_, stream_, next_index_, max_size, is_caught_up_, end_index_});
}

}  // namespace lomond::journal
