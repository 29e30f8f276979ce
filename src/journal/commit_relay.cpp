#include "journal/commit_relay.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <deque>

#include "base/counters.h"
#include "io/core_waker.h"
#include "io/process.h"
#include "journal/journal_connections.h"
#include "journal/relay_mailbox.h"
#include "journal/store.h"
#include "journal/writer_epoch.h"

namespace lomond {
namespace {

using journal::RelayMailbox;
using journal::RelayRequest;
using journal::StreamWriter;

// Of max_lead. A writer that is further ahead of the slowest is not urgent.
constexpr double kUrgentLeadShare = 0.1;
// Each reply wakes a process, so a long series of them would delay the slowest writer's next request.
constexpr std::size_t kMaxRepliesPerPass = 8;
constexpr Duration kRelayPollPeriod = 2 * kMillisecond;
// A polling relay sends the other writers' records this often, so that few of them are in the way of an urgent one.
constexpr Duration kPollingRoundPeriod = 150 * kMicrosecond;
// A request for a flush waits this long after an urgent writer's reply for its next record.
constexpr Duration kMaxReturnWait = 70 * kMicrosecond;
// The longest time for which a request waits for an urgent one to share its flush.
constexpr Duration kMaxDeferral = 8 * kMillisecond;
// After a reply, a batch waits for that writer's next request for the commit's duration divided by this.
constexpr int kCommitDurationPerWait = 4;
// A CoreWaker gets no turn while a long computation has its core. A direct wake-up preempts that.
constexpr Duration kMaxDelegatedWakeupDelay = 250 * kMicrosecond;

}  // namespace

// Requests travel in rounds. Only urgent writers start one: dependent ones that are unpaced or close to the slowest.
class CommitRelay::Implementation {
 public:
  Implementation(JournalAddress address, double max_lead)
      : group_count_(address.replicas.size()),
        connections_(std::move(address)),
        max_lead_(max_lead),
        wakeup_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
    connections_.get_loop().watch_descriptor(wakeup_.get(), EPOLLIN | EPOLLET,
                                             [this](std::uint32_t) { schedule_round(); });
  }

  int get_wakeup_descriptor() const { return wakeup_.get(); }

  void add_client(const std::string& stream, int mailbox_descriptor, WriterPolicy policy) {
    connections_.get_loop().post_callback(
        [this, client = std::make_shared<Client>(stream, mailbox_descriptor, std::move(policy))] {
          const auto is_replaced = [&](const auto& other) { return other->stream == client->stream; };
          for (Clients* clients : {&running_, &committing_, &committed_}) std::erase_if(*clients, is_replaced);
          std::ranges::make_heap(committed_, std::greater(), get_reply_rank);
          client->group_index = connections_.find_group_index(client->stream);
          client->update_position();
          running_.push_back(client);
          round_time_ = 0;
        });
  }

  void enable_polling(const CoreList& lane_cores) {
    may_poll_ = true;
    for (const int core : lane_cores) {
      wakers_.resize(std::max<std::size_t>(wakers_.size(), core + 1));
      wakers_[core] = std::make_unique<CoreWaker>(core);
    }
  }

  void enable_batching() { batches_.resize(group_count_); }

  void enable_flush_requests() {
    flushed_group_ = &connections_.get_group(0).client;
    flushed_group_->defers_flushes = true;
  }

  void run_once() {
    const Timestamp now = get_monotonic_time();
    if (may_poll_) poll_mailboxes(now);
    wake_overdue_writer(now);
    connections_.run_loop(is_polling_ || has_due_reply() || !delegated_wakeups_.empty() ? 0 : round_time_);
    if (round_time_ <= get_monotonic_time()) start_round();
    collect_commits();
    for (std::size_t count = 0; count < kMaxRepliesPerPass && has_due_reply(); ++count) send_next_reply();
    request_flush_if_due();
    if (round_time_ == kNever && (deferred_count_ > 0 || !committed_.empty())) {
      round_time_ = get_monotonic_time() + (is_polling_ ? kPollingRoundPeriod : kRelayPollPeriod);
    }
  }

