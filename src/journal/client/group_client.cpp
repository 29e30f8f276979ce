#include "journal/client/group_client.h"

#include "base/error.h"
#include "journal/client/stream_writer.h"
#include "journal/journal_intervals.h"

#include "base/experiment.h"
namespace lomond::journal {
namespace {

// The standby's batch is also sent at this size.
constexpr std::size_t kMaxRoundSize = 256 << 10;
// An urgent writer's next record waits for these, which take a few microseconds.
constexpr std::size_t kMaxFlushesPerWakeup = 12;

// A replica becomes the standby when it is this many times slower than the preferred one. On a shared disk, a third
// writer slows the other two.
constexpr double kStandbyPreference = 1.5;
constexpr double kSharedDiskStandbyPreference = 4;
constexpr int kSharedDiskStandbyIndex = 2;

}  // namespace

ClientSession::ClientSession(GroupClient& group) : group_(group), session_id_(group.next_session_id_++) {
  group_.sessions_[session_id_] = this;
}

ClientSession::~ClientSession() {
  group_.sessions_.erase(session_id_);
  for (int index = 0; index < kReplicaCount; ++index) {
    if (group_.is_available(index)) group_.environment.send_request(index, CloseRequest{session_id_});
  }
}

GroupClient::GroupClient(ClientEnvironment& environment, std::uint64_t seed, ClientOptions options)
    : environment(environment),
      random(seed),
      read_replica_index(options.has_shared_disk ? kSharedDiskStandbyIndex
                                                 : static_cast<int>(random.draw_below(kReplicaCount))),
      read_selector(options.has_shared_disk ? std::optional(kSharedDiskStandbyIndex) : std::nullopt),
      options_(options),
      standby_selector_(options.has_shared_disk
                            ? StandbySelector(kSharedDiskStandbyIndex, kSharedDiskStandbyPreference)
                            : StandbySelector(options.standby_index.value_or(0), kStandbyPreference)) {}

void GroupClient::handle_connect(int replica_index) { environment.send_request(replica_index, HelloRequest{}); }

void GroupClient::handle_disconnect(int replica_index) { change_view(replica_index, std::nullopt); }

void GroupClient::handle_reply(int replica_index, const Reply& reply) {
  if (const auto* view = std::get_if<ViewReply>(&reply)) return change_view(replica_index, view->incarnations);
  if (const auto* flushes = std::get_if<FlushReply>(&reply)) return handle_flushes(replica_index, *flushes);
  handle_deferred_flushes();
  if (std::holds_alternative<RecordsReply>(reply)) {
    ++progress_count;
    last_records_times_[replica_index] = environment.get_time();
    // A reader that has failed over returns when the late reply arrives.
    if (options_.has_shared_disk && replica_index == kSharedDiskStandbyIndex) {
      if (std::exchange(read_replica_index, replica_index) != replica_index) read_selector.reset_replica(replica_index);
    }
  }
  const auto get_session_id = [&](const auto& message) -> SessionId {
    if constexpr (requires { message.session_id; }) return message.session_id;
    throw Error("replica {} sent the unexpected reply type {}", replica_index, reply.index());
  };
  const auto position = sessions_.find(std::visit(get_session_id, reply));
  if (position == sessions_.end()) return;
  position->second->handle_reply(replica_index, reply);
  position->second->advance_state();
  send_round();
}

void GroupClient::handle_flushes(int replica_index, const FlushReply& reply) {
  const Timestamp now = environment.get_time();
  if (options_.standby_index) trace(kXAckRead, replica_index, reply.lengths.size());
  Timestamp first_send_time = kNever;
  acknowledgement_count += replica_index == standby_index_ ? 0 : 1;
  const auto is_urgent = [this](const FlushedLength& flush) {
    const auto position = writers_.find(flush.session_id);
    return position != writers_.end() && position->second->is_urgent_;
  };
  const bool has_urgent_writer = options_.has_shared_disk && std::ranges::any_of(reply.lengths, is_urgent);
  if (XVAL("CF", 0) > 0 && has_urgent_writer) {
    static std::vector<const FlushedLength*> later; later.clear();
    for (auto next = reply.lengths.rbegin(); next != reply.lengths.rend(); ++next) {
      const auto position = writers_.find(next->session_id);
      if (position == writers_.end()) continue;
      if (!position->second->is_urgent_) deferred_flushes_.emplace_back(replica_index, *next);
      else if (!position->second->x_first) later.push_back(&*next);
      else first_send_time = std::min(first_send_time, position->second->handle_flush(replica_index, *next, now));
    }
    for (auto* next : later) first_send_time = std::min(first_send_time, handle_flush(replica_index, *next, now));
  } else
  // A round was held for its last records, so those are the most urgent.
  for (auto next = reply.lengths.rbegin(); next != reply.lengths.rend(); ++next) {
    if (has_urgent_writer && !is_urgent(*next)) {
      deferred_flushes_.emplace_back(replica_index, *next);
    } else {
      first_send_time = std::min(first_send_time, handle_flush(replica_index, *next, now));
    }
  }
  if (first_send_time != kNever) standby_selector_.add_sample(replica_index, now - first_send_time);
  send_round();
}

Timestamp GroupClient::handle_flush(int replica_index, const FlushedLength& flush, Timestamp now) {
  const auto position = writers_.find(flush.session_id);
  return position == writers_.end() ? kNever : position->second->handle_flush(replica_index, flush, now);
}

void GroupClient::handle_deferred_flushes(std::size_t max_count) {
  if (deferred_flushes_.empty()) return;
  const Timestamp now = environment.get_time();
  for (; max_count > 0 && !deferred_flushes_.empty(); --max_count) {
    const auto [replica_index, flush] = deferred_flushes_.front();
    deferred_flushes_.pop_front();
    handle_flush(replica_index, flush, now);
  }
}

void GroupClient::change_view(int replica_index, std::optional<Incarnations> view) {
  handle_deferred_flushes();
  const bool is_reset = is_available(replica_index) != view.has_value();
  views_[replica_index] = view;
  if (is_reset) {
    queues_[replica_index] = {};
    read_selector.reset_replica(replica_index);
    for (const auto& [id, session] : sessions_) session->reset_replica(replica_index);
  }
  advance_sessions();
  send_round();
}

void GroupClient::send_round_part(RoundPart part) {
  part_ = part;
  send_round();
  if (part != RoundPart::kPartial) part_ = RoundPart::kWhole;
}

void GroupClient::send_round() {
  round_time_ = kNever;
  const auto is_idle = [](const ReplicaQueues& queues) { return queues.unsent.empty() && !queues.has_open_round; };
  if (std::ranges::all_of(queues_, is_idle)) return;
  const Timestamp now = environment.get_time();
  const StandbySelector::Waits waits = get_waits(now);
  standby_index_ = standby_selector_.select_standby(waits);
  const int first_index = (standby_index_ + 1) % kReplicaCount;
  std::array indices{first_index, (first_index + 1) % kReplicaCount};
  // The local flush overlaps the round trip, so it starts last, and the commit takes the first of the two peers.
  if (environment.is_local(indices[0])) std::swap(indices[0], indices[1]);
  const auto send_now = [&](int index) {
    send_appends(index, now, part_);
    if (options_.standby_index) environment.flush_output(index);
  };
  send_now(indices[0]);
  if (is_hedging_ && environment.is_local(indices[1]) && standby_selector_.can_answer_first(waits, standby_index_))
    send_now(standby_index_);
  send_now(indices[1]);
  if (part_ == RoundPart::kLast) trace(kXSent, standby_index_);
  if (!options_.standby_index || !defer_batch(get_waits(now), now)) send_appends(standby_index_, now);
}

StandbySelector::Waits GroupClient::get_waits(Timestamp now) const {
  StandbySelector::Waits waits{};
  for (int index = 0; index < kReplicaCount; ++index) {
    if (is_awaited(index))
      waits[index] = is_available(index) ? now + 1 - queues_[index].unflushed.front().entry_time : kNever;
  }
  return waits;
}

bool GroupClient::has_late_replica() const {
  return std::ranges::max(get_waits(environment.get_time())) > kMaxReplicaLateness;
}

// Returns true, and sets the time of the next check, if the standby's records can wait.
bool GroupClient::defer_batch(const StandbySelector::Waits& waits, Timestamp now) {
  ReplicaQueues& queues = queues_[standby_index_];
  if (queues.unsent.empty() || is_required(standby_index_)) return false;
  queues.batch_deadline = std::min(queues.batch_deadline, now + kMaxBatchDelay);
  // Sending a batch delays no step while the other replicas flush, so a full one waits for the end of a round.
  const bool awaits_round_end = options_.has_shared_disk && part_ != RoundPart::kLast;
  const bool is_full = queues.unsent_size >= kMaxRoundSize * (awaits_round_end ? 2 : 1);
  if (queues.batch_deadline <= now || is_full || queues.has_open_round) return false;
  const Duration switch_delay =
      std::max(standby_selector_.get_time_to_switch(waits, standby_index_), kMinSwitchCheckDelay);
  round_time_ = std::min(round_time_, now + std::min(switch_delay, queues.batch_deadline - now));
  return true;
}

void GroupClient::send_appends(int replica_index, Timestamp now, RoundPart part) {
  ReplicaQueues& queues = queues_[replica_index];
  auto& [appends, message_part] = std::get<RoundRequest>(round_);
  const auto must_end_round = [&] { return queues.has_open_round && part != RoundPart::kPartial; };
  if (must_end_round()) part = RoundPart::kLast;
  while (!queues.unsent.empty() || must_end_round()) {
    queues.is_congested = environment.is_congested(replica_index);
    if (queues.is_congested) {
      round_time_ = std::min(round_time_, now + kCongestionRetryDelay);
      return;
    }
    appends.clear();
    for (std::size_t size = 0; size < kMaxRoundSize && !queues.unsent.empty();) {
      if (const auto append = queues.unsent.front().writer->take_append(replica_index, kMaxRoundSize, now)) {
        size += appends.emplace_back(*append).batch.records.size();
      }
    }
    if (appends.empty() && !must_end_round()) break;
    message_part = part == RoundPart::kLast && !queues.unsent.empty() ? RoundPart::kPartial : part;
    // On a shared disk, each write of a direct client would delay the relay's round.
    if (XVAL("DEFER", 1) > 0 && options_.has_shared_disk && !options_.standby_index) message_part = RoundPart::kDeferrable;
    queues.has_open_round = message_part == RoundPart::kPartial;
    ++message_count_;
    environment.send_request(replica_index, round_);
    for (const Append& append : appends) {
      if (append.batch.first_index < append.commit_length) writers_.at(append.session_id)->release_records();
    }
  }
  queues.unsent_size = 0;
  queues.batch_deadline = kNever;
}

bool GroupClient::is_required(int replica_index) const {
  bool has_other_quorum = false;
  visit_quorums([&](int first, int second) { has_other_quorum |= first != replica_index && second != replica_index; });
  return !has_other_quorum && is_available((replica_index + 1) % kReplicaCount) &&
         is_available((replica_index + 2) % kReplicaCount);
}

// A stream keeps its forwarder unless that is slow, because batches from two could overtake each other.
std::optional<int> GroupClient::select_forwarder(SessionId session_id) const {
  if (!options_.forwards_bulk_records || environment.get_time() < forwarding_retry_time_) return std::nullopt;
  for (int index = 0; index < kReplicaCount; ++index) {
    if (!is_available(index) || is_required(index)) return std::nullopt;
  }
  const auto index = static_cast<int>(session_id % kReplicaCount);
  if (index != standby_index_ || standby_selector_.can_answer_first({}, index)) return index;
  return (index + 1 + session_id / kReplicaCount % 2) % kReplicaCount;
}

void GroupClient::select_read_replica() {
  read_replica_index = read_selector.draw_replica({is_available(0), is_available(1), is_available(2)}, random);
}

void GroupClient::handle_wakeup() {
  handle_deferred_flushes(kMaxFlushesPerWakeup);
  if (wakeup_time_ <= environment.get_time()) advance_sessions();
  send_round();
}

void GroupClient::advance_sessions() {
  wakeup_time_ = kNever;
  for (const auto& [id, session] : sessions_) session->advance_state();
}

bool GroupClient::poll_deadline(Timestamp deadline) {
  if (deadline <= environment.get_time()) return true;
  request_wakeup(deadline);
  return false;
}

}  // namespace lomond::journal
