// The production relay on a simulated client, with sessions that check each reply. It runs a pass only when the real
// one would wake, so a lost wake-up stalls a session.
#pragma once

#include "journal/relay/mailbox_relay.h"
#include "tests/simulation/journal/checked_clients.h"

namespace lomond::journal {

class CheckedRelay final : RelayEnvironment {
 public:
  struct Workload {
    std::uint64_t step_count = 0;
    Duration max_turn_duration = kMillisecond;
    double progress = 0;
    double step_size = 0;
  };

  CheckedRelay(Simulator& simulator, SimulatedRouter& router) : simulator_(simulator), router_(router) {
    for (ClientNode* client : router.clients) client->on_event = [this] { schedule_pass(0); };
  }

  void add_session(StreamOracle& oracle, Workload workload) {
    auto session = std::make_shared<Session>(oracle, workload);
    session->index = relay_.add_mailbox(session->mailbox, oracle.name, simulator_.get_time());
    sessions_[session->index] = session;
    schedule_pass(0);
  }

  void kill_first_session() {
    if (!sessions_.empty()) remove_session(sessions_.begin()->first);
  }

  // A session ends after its steps, or when it is fenced.
  std::size_t get_session_count() const { return sessions_.size(); }

  double ahead_progress = 0;
  bool grants_early_turns = true;
  std::size_t early_turn_count = 0;
  std::function<void(double slack)> on_wakeup;

 private:
  struct Session {
    Session(StreamOracle& oracle, Workload workload) : oracle(oracle), workload(workload) {}

    StreamOracle& oracle;
    Workload workload;
    MailboxIndex index = 0;
    std::uint64_t min_length = oracle.get_length();
    std::optional<Bytes> record;
    RelayMailbox mailbox;
  };

  void remove_session(MailboxIndex index) {
    relay_.remove_mailbox(index);
    sessions_.erase(index);
    schedule_pass(0);
  }

  void schedule_pass(Timestamp time) {
    time = std::max(time, simulator_.get_time() + 1);
    if (time >= pass_time_) return;
    pass_time_ = time;
    client_.schedule_event(time - simulator_.get_time(), [this, time] {
      if (time != pass_time_) return;
      pass_time_ = kNever;
      const Timestamp now = simulator_.get_time();
      for (ClientNode* client : router_.clients) {
        if (client->group.get_wakeup_time() <= now) client->group.handle_wakeup();
      }
      relay_.run_pass(now);
      Timestamp due_time = relay_.prepare_sleep(now);
      for (const ClientNode* client : router_.clients) due_time = std::min(due_time, client->group.get_wakeup_time());
      schedule_pass(due_time);
    });
  }

  void run_turn(Session& session) {
    const StreamWriter::Status status = session.mailbox.status;
    if (status.phase == StreamWriter::Phase::kLost)
      throw SafetyViolation("stream {}: a session reports a loss", session.oracle.name);
    if (status.phase != StreamWriter::Phase::kWriting) return remove_session(session.index);
    session.oracle.require_length("a session", status.record_count + (status.is_sealed ? 1 : 0), session.min_length);
    if (session.record) session.oracle.observe_record(status.record_count - 1, *session.record);
    if (status.is_sealed || session.workload.step_count-- == 0) return remove_session(session.index);
    session.min_length = status.record_count + 1;
    const ByteSpan record = session.record.emplace(encode_value(simulator_.random.draw_bits()));
    const double progress = session.workload.progress += session.workload.step_size;
    session.mailbox.post_request(RelayRequest::kRecordEnd, record, progress);
    if (doorbell_.announce_request(session.index, progress)) schedule_pass(0);
  }

  GroupRouter& get_router() override { return router_; }

  void publish_commit(MailboxIndex index, const RecordBatch& records, const ChainWriter& /*writer*/) override {
    sessions_.at(index)->oracle.observe_batch(records);
  }

  void wake_writer(MailboxIndex index, double slack) override {
    if (on_wakeup) on_wakeup(slack);
    const std::shared_ptr<Session>& session = sessions_.at(index);
    early_turn_count += session->mailbox.has_early_turn ? 1 : 0;
    schedule_turn(session);
  }

  // A session whose turn is early looks for its reply again, or sleeps until the next wake-up.
  void schedule_turn(const std::shared_ptr<Session>& session) {
    client_.schedule_event(simulator_.draw_delay(session->workload.max_turn_duration),
                           [this, weak = std::weak_ptr(session)] {
                             const auto woken = weak.lock();
                             if (!woken) return;
                             if (woken->mailbox.request == RelayRequest::kNone) return run_turn(*woken);
                             if (simulator_.random.draw_boolean(0.5)) return schedule_turn(woken);
                             woken->mailbox.has_early_turn = false;
                           });
  }

  bool can_poll(MailboxIndex /*index*/) const override { return grants_early_turns; }

  double get_ahead_progress() const override { return ahead_progress; }

  Simulator& simulator_;
  SimulatedRouter& router_;
  ClientNode& client_ = *router_.clients.front();  // Its pauses apply to the relay.
  RelayDoorbell doorbell_;
  std::map<MailboxIndex, std::shared_ptr<Session>> sessions_;
  MailboxRelay relay_{*this, doorbell_};
  Timestamp pass_time_ = kNever;
};

}  // namespace lomond::journal
