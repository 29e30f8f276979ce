#include "journal/relay/tail_publisher.h"

#include <utility>

#include "journal/journal_intervals.h"

namespace lomond::journal {
namespace {

constexpr std::size_t kMaxCollectedSize = 16 << 10;
constexpr std::size_t kMinBatchCountPerTail = 8;

void publish_collected_records(TailPublisher::Tail& tail) {
  const RecordBatch batch = tail.collected_records.get_batch();
  if (!batch.records.empty()) tail.memory.publish_records(batch, tail.state);
  tail.collected_records.remove_records(batch.end_index, batch.end_digest);
}

}  // namespace

std::shared_ptr<TailPublisher::Tail> TailPublisher::open_tail(const std::string& stream) {
  std::shared_ptr<Tail> tail = tails_[stream].lock();
  if (!tail) tails_[stream] = tail = std::make_shared<Tail>(tail_size_);
  return tail;
}

void TailPublisher::add_records(const std::shared_ptr<Tail>& tail, const RecordBatch& records, StreamTail::State state,
                                Timestamp now) {
  const RecordBatch collected = tail->collected_records.get_batch();
  const bool is_continuation = state == StreamTail::State::kWriting && state == tail->state &&
                               records.first_index == collected.end_index &&
                               records.first_digest == collected.end_digest;
  const std::size_t size = collected.records.size() + records.records.size();
  if (is_continuation && size <= std::min(tail_size_ / kMinBatchCountPerTail, kMaxCollectedSize)) {
    tail->collected_records.append_batch(records);
    if (!std::exchange(tail->is_queued, true)) queue_.push_back({tail, now});
    return;
  }
  publish_collected_records(*tail);
  tail->state = state;
  tail->memory.publish_records(records, state);
  tail->collected_records.remove_records(records.end_index, records.end_digest);
}

// Each tail takes a few microseconds, for which a critical record may have to wait.
void TailPublisher::publish_due_records(Timestamp now) {
  if (queue_.empty() || now < queue_.front().entry_time + kTailPublicationDelay) return;
  Tail& tail = *queue_.front().tail;
  publish_collected_records(tail);
  tail.is_queued = false;
  queue_.pop_front();
}

// The further delay lets the calls of a busy relay publish every tail, without a wake-up.
Timestamp TailPublisher::get_due_time() const {
  return queue_.empty() ? kNever : queue_.front().entry_time + 2 * kTailPublicationDelay;
}

}  // namespace lomond::journal
