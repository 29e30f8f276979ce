// The state machine of a relay: it takes records from mailboxes, sends them in rounds, and answers their commits.
#pragma once

#include <memory>

#include "journal/client/chain_writer.h"
#include "journal/relay/relay_mailbox.h"
#include "journal/relay/round_policy.h"

namespace lomond::journal {

// No member calls back into the relay.
class RelayEnvironment {
 public:
  virtual ~RelayEnvironment() = default;
  virtual GroupRouter& get_router() = 0;
  // Called for each commit, with its records, and when the stream's writer stops.
  virtual void publish_commit(MailboxIndex index, const RecordBatch& records, const ChainWriter& writer) = 0;
  // The mailbox has its reply, or has_early_turn. `slack` is minus its writer's urgency, or else how far that is ahead
  // of the slowest one, in units of progress.
  virtual void wake_writer(MailboxIndex index, double slack) = 0;
  // Whether the writer's turns run on reserved cores that have time to spare for polling.
  virtual bool can_poll(MailboxIndex index) const = 0;
  // The round in flight has these urgent writers, whose next turns start together. The next waits for the critical ones.
  virtual void prepare_turns(std::span<const MailboxIndex> /*critical*/, std::span<const MailboxIndex> /*others*/) {}
  // The run does not wait for a writer with at least this progress. Returns 0 if it is unknown.
  virtual double get_ahead_progress() const = 0;
};

class MailboxRelay {
 public:
  MailboxRelay(RelayEnvironment& environment, RelayDoorbell& doorbell)
      : environment_(environment), doorbell_(doorbell) {}

  // Starts the takeover of `stream`. `mailbox` must outlive remove_mailbox.
  MailboxIndex add_mailbox(RelayMailbox& mailbox, const std::string& stream, std::uint64_t epoch_number);
  void remove_mailbox(MailboxIndex index);

  // Must follow each wake-up, and each batch of events of the groups' clients.
  void run_pass(Timestamp now);
  // Tells the writers which requests need a wake-up. Returns when the next pass is due without one.
  Timestamp prepare_sleep(Timestamp now);
  // Rises with each request and each reply.
  std::uint64_t get_event_count() const { return event_count_; }
  bool has_work(Timestamp) const {
    return !replies_.empty() || std::ranges::any_of(get_request_bits(), [](std::uint64_t bits) { return bits != 0; });
  }

 private:
  struct Group {
    GroupClient& client;
    std::unique_ptr<RoundPolicy> policy;
    std::size_t mailbox_count = 0;
    // The client's acknowledgement_count at the end of a round, until its first acknowledgement.
    std::optional<std::uint64_t> acknowledgement_count;
  };

  enum class State : std::uint8_t { kIdle, kWaitingForRound, kCommitting, kWaitingForReply };

  struct Client : RoundPolicy::Writer {
    Client(MailboxIndex index, RelayMailbox& mailbox) : index(index), mailbox(mailbox) {}

    MailboxIndex index;
    RelayMailbox& mailbox;
    Group* group = nullptr;  // That of its writer, as of the last reply.
    State state = State::kCommitting;
    bool has_early_turn = false;  // A copy, which spares the other replies an access to the mailbox.
    Bytes record_parts;
    std::optional<ChainWriter> writer;  // An invalid request ends it.
  };

  std::span<std::atomic<std::uint64_t>> get_request_bits() const;
  void join_group(Client& client);
  void leave_group(Client& client);
  void queue_replies(Timestamp now);
  Timestamp get_reply_time() const;
  void read_request(Client& client, Timestamp now);
  bool accept_request(Client& client, std::size_t payload_size);
  void send_round(Group& group, Timestamp now);
  void grant_early_turns(Group& group);
  void handle_commit(Client& client, const RecordBatch& records);
  void queue_reply(Client& client);
  void send_reply(Client& client);

  RelayEnvironment& environment_;
  RelayDoorbell& doorbell_;
  std::vector<std::unique_ptr<Group>> groups_;
  std::vector<std::unique_ptr<Client>> clients_;  // By index; null if it is free.
  std::vector<RoundPolicy::Writer*> round_;
  std::vector<MailboxIndex> critical_indices_;
  std::vector<MailboxIndex> other_urgent_indices_;
  std::vector<Client*> committed_clients_;  // Since the last pass.
  std::vector<Client*> replies_;            // Sorted, with the least progress last.
  // The least progress among the requests of the current period, and of the previous one.
  std::array<double, 2> min_progress_{kBackgroundProgress, kBackgroundProgress};
  std::size_t period_request_count_ = 0;
  std::uint64_t event_count_ = 0;
  Counter& round_count_ = get_counter("journal_rounds");
};

}  // namespace lomond::journal
