#include "journal/relay/mailbox_relay.h"

#include <algorithm>
#include <bit>

#include "journal/relay/local_round_policy.h"
#include "journal/relay/remote_round_policy.h"
#include "journal/store.h"

#include "base/experiment.h"
namespace lomond::journal {
namespace {

// Each reply wakes a process, so a long series of them would delay the next record of the first.
constexpr std::size_t kMaxRepliesPerPass = 16;
// Leaves the scheduler's highest priority to the urgent writers.
constexpr double kMinSlack = 1.0 / 64;

std::unique_ptr<RoundPolicy> make_round_policy(const GroupClient& group) {
  if (group.has_shared_disk()) return std::make_unique<LocalRoundPolicy>();
  return std::make_unique<RemoteRoundPolicy>();
}

}  // namespace

MailboxIndex MailboxRelay::add_mailbox(RelayMailbox& mailbox, const std::string& stream, std::uint64_t epoch_number) {
  const auto index = static_cast<MailboxIndex>(std::ranges::find_if(clients_, std::logical_not()) - clients_.begin());
  if (index == kMaxMailboxCount) throw Error("the relay already has {} writers", index);
  if (index == clients_.size()) clients_.emplace_back();
  auto new_client = std::make_unique<Client>(index, mailbox);
  new_client->writer.emplace(environment_.get_router(), stream, false, epoch_number, ChainWriter::Placement::kMovable);
  Client& client = *(clients_[index] = std::move(new_client));
  join_group(client);
  mailbox.request = RelayRequest::kOpen;
  client.writer->set_commit_handler([this, &client](const RecordBatch& records) { handle_commit(client, records); });
  return index;
}

void MailboxRelay::join_group(Client& client) {
  GroupClient& group_client = client.writer->get_group();
  auto group = std::ranges::find(groups_, &group_client, [](const auto& known) { return &known->client; });
  if (group == groups_.end()) {
    group = groups_.insert(group, std::make_unique<Group>(Group{group_client, make_round_policy(group_client)}));
  }
  ++(*group)->mailbox_count;
  client.group = group->get();
}

void MailboxRelay::leave_group(Client& client) {
  client.group->policy->remove_writer(client);
  --client.group->mailbox_count;
  std::erase_if(groups_, [](const auto& group) { return group->mailbox_count == 0; });
}

void MailboxRelay::remove_mailbox(MailboxIndex index) {
  const std::unique_ptr<Client> client = std::move(clients_[index]);
  leave_group(*client);
  std::erase(committed_clients_, client.get());
  std::erase(replies_, client.get());
}

std::span<std::atomic<std::uint64_t>> MailboxRelay::get_request_bits() const {
  return std::span(doorbell_.request_bits).first((clients_.size() + 63) / 64);
}

void MailboxRelay::run_pass(Timestamp now) {
  if (doorbell_.quiet_progress != RelayDoorbell::kAwake) doorbell_.quiet_progress = RelayDoorbell::kAwake;
  for (const auto& group : groups_) grant_early_turns(*group);
  queue_replies(now);
  for (std::size_t first_index = 0; std::atomic<std::uint64_t> & word : get_request_bits()) {
    for (std::uint64_t bits = word == 0 ? 0 : word.exchange(0); bits != 0; bits &= bits - 1) {
      const std::size_t index = first_index + std::countr_zero(bits);
      if (index < clients_.size() && clients_[index]) read_request(*clients_[index], now);
    }
    first_index += 64;
  }
  queue_replies(now);
  for (const auto& group : groups_) {
    if (group->policy->get_send_time() <= now) send_round(*group, now);
  }
  for (std::size_t count = 0; count < kMaxRepliesPerPass && get_reply_time() <= now; ++count) {
    send_reply(*replies_.back());
    replies_.pop_back();
  }
}

void MailboxRelay::queue_replies(Timestamp now) {
  if (committed_clients_.empty()) return;
  for (Client* client : committed_clients_) {
    if (client->writer && &client->writer->get_group() != &client->group->client) {
      leave_group(*client);
      join_group(*client);
    }
    client->group->policy->handle_commit(*client, now, client->group->client.get_commit_latency());
    if (client->state == State::kWaitingForReply) replies_.push_back(client);
  }
  committed_clients_.clear();
  std::ranges::sort(replies_, std::greater(),
                    [](const Client* client) { return std::pair(client->progress, client->commit_time); });
}

Timestamp MailboxRelay::get_reply_time() const {
  return replies_.empty() ? kNever : replies_.back()->group->policy->get_reply_time(*replies_.back());
}

Timestamp MailboxRelay::prepare_sleep(Timestamp now) {
  Timestamp due_time = get_reply_time();
  if (due_time <= now || !committed_clients_.empty()) return now;
  double quiet_progress = kRealTimeProgress;
  for (const auto& group : groups_) {
    const RoundPolicy::QuietPeriod period = group->policy->get_quiet_period(now);
    quiet_progress = std::max(quiet_progress, period.min_progress);
    due_time = std::min({due_time, period.end_time, group->policy->get_send_time()});
  }
  // A writer sets its bit before it reads this, so either it wakes the relay or the relay sees the bit.
  doorbell_.quiet_progress = quiet_progress;
  return std::ranges::any_of(get_request_bits(), [](std::uint64_t bits) { return bits != 0; }) ? now : due_time;
}

void MailboxRelay::read_request(Client& client, Timestamp now) {
  const RelayRequest request = client.mailbox.request;
  if (client.state != State::kIdle || request == RelayRequest::kNone) return;
  ++event_count_;
  if (request == RelayRequest::kRecordEnd) {
    if (client.mailbox.x_post != kNever) trace(kXWake, client.index, 0, 0, client.mailbox.x_wake), trace(kXPost, client.index, 0, 0, client.mailbox.x_post);
    trace(kXReq, client.index, client.mailbox.payload_size, client.mailbox.x_post == kNever ? 2 : client.is_critical, now);
    client.state = State::kWaitingForRound;
    for (const std::size_t offset : {32, 96}) __builtin_prefetch(&client.mailbox.payload[offset]);
    client.group->policy->add_record(client, client.mailbox.progress, now);
    client.sets_pace = client.progress < environment_.get_ahead_progress();
    if (++period_request_count_ > 2 * clients_.size()) {
      min_progress_ = {kBackgroundProgress, min_progress_[0]};
      period_request_count_ = 0;
    }
    if (client.has_steps()) min_progress_[0] = std::min(min_progress_[0], client.progress);
    return;
  }
  if (request != RelayRequest::kRecordPart && request != RelayRequest::kSeal) client.writer.reset();
  const ByteSpan payload = client.mailbox.get_payload();
  if (!accept_request(client, payload.size())) return;
  if (request == RelayRequest::kRecordPart) {
    append_bytes(client.record_parts, payload);
    return queue_reply(client);
  }
  client.writer->append_seal();
  client.group->client.send_round_part(RoundPart::kWhole);
}

// Returns false, and queues the reply, if the stream cannot take the request.
bool MailboxRelay::accept_request(Client& client, std::size_t payload_size) {
  if (client.record_parts.size() + payload_size > kMaxRecordSize) client.writer.reset();
  client.state = State::kCommitting;
  if (client.writer && client.writer->get_phase() == StreamWriter::Phase::kWriting && !client.writer->is_sealed())
    return true;
  queue_reply(client);
  return false;
}

void MailboxRelay::send_round(Group& group, Timestamp now) {
  const RoundPart part = group.policy->start_round(round_, now, group.client.get_commit_latency());
  for (RoundPolicy::Writer* writer : round_) {
    auto& client = static_cast<Client&>(*writer);
    const ByteSpan payload = client.mailbox.get_payload();
    if (!accept_request(client, payload.size())) continue;
    client.mailbox.round_time = now;
    client.writer->set_urgent(false);
    if (client.record_parts.empty()) {
      client.writer->append_record(payload);
    } else {
      append_bytes(client.record_parts, payload);
      client.writer->append_record(std::exchange(client.record_parts, {}));
    }
  }
  round_count_ += part == RoundPart::kPartial ? 0 : 1;
  group.client.set_hedging(environment_.get_ahead_progress() == 0 ||
                           std::ranges::any_of(round_, &RoundPolicy::Writer::sets_pace));
  group.client.send_round_part(part);
  if (part != RoundPart::kLast) return;
  group.policy->select_critical_writers();
  group.acknowledgement_count = group.client.acknowledgement_count;
  critical_indices_.clear();
  other_urgent_indices_.clear();
  for (RoundPolicy::Writer* writer : group.policy->get_urgent_writers()) {
    auto& client = static_cast<Client&>(*writer);
    if (client.writer) client.writer->set_urgent(true), client.writer->x_first(writer->is_critical && XVAL("CF", 0) > 0);
    (client.is_critical ? critical_indices_ : other_urgent_indices_).push_back(client.index);
  }
  if (XVAL("SPREAD", 1) > 0) environment_.prepare_turns(critical_indices_, other_urgent_indices_);
}

// The disk flushes the two logs one after the other. During the second flush, the critical writers get their cores.
// See journal/decisions/early-turns.md.
void MailboxRelay::grant_early_turns(Group& group) {
  if (!group.acknowledgement_count || group.acknowledgement_count == group.client.acknowledgement_count) return;
  group.acknowledgement_count.reset();
  for (RoundPolicy::Writer* writer : group.policy->get_urgent_writers()) {
    auto& client = static_cast<Client&>(*writer);
    if (!client.is_critical || client.state != State::kCommitting || !environment_.can_poll(client.index)) continue;
    client.has_early_turn = client.mailbox.has_early_turn = true;
    environment_.wake_writer(client.index, -client.urgency);
  }
}

void MailboxRelay::handle_commit(Client& client, const RecordBatch& records) {
  const ChainWriter& writer = *client.writer;
  environment_.publish_commit(client.index, records, writer);
  const bool is_finished = writer.is_committed() || writer.get_phase() != StreamWriter::Phase::kWriting;
  if (client.state != State::kCommitting || !is_finished) return;
  queue_reply(client);
  // Its turn must end before the next round, and can overlap the other commits of this one.
  if (client.urgency == 0) return;
  client.commit_time = client.group->client.environment.get_time();
  send_reply(client);
}

void MailboxRelay::queue_reply(Client& client) {
  client.state = State::kWaitingForReply;
  committed_clients_.push_back(&client);
}

void MailboxRelay::send_reply(Client& client) {
  ++event_count_; if (client.is_critical) trace(kXReply, client.index, client.has_early_turn);
  client.state = State::kIdle;
  client.mailbox.status = client.writer ? client.writer->get_status() : StreamWriter::Status();
  client.mailbox.commit_time = client.commit_time; client.mailbox.x_critical = client.is_critical;
  client.mailbox.request.store(RelayRequest::kNone, std::memory_order_release);
  // A writer clears its flag before it looks for the reply again, so either it sees the reply or it is woken.
  if (std::exchange(client.has_early_turn, false) && client.mailbox.has_early_turn.exchange(false)) return;
  const double slack = client.has_steps() ? client.progress - std::ranges::min(min_progress_) : client.progress;
  const double urgency = client.progress == kRealTimeProgress ? 1 : client.urgency;
  environment_.wake_writer(client.index, urgency > 0 ? -urgency : std::max(slack, kMinSlack));
}

}  // namespace lomond::journal
