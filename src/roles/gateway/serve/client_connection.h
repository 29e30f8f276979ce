// The SoupBinTCP server side of one outside client's connection.
#pragma once

#include "io/network/login_throttle.h"
#include "protocol/soupbintcp.h"
#include "roles/gateway/serve/client_account.h"

namespace lomond {

class ClientConnection {
 public:
  // Returns nullptr for invalid credentials.
  using Authenticator = std::function<ClientAccount*(const soupbintcp::LoginRequest&)>;

  struct Handlers {
    Authenticator authenticate;
    std::function<void(const ClientAccount&)> on_login;  // Must close the account's previous connection.
    EventLoop::Callback on_close;                        // May destroy the connection.
  };

  ClientConnection(EventLoop& loop, FileDescriptor socket, std::string session_name, LoginThrottle& throttle,
                   Handlers handlers);

  // nullptr before the login and after close_connection.
  const ClientAccount* get_account() const { return account_; }
  bool is_awaiting_login() const { return connection_.is_open() && account_ == nullptr; }
  // Whether the client has not acknowledged End of Session yet, and has made progress within kDeliveryTimeout.
  bool is_delivering() const;
  // Tells the client the reason in a debug packet.
  void close_connection(const std::string& reason);

 private:
  std::size_t handle_input(ByteSpan input);
  void handle_packet(const soupbintcp::Packet& packet);
  void handle_login(const soupbintcp::LoginRequest& login);
  void reject_login(char reason);
  void handle_close(const std::string& reason);
  void detach_account();
  void send_messages();
  void check_liveness();
  std::size_t count_unacknowledged_bytes() const;
  bool has_unread_input() const;
  Bytes& get_output();

  std::string session_name_;
  Handlers handlers_;
  int socket_;  // connection_ owns it.
  ThrottledLogin login_;
  Connection connection_;
  Timer send_timer_;
  Timer liveness_timer_;
  ClientAccount* account_ = nullptr;
  std::string logged_username_;  // Empty unless the log has this connection's login.
  std::uint64_t next_sequence_ = 0;
  Duration input_timeout_;
  // These count liveness checks instead of reading a clock, so that a suspended gateway does not time its clients out.
  Duration input_silence_ = 0;
  Duration output_silence_ = 0;
  Duration delivery_stall_ = 0;
  std::pair<std::uint64_t, std::size_t> delivery_position_;  // next_sequence_ and the unacknowledged bytes.
  bool has_sent_end_ = false;
};

}  // namespace lomond
