#include "roles/gateway/serve/client_connection.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "base/log.h"
#include "feed/glimpse/login_admission.h"
#include "roles/gateway/serve/serve_intervals.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

// Further messages stay in the session's log until the client reads.
constexpr std::size_t kMaxBacklogSize = 64 << 10;
// Per user, so that a client that reconnects in a loop cannot fill the disk with log lines.
constexpr std::uint64_t kMaxLoggedLoginCount = 1000;

}  // namespace

ClientConnection::ClientConnection(EventLoop& loop, FileDescriptor socket, std::string session_name,
                                   LoginThrottle& throttle, Handlers handlers)
    : session_name_(std::move(session_name)),
      handlers_(std::move(handlers)),
      socket_(socket.get()),
      login_(loop, throttle, socket.get(), connection_),
      connection_(loop, std::move(socket), std::bind_front(&ClientConnection::handle_input, this),
                  std::bind_front(&ClientConnection::handle_close, this)),
      send_timer_(loop, [this] { send_messages(); }),
      liveness_timer_(loop, [this] { check_liveness(); }),
      input_timeout_(kClientLoginTimeout) {
  liveness_timer_.schedule_periodic(kLivenessCheckInterval);
}

void ClientConnection::close_connection(const std::string& reason) {
  append_packet(get_output(), PacketType::kDebug, to_bytes(reason));
  connection_.close(reason);
  detach_account();
}

std::size_t ClientConnection::handle_input(ByteSpan input) {
  const std::size_t size = input.size();
  try {
    while (connection_.is_open() && (account_ == nullptr || account_->can_receive())) {
      const auto packet = account_ == nullptr ? take_admitted_packet(login_, input) : soupbintcp::take_packet(input);
      if (!packet) break;
      handle_packet(*packet);
    }
  } catch (const Error& error) {
    close_connection(error.what());
  }
  if (account_ != nullptr) {
    input_silence_ = 0;
    connection_.pause_input(!account_->can_receive());
  }
  return size - input.size();
}

void ClientConnection::handle_packet(const soupbintcp::Packet& packet) {
  if (packet.type == PacketType::kUnsequencedData && account_ != nullptr) {
    account_->receive_message(packet.payload);
  } else if (packet.type == PacketType::kLoginRequest && account_ == nullptr) {
    handle_login(soupbintcp::parse_login_request(packet.payload));
  } else if (packet.type == PacketType::kLogoutRequest) {
    connection_.close("logout");
  } else if (packet.type != PacketType::kClientHeartbeat && packet.type != PacketType::kDebug) {
    throw Error("unexpected SoupBinTCP packet of type '{}' {} the login", static_cast<char>(packet.type),
                account_ == nullptr ? "before" : "after");
  }
}

void ClientConnection::handle_login(const soupbintcp::LoginRequest& login) {
  ClientAccount* account = handlers_.authenticate(login);
  if (account == nullptr) return reject_login(soupbintcp::kNotAuthorized);
  if (!login.session.empty() && login.session != session_name_) return reject_login(soupbintcp::kSessionUnavailable);
  handlers_.on_login(*account);
  account_ = account;
  const auto observer = [this] {
    connection_.pause_input(!account_->can_receive());
    send_messages();
  };
  account_->attach_connection(observer, [this] { return has_unread_input(); });
  const Duration requested_timeout = login.heartbeat_timeout_ms.value_or(0) * kMillisecond;
  input_timeout_ = requested_timeout == 0 ? kDefaultInputTimeout : std::max(requested_timeout, 2 * kHeartbeatInterval);
  const std::uint64_t end_sequence = account_->get_commit_point().message_count + 1;
  next_sequence_ = login.sequence == 0 ? end_sequence : std::min(login.sequence, end_sequence);
  soupbintcp::append_login_accepted(get_output(), {session_name_, next_sequence_});
  if (account_->count_login() <= kMaxLoggedLoginCount) {
    logged_username_ = login.username;
    log_info("{} logged in at sequence {}", logged_username_, next_sequence_);
  }
  send_messages();
}

// The log omits the username, because a misconfigured client can send its password in that field.
void ClientConnection::reject_login(char reason) {
  login_.record_failure();
  soupbintcp::append_login_rejected(get_output(), reason);
  connection_.close("login rejected");
}

void ClientConnection::handle_close(const std::string& reason) {
  if (!logged_username_.empty()) log_info("{} disconnected: {}", logged_username_, reason);
  detach_account();
  std::exchange(handlers_.on_close, {})();
}

void ClientConnection::detach_account() {
  send_timer_.cancel();
  if (account_ != nullptr) std::exchange(account_, nullptr)->detach_connection();
}

void ClientConnection::send_messages() {
  const ClientAccount::CommitPoint& committed = account_->get_commit_point();
  while (next_sequence_ <= committed.message_count && connection_.is_open()) {
    if (connection_.get_backlog_size() >= kMaxBacklogSize) {
      connection_.flush_output();
      return send_timer_.schedule_once(connection_.get_backlog_size() > 0 ? kBlockedRetryDelay : kYieldDelay);
    }
    account_->get_session().append_message(get_output(), next_sequence_++);
  }
  if (!committed.is_ended || std::exchange(has_sent_end_, true)) return;
  if (const std::string& reason = account_->get_halt_reason(); !reason.empty())
    append_packet(get_output(), PacketType::kDebug, to_bytes(reason));
  // The client closes the connection. Closing it here with unread input would discard unsent messages.
  append_packet(get_output(), PacketType::kEndOfSession);
}

bool ClientConnection::is_delivering() const {
  return account_ != nullptr && delivery_stall_ < kDeliveryTimeout &&
         (!has_sent_end_ || count_unacknowledged_bytes() > 0);
}

std::size_t ClientConnection::count_unacknowledged_bytes() const {
  int queued_size = 0;
  if (connection_.is_open()) check_system_call(ioctl(socket_, SIOCOUTQ, &queued_size), "ioctl(SIOCOUTQ)");
  return connection_.get_backlog_size() + queued_size;
}

bool ClientConnection::has_unread_input() const {
  int unread_size = 0;
  if (connection_.is_open()) check_system_call(ioctl(socket_, SIOCINQ, &unread_size), "ioctl(SIOCINQ)");
  return unread_size > 0;
}

void ClientConnection::check_liveness() {
  if (account_ != nullptr && account_->get_commit_point().is_ended) {
    const std::pair position(next_sequence_, count_unacknowledged_bytes());
    delivery_stall_ =
        std::exchange(delivery_position_, position) == position ? delivery_stall_ + kLivenessCheckInterval : 0;
  }
  if (account_ == nullptr ? !login_.is_queued() : account_->can_receive()) input_silence_ += kLivenessCheckInterval;
  output_silence_ += kLivenessCheckInterval;
  if (input_silence_ > input_timeout_) {
    close_connection(account_ == nullptr ? "login timeout" : "heartbeat timeout");
  } else if (account_ != nullptr && !has_sent_end_ && connection_.get_backlog_size() == 0 &&
             output_silence_ >= kHeartbeatInterval) {
    append_packet(get_output(), PacketType::kServerHeartbeat);
  }
}

Bytes& ClientConnection::get_output() {
  output_silence_ = 0;
  return connection_.get_output();
}

}  // namespace lomond