 private:
  struct Client {
    Client(std::string name, int mailbox_descriptor, WriterPolicy writer_policy)
        : mapping(mailbox_descriptor, true), stream(std::move(name)), policy(std::move(writer_policy)) {}
    void update_position() { position = policy.read_position ? policy.read_position() : kUnpaced; }
    bool is_urgent() const { return policy.is_dependent && !is_deferred; }

    SharedMapping mapping;
    RelayMailbox& mailbox = *mapping.get_data<RelayMailbox>();
    double position = kUnpaced;
    double reply_rank = 0;
    bool is_deferred = false;  // Its request waits for an urgent one.
    Timestamp wakeup_deadline = 0;
    Timestamp request_time = 0;
    Timestamp reply_time = 0;
    Timestamp batch_deadline = 0;  // Until then, its group's batch waits for its next request.
    std::size_t group_index = 0;
    std::string stream;
    WriterPolicy policy;
    std::optional<StreamWriter> writer;
    Bytes record;
  };
  using Clients = std::vector<std::shared_ptr<Client>>;

  // The records that wait to be sent to one journal group. Only dependent writers delay them.
  struct Batch {
    Timestamp request_deadline = 0;  // For the writers that have just got their replies.
    Timestamp commit_deadline = 0;   // For the previous batch.
    double min_position = kUnpaced;
    bool has_slowest_writer = false;

    Timestamp get_send_time() const { return std::max(request_deadline, has_slowest_writer ? 0 : commit_deadline); }
  };

  static double get_reply_rank(const std::shared_ptr<Client>& client) { return client->reply_rank; }

  bool is_ahead(double position) const { return position > min_position_ + kUrgentLeadShare * max_lead_; }

  bool has_urgent_request() const {
    return std::ranges::any_of(running_, [](const auto& client) {
      return client->is_urgent() && client->mailbox.request != RelayRequest::kNone;
    });
  }

  void schedule_round() {
    round_time_ = has_urgent_request() ? 0 : std::min(round_time_, get_monotonic_time() + kMaxDeferral);
  }

  void poll_mailboxes(Timestamp now) {
    const bool was_polling = is_polling_;
    is_polling_ = now < last_reply_time_ + kRelayPollPeriod;
    if (was_polling && !is_polling_) {
      for (const auto& client : running_) client->mailbox.is_polled = client->is_deferred;
    }
    if (has_urgent_request()) round_time_ = 0;
  }

  void update_batches() {
    std::ranges::fill(batches_, Batch());
    for (const auto& client : committing_) {
      if (!client->policy.is_dependent) continue;
      Batch& batch = batches_[client->group_index];
      batch.commit_deadline = std::max(batch.commit_deadline, client->request_time + kMaxDeferral);
      batch.min_position = std::min(batch.min_position, client->position);
    }
    for (const auto& client : running_) {
      if (!client->policy.is_dependent) continue;
      Batch& batch = batches_[client->group_index];
      if (client->mailbox.request != RelayRequest::kNone) {
        client->update_position();
        batch.has_slowest_writer |= client->position <= batch.min_position;
      } else if (!client->is_deferred) {
        batch.request_deadline = std::max(batch.request_deadline, client->batch_deadline);
      }
    }
  }

  // Returns true, and schedules another round, if the client's record must wait for its batch.
  bool hold_record(const Client& client) {
    const Timestamp send_time = batches_.empty() ? 0 : batches_[client.group_index].get_send_time();
    if (send_time <= round_start_time_) return false;
    round_time_ = std::min(round_time_, send_time);
    has_held_record_ = true;
    return true;
  }

  void request_flush_if_due() {
    if (flushed_group_ == nullptr || !has_unflushed_urgent_record_) return;
    const Timestamp now = get_monotonic_time();
    const auto is_flushing = [&](const auto& client) {
      return client->is_urgent() && client->request_time <= flush_request_time_ &&
             now < flush_request_time_ + kRelayPollPeriod;
    };
    const auto is_returning = [&](const auto& client) {
      return client->is_urgent() && now < client->reply_time + kMaxReturnWait;
    };
    const bool has_urgent_reply = !committed_.empty() && !is_ahead(get_reply_rank(committed_.front()));
    if (is_polling_ && (has_urgent_reply || std::ranges::any_of(committing_, is_flushing) ||
                        std::ranges::any_of(running_, is_returning))) {
      return;
    }
    flushed_group_->request_flush();
    flush_request_time_ = now;
    has_unflushed_urgent_record_ = false;
  }

