#include "roles/gateway/strategy_gateway.h"

#include "base/planted_bug.h"
#include "roles/node/feed_network.h"

#include "base/experiment.h"
namespace lomond {
namespace {
// The worker may share a core with a thousand processes.
constexpr Duration kLoginTimeout = 30 * kSecond;
// A burst takes turns with the other sessions, in parts of about 50 us.
constexpr std::size_t kMaxRequestPartSize = 16 << 10;
constexpr std::size_t kMaxReplyPartReportCount = 256;
constexpr std::uint64_t kDefectiveReplyIndex = 5;
}  // namespace

StrategyGateway::StrategyGateway(EventLoop& loop, const NodeContext& context, EngineRouter& router,
                                 const TapeClock& clock)
    : loop_(loop),
      launch_(context.get_launch()),
      router_(router),
      clock_policy_(context.get_clock_policy()),
      clock_(clock),
      are_hosts_independent_(are_hosts_independent(context)) {}

void StrategyGateway::add_connection(FileDescriptor socket) {
  ++connection_count_;
  loop_.post_callback([this, shared_socket = std::make_shared<FileDescriptor>(std::move(socket))] {
    accept_connection(std::move(*shared_socket));
  });
}

void StrategyGateway::accept_connection(FileDescriptor socket) {
  const auto session = sessions_.emplace(sessions_.end());
  session->connection.emplace(
      loop_, std::move(socket), [this, session](ByteSpan input) { return handle_input(*session, input); },
      [this, session](const std::string&) {
        --connection_count_;
        sessions_.erase(session);
      });
  session->connection->set_max_read_size(kMaxRequestPartSize);
  session->reply_timer.emplace(loop_, [session] { send_reply_part(*session); });
  session->login_timeout.emplace(loop_, [session] { session->connection->close("login timeout"); });
  session->login_timeout->schedule_once(kLoginTimeout);
}

std::size_t StrategyGateway::handle_input(OrderSession& session, ByteSpan input) {
  ByteSpan remainder = input;
  while (const auto packet = soupbintcp::take_packet(remainder)) {
    if (!session.exchange) {
      if (packet->type != soupbintcp::PacketType::kLoginRequest) throw Error("the first packet is not a login request");
      handle_login(session, soupbintcp::parse_login_request(packet->payload));
    } else if (session.is_exchanging) {
      throw Error("a packet arrived before the reply to the previous watermark");
    } else if (session.request.parse_packet(*packet)) {
      begin_exchange(session);
    }
  }
  return input.size() - remainder.size();
}

void StrategyGateway::handle_login(OrderSession& session, const soupbintcp::LoginRequest& login) {
  const RunRecord& record = launch_.plan.record;
  const auto strategy_index = authenticate_strategy(launch_.key, login);
  if (!strategy_index || *strategy_index >= record.spec.strategies.size()) {
    soupbintcp::append_login_rejected(session.connection->get_output(), soupbintcp::kNotAuthorized);
    throw Error("invalid credentials");
  }
  session.login_timeout->cancel(); session.x_index = *strategy_index;
  session.routing.emplace(router_, std::bind_front(handle_reply, std::ref(session)));
  const SessionConfig& config = record.spec.strategies[*strategy_index].live;
  // An independent host soon leaves the engines' window.
  if (are_hosts_independent_ && !config.strategy.symbols.is_all) session.routing->copy_all_instruments();
  session.exchange.emplace(config);
  soupbintcp::append_login_accepted(session.connection->get_output(), {get_run_tag(record.run_id), login.sequence});
}

void StrategyGateway::begin_exchange(OrderSession& session) {
  RequestParser& request = session.request; trace(kXGwRecv, session.x_index, get_monotonic_time() - loop_.get_time()); x_slow = session.x_index + 1;
  session.digest = digest_orders(request.orders);
  clock_policy_.stamp_arrivals(clock_, request.orders, request.watermark);
  try {
    session.exchange->begin_exchange(request.get_request());
  } catch (const Error& error) {
    return handle_reply(session, nullptr, error.what());
  }
  session.is_exchanging = true;
  // On the wall clock, each delay counts alike.
  if (clock_policy_.uses_ticks(SessionPath::kLive)) return session.routing->run_exchange(*session.exchange);
  session.routing->queue_exchange(*session.exchange);
}

void StrategyGateway::handle_reply(OrderSession& session, const ExchangeReply* reply, std::string_view error) {
  if (reply == nullptr) {
    append_refusal(session.connection->get_output(), error);
    return session.connection->close(std::string(error));
  }
  session.digest = digest_reply(session.digest, *reply);
  session.reply = reply;
  session.unsent_reports = reply->reports;
  if ((is_bug_planted("drop_report") || is_bug_planted("duplicate_report")) && !reply->reports.empty() &&
      session.reply_count++ == kDefectiveReplyIndex) {
    const std::span<const Report> reports = reply->reports;
    if (is_bug_planted("duplicate_report")) append_reports(session.connection->get_output(), reports);
    session.unsent_reports = is_bug_planted("drop_report") ? reports.first(reports.size() - 1) : reports.last(1);
  }
  send_reply_part(session);
}

void StrategyGateway::send_reply_part(OrderSession& session) {
  Bytes& output = session.connection->get_output();
  const std::size_t report_count = std::min(session.unsent_reports.size(), kMaxReplyPartReportCount);
  append_reports(output, session.unsent_reports.first(report_count));
  session.unsent_reports = session.unsent_reports.subspan(report_count);
  if (!session.unsent_reports.empty()) return session.reply_timer->schedule_after_poll();
  append_reply_end(output, *session.reply, session.digest);
  session.is_exchanging = false;
  session.request.clear_request();
  // The loop would send it only after all other requests of its pass.
  session.connection->flush_output(); trace(kXGwReply, session.x_index, !session.reply->state.empty(), x_slow != session.x_index + 1);
}

}  // namespace lomond
