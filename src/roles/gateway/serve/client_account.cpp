#include "roles/gateway/serve/client_account.h"

#include "base/log.h"
#include "base/planted_bug.h"
#include "roles/gateway/serve/serve_intervals.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// Exchanges overlap commits up to this many bytes. Beyond it, a slow journal fills the session's queue.
constexpr std::size_t kMaxUncommittedSize = 1 << 20;
// A session whose records exceed this halts, so that one client cannot fill the disks that all sessions share.
// The venue's checkpoints do not count, because they accumulate while a client is idle.
constexpr std::uint64_t kJournalQuotaMib = 8192;

SessionConfig make_session_config(const RunSpec& spec, const std::string& username) {
  const OuchVersion version = std::ranges::find(spec.sessions, username, &OutsideSession::username)->version;
  return make_client_config(username, version, spec.venue, spec.wall.start_time);
}

}  // namespace

ClientAccount::ClientAccount(const ClientServices& services, JournalStore& store, const std::string& username)
    : services_(services),
      stream_(get_session_stream("live", username)),
      session_(make_session_config(services.launch.plan.record.spec, username), services.launch.directory),
      sink_(store.open_sink(stream_, StreamClass::kDependent)),
      may_have_lost_records_(sink_->may_have_lost_records()),
      routing_(services.router,
               [this](const ExchangeReply* reply, std::string_view error) {
                 if (reply != nullptr) return handle_reply(*reply);
                 halt_session(fmt::format("an engine refused a match request: {}", error), HaltCause::kVenue);
               }),
      exchange_timer_(services.loop, [this] { begin_exchange(); }),
      seal_timer_(services.loop, [this] { close_drained_input(); }) {
  if (is_bug_planted("long_login_window")) seal_policy_ = SealPolicy(kMaxSealDelay);
  if (sink_->get_record_count() == 0) {
    sink_->append_record(encode_session_header({make_session_config(services.launch.plan.record.spec, username)}));
    return;
  }
  const auto source = store.open_source(stream_, 0, ReadMode::kCommitted);
  read_session_header(*source);
  while (const std::optional<ByteSpan> record = source->read_record()) recover_record(*record);
  if (is_ended()) sink_->seal_stream();
  commit_point_ = describe_session();
  ++get_counter("sessions_recovered");
}

void ClientAccount::recover_record(ByteSpan record) {
  journal_size_ += record.size();
  SessionEntry entry;
  for (Decoder decoder(record); !decoder.is_at_end();) {
    decode_session_entry(decoder, entry);
    session_.recover_entry(entry);
    if (const auto* end = std::get_if<SessionEnd>(&entry); end != nullptr && end->halt)
      halt_reason_ = end->halt->reason;
  }
}

void ClientAccount::start_session(SliceIndex first_slice) {
  if (!is_ended() && may_have_lost_records_) halt_session(std::string(kLostRecordsReason), HaltCause::kWorkerFailure);
  if (!is_ended()) run_exchange(session_.begin_first_exchange(first_slice));
}

void ClientAccount::receive_message(ByteSpan message) {
  if (is_ended() || is_input_closed_) return;
  const Timestamp now = services_.clock.get_time();
  session_.record_stall(services_.input_monitor.get_read_time(), now);
  session_.set_committed_count(commit_point_.report_count);
  session_.receive_message(message, now);
  if (session_.get_queued_count() == 1) schedule_exchange();
}

void ClientAccount::attach_connection(EventLoop::Callback observer, std::function<bool()> has_unread_input) {
  observer_ = std::move(observer);
  has_unread_input_ = std::move(has_unread_input);
  if (seal_timer_.is_scheduled()) seal_policy_.record_login();
}

void ClientAccount::close_drained_input() {
  const bool is_connected = static_cast<bool>(observer_);
  const bool has_pending_input = session_.get_queued_count() > 0 || (is_connected && has_unread_input_());
  if (!seal_policy_.check_input({is_connected, has_pending_input})) return seal_timer_.schedule_once(kSealDelay);
  is_input_closed_ = true;
  schedule_exchange();
}

void ClientAccount::schedule_exchange() {
  if (!is_idle_ || uncommitted_size_ > kMaxUncommittedSize || is_ended()) return;
  if (is_input_closed_ && session_.get_queued_count() == 0) return submit_record(session_.end_session());
  if (commit_point_.has_day_ended && !seal_timer_.is_scheduled()) seal_timer_.schedule_once(kSealDelay);
  const TapeClock& clock = services_.clock;
  const Timestamp idle_deadline = session_.get_time() + clock.to_tape_duration(kMaxIdleTime);
  const Duration wait = clock.get_wait(std::min(session_.get_next_report_time(), idle_deadline));
  const Duration order_wait = clock.get_wait(session_.get_next_arrival_time(clock.get_time()));
  // A delay of 0 runs before the loop reads its sockets again.
  exchange_timer_.schedule_once(order_wait == 0 && wait > 0 ? 0
                                                            : std::max(std::min(wait, order_wait), 10 * kMicrosecond));
}

void ClientAccount::begin_exchange() {
  const TapeClock& clock = services_.clock;
  const Timestamp now = clock.get_time();
  const Timestamp step_end = std::max(session_.get_time(), clock.origin) + clock.to_tape_duration(kMaxStep);
  run_exchange(session_.begin_exchange(now, std::min(now, step_end)));
  if (observer_) observer_();
}

void ClientAccount::run_exchange(VenueExchange& exchange) {
  is_idle_ = false;
  routing_.run_exchange(exchange);
}

void ClientAccount::handle_reply(const ExchangeReply& reply) {
  is_idle_ = true;
  if (Bytes record = session_.finish_exchange(reply); !record.empty()) submit_record(std::move(record));
  const std::uint64_t quota_mib = is_bug_planted("small_session_quota") ? 1 : kJournalQuotaMib;
  if (journal_size_ - session_.get_checkpoint_size() > quota_mib << 20 && !session_.has_day_ended()) {
    return halt_session(fmt::format("flood: the session exceeds its journal quota of {} MiB", quota_mib),
                        HaltCause::kStrategyFailure);
  }
  schedule_exchange();
}

void ClientAccount::halt_session(std::string reason, HaltCause cause) {
  log_error("{} halts: {}", stream_, reason);
  halt_reason_ = std::move(reason);
  submit_record(session_.halt_session(halt_reason_, cause));
}

void ClientAccount::submit_record(Bytes record) {
  const auto on_commit = [this, point = describe_session(), size = record.size()] { handle_commit(point, size); };
  uncommitted_size_ += record.size();
  journal_size_ += record.size();
  services_.journal.submit_commit({sink_.get(), std::move(record), is_ended(),
                                   is_bug_planted("reply_before_commit") ? EventLoop::Callback([] {}) : on_commit});
  if (is_bug_planted("reply_before_commit")) on_commit();
}

void ClientAccount::handle_commit(const CommitPoint& point, std::size_t record_size) {
  commit_point_ = point;
  uncommitted_size_ -= record_size;
  if (observer_) observer_();
  schedule_exchange();
}

ClientAccount::CommitPoint ClientAccount::describe_session() const {
  return {session_.get_message_count(), session_.get_report_count(), session_.get_checkpoint_slice(),
          session_.has_day_ended(), is_ended()};
}

}  // namespace lomond
