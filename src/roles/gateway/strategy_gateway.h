// Order entry for the live path's strategies.
#pragma once

#include <list>

#include "adapters/session/watermark_protocol.h"
#include "feed/tape_clock.h"
#include "roles/gateway/routing/engine_router.h"
#include "roles/node/node_context.h"

namespace lomond {

// It stores nothing. A session's state lives only while its connection does; the worker journals checkpoints of it
// and restores the latest on each login (journal/decisions/order-loop.md).
class StrategyGateway {
 public:
  // `clock` is read for every exchange of a wall-clock run.
  StrategyGateway(EventLoop& loop, const NodeContext& context, EngineRouter& router, const TapeClock& clock);

  // Any thread may call these two.
  void add_connection(FileDescriptor socket);
  std::size_t get_connection_count() const { return connection_count_; }

 private:
  struct OrderSession {
    std::optional<Connection> connection;
    std::optional<Timer> login_timeout;
    std::optional<Timer> reply_timer;
    std::optional<VenueExchange> exchange;  // Present after the login.
    RequestParser request;
    std::optional<RoutedSession> routing;
    std::uint64_t digest = 0;  // Of the orders, and then also of the reply.
    const ExchangeReply* reply = nullptr;
    std::span<const Report> unsent_reports;
    std::uint64_t reply_count = 0;
    int x_index = 0;
    bool is_exchanging = false;
  };

  void accept_connection(FileDescriptor socket);
  std::size_t handle_input(OrderSession& session, ByteSpan input);
  void handle_login(OrderSession& session, const soupbintcp::LoginRequest& login);
  void begin_exchange(OrderSession& session);
  static void handle_reply(OrderSession& session, const ExchangeReply* reply, std::string_view error);
  static void send_reply_part(OrderSession& session);

  EventLoop& loop_;
  const NodeLaunch& launch_;
  EngineRouter& router_;
  const ClockPolicy& clock_policy_;
  const TapeClock& clock_;
  const bool are_hosts_independent_;
  std::list<OrderSession> sessions_;
  std::atomic<std::size_t> connection_count_ = 0;
};

}  // namespace lomond