  void start_round() {
    round_time_ = kNever;
    round_start_time_ = get_monotonic_time();
    has_held_record_ = false;
    if (!batches_.empty()) update_batches();
    bool has_paced_request = false;
    std::erase_if(running_, [&](const auto& client) {
      const bool has_request = read_request(*client);
      if (has_request) committing_.push_back(client);
      has_unflushed_urgent_record_ |= has_request && client->is_urgent();
      has_paced_request |= has_request && client->position != kUnpaced;
      return has_request;
    });
    request_flush_if_due();
    connections_.send_output();
    min_position_ = kUnpaced;
    deferred_count_ = 0;
    for (const auto& client : running_) {
      // The slowest writer may have moved on without a request, and now wait for the others.
      if (!has_paced_request) client->update_position();
      deferred_count_ += client->is_deferred ? 1 : 0;
    }
    for (const Clients* clients : {&running_, &committing_, &committed_}) {
      for (const auto& client : *clients) min_position_ = std::min(min_position_, client->position);
    }
  }

  // Returns whether the client now waits for a commit. A strategy can write anything to its mailbox, so an invalid
  // request only fences it.
  bool read_request(Client& client) {
    RelayMailbox& mailbox = client.mailbox;
    const RelayRequest request = mailbox.request;
    if (request == RelayRequest::kNone || (request == RelayRequest::kRecordEnd && hold_record(client))) return false;
    client.request_time = round_start_time_;
    client.update_position();
    auto& writer = client.writer;
    const ByteSpan payload = ByteSpan(mailbox.payload).first(mailbox.payload_size);
    if (request == RelayRequest::kOpen) {
      journal::GroupConnection& group = connections_.get_group(client.stream);
      group.may_delay_requests = true;
      writer.emplace(group.client, client.stream, false, journal::choose_epoch_number(), StreamWriter::Owner::kWriter);
    } else if (request > RelayRequest::kSeal || !writer || writer->get_phase() != StreamWriter::Phase::kWriting ||
               client.record.size() + payload.size() > kMaxRecordSize) {
      writer.reset();
    } else if (request == RelayRequest::kSeal) {
      writer->append_seal();
    } else {
      append_bytes(client.record, payload);
      if (request == RelayRequest::kRecordPart) return true;
      writer->append_record(client.record);
      client.record.clear();
    }
    return true;
  }

  void collect_commits() {
    std::erase_if(committing_, [this](const auto& client) {
      const auto& writer = client->writer;
      const StreamWriter::Phase phase = writer ? writer->get_phase() : StreamWriter::Phase::kFenced;
      if (phase < StreamWriter::Phase::kWriting || (phase == StreamWriter::Phase::kWriting && !writer->is_committed()))
        return false;
      client->reply_rank = client->position == kUnpaced ? ++last_unpaced_rank_ : client->position;
      committed_.push_back(client);
      std::ranges::push_heap(committed_, std::greater(), get_reply_rank);
      return true;
    });
  }

  bool has_due_reply() const {
    return !committed_.empty() && get_reply_rank(committed_.front()) <= min_position_ + max_lead_;
  }

  void send_next_reply() {
    std::ranges::pop_heap(committed_, std::greater(), get_reply_rank);
    std::shared_ptr<Client> client = std::move(committed_.back());
    committed_.pop_back();
    const auto& writer = client->writer;
    RelayMailbox& mailbox = client->mailbox;
    const bool is_sealed = writer && writer->is_sealed();
    client->is_deferred = is_ahead(get_reply_rank(client));
    deferred_count_ += client->is_deferred ? 1 : 0;
    mailbox.is_polled.store(client->is_deferred || (is_polling_ && client->policy.is_dependent),
                            std::memory_order_relaxed);
    mailbox.phase = writer ? writer->get_phase() : StreamWriter::Phase::kFenced;
    mailbox.record_count = writer ? writer->get_record_count() : 0;
    mailbox.is_sealed = is_sealed;
    mailbox.request = RelayRequest::kNone;
    // A sealed client's mailbox is unmapped before a CoreWaker could use it.
    if (is_sealed) return mailbox.reply_signal.notify_all();
    wake_writer(client);
    const Duration commit_duration = std::min(last_reply_time_ - client->request_time, kMaxDeferral);
    client->reply_time = last_reply_time_;
    client->batch_deadline = last_reply_time_ + commit_duration / kCommitDurationPerWait;
    if (has_held_record_) round_time_ = 0;
    running_.push_back(std::move(client));
  }

