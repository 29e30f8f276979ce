// Drives one outside session on the wall clock, whether or not its client is connected.
#pragma once

#include "adapters/session/client_session.h"
#include "feed/tape_clock.h"
#include "roles/gateway/routing/engine_router.h"
#include "roles/gateway/serve/client_journal.h"
#include "roles/gateway/serve/input_monitor.h"
#include "roles/gateway/serve/seal_policy.h"

namespace lomond {

// What the accounts of one gateway share.
struct ClientServices {
  EventLoop& loop;
  const NodeLaunch& launch;
  EngineRouter& router;
  const TapeClock& clock;
  ClientJournal& journal;
  const InputMonitor& input_monitor;
};

class ClientAccount {
 public:
  // The part of the session that the journal has committed.
  struct CommitPoint {
    std::uint64_t message_count = 0;
    std::uint64_t report_count = 0;
    SliceIndex checkpoint_slice = 0;
    bool has_day_ended = false;
    bool is_ended = false;
  };

  // Blocks while it recovers the session's stream.
  ClientAccount(const ClientServices& services, JournalStore& store, const std::string& username);

  // first_slice holds the run's start time.
  void start_session(SliceIndex first_slice);
  // Requires can_receive. Throws Error for a malformed message.
  void receive_message(ByteSpan message);
  // Returns the number of logins to this process, including this one.
  std::uint64_t count_login() { return ++login_count_; }
  bool can_receive() const { return is_ended() || session_.get_queued_count() < ClientSession::kMaxQueuedCount; }
  const ClientSession& get_session() const { return session_; }
  const CommitPoint& get_commit_point() const { return commit_point_; }
  // Empty unless the session has halted.
  const std::string& get_halt_reason() const { return halt_reason_; }
  // `observer` is called when can_receive or the commit point may have changed.
  void attach_connection(EventLoop::Callback observer, std::function<bool()> has_unread_input);
  void detach_connection() { observer_ = {}; }

 private:
  bool is_ended() const { return session_.is_ended(); }
  void recover_record(ByteSpan record);
  void close_drained_input();
  void schedule_exchange();
  void begin_exchange();
  void run_exchange(VenueExchange& exchange);
  void handle_reply(const ExchangeReply& reply);
  void halt_session(std::string reason, HaltCause cause);
  void submit_record(Bytes record);
  void handle_commit(const CommitPoint& point, std::size_t record_size);
  CommitPoint describe_session() const;

  ClientServices services_;
  std::string stream_;
  ClientSession session_;
  std::unique_ptr<RecordSink> sink_;
  const bool may_have_lost_records_;
  RoutedSession routing_;
  Timer exchange_timer_;
  Timer seal_timer_;
  EventLoop::Callback observer_;
  std::function<bool()> has_unread_input_;  // Valid while there is an observer.
  CommitPoint commit_point_;
  std::string halt_reason_;
  std::size_t uncommitted_size_ = 0;
  std::uint64_t journal_size_ = 0;  // Of the stream's records after its header.
  std::uint64_t login_count_ = 0;
  SealPolicy seal_policy_;
  bool is_input_closed_ = false;
  bool is_idle_ = false;  // It has started, and no exchange is running.
};

}  // namespace lomond