  void wake_writer(const std::shared_ptr<Client>& client) {
    last_reply_time_ = get_monotonic_time();
    Futex& signal = client->mailbox.reply_signal;
    signal.count_change();
    const int core = client->mailbox.waiting_core;
    if (core == RelayMailbox::kNotWaiting) return;
    CoreWaker* waker = static_cast<std::size_t>(core) < wakers_.size() ? wakers_[core].get() : nullptr;
    if (waker == nullptr || !waker->request_wakeup(&signal, !client->is_deferred)) return Futex::wake_waiters(&signal);
    client->wakeup_deadline = last_reply_time_ + kMaxDelegatedWakeupDelay;
    if (!client->is_deferred) delegated_wakeups_.emplace_back(client->wakeup_deadline, client);
  }

  void wake_overdue_writer(Timestamp now) {
    while (!delegated_wakeups_.empty() && delegated_wakeups_.front().first <= now) {
      const auto [deadline, client] = std::move(delegated_wakeups_.front());
      delegated_wakeups_.pop_front();
      const RelayMailbox& mailbox = client->mailbox;
      if (deadline != client->wakeup_deadline || mailbox.request != RelayRequest::kNone ||
          mailbox.waiting_core == RelayMailbox::kNotWaiting) {
        continue;
      }
      ++overdue_count_;
      return Futex::wake_waiters(&mailbox.reply_signal);
    }
  }

  const std::size_t group_count_;
  journal::JournalConnections connections_;
  const double max_lead_;
  FileDescriptor wakeup_;
  // Each client is in one of these. committed_ is a heap with the lowest reply rank first.
  Clients running_;
  Clients committing_;
  Clients committed_;
  double min_position_ = kUnpaced;  // As of the last round.
  std::size_t deferred_count_ = 0;  // Of the running clients.
  Timestamp round_time_ = kNever;
  double last_unpaced_rank_ = -0x1p53;  // Unpaced clients are answered first, in the order of their commits.

  std::vector<Batch> batches_;  // By group. Empty without batching.
  Timestamp round_start_time_ = 0;
  bool has_held_record_ = false;

  journal::GroupClient* flushed_group_ = nullptr;  // Set if the relay requests its flushes.
  Timestamp flush_request_time_ = 0;
  bool has_unflushed_urgent_record_ = false;

  bool may_poll_ = false;
  bool is_polling_ = false;
  Timestamp last_reply_time_ = 0;
  std::vector<std::unique_ptr<CoreWaker>> wakers_;                               // By core.
  std::deque<std::pair<Timestamp, std::shared_ptr<Client>>> delegated_wakeups_;  // Urgent ones, by deadline.
  Counter& overdue_count_ = get_counter("overdue_lane_wakeups");
};

CommitRelay::CommitRelay(JournalAddress address, double max_lead)
    : implementation_(std::make_unique<Implementation>(std::move(address), max_lead)) {}

CommitRelay::~CommitRelay() = default;

FileDescriptor CommitRelay::connect_stream(const std::string& stream, WriterPolicy policy) {
  FileDescriptor mailbox = create_memory_file(sizeof(RelayMailbox));
  implementation_->add_client(stream, mailbox.get(), std::move(policy));
  return mailbox;
}

int CommitRelay::get_wakeup_descriptor() const { return implementation_->get_wakeup_descriptor(); }

void CommitRelay::enable_polling(const CoreList& lane_cores) { implementation_->enable_polling(lane_cores); }

void CommitRelay::enable_batching() { implementation_->enable_batching(); }

void CommitRelay::enable_flush_requests() { implementation_->enable_flush_requests(); }

void CommitRelay::run_once() { implementation_->run_once(); }

}  // namespace lomond
