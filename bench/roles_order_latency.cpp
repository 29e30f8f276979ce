// An open-loop OUCH client of `lomond serve` on this machine; serve_latency.py runs it. Latency counts from the time at
// which an order was due, so a stall or a reconnect is charged to every order that it delays.
#include <cmath>

#include "base/hash.h"
#include "cluster/agent/credentials.h"
#include "protocol/ouch.h"
#include "protocol/soupbintcp.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

// Each order is followed by a cancel of the passive order this many before it.
constexpr Token kRestingOrderCount = 200;
constexpr Token kMarketableInterval = 10;
constexpr std::size_t kMaxBacklogSize = 1 << 20;

struct LoadConfig {
  Endpoint endpoint;
  soupbintcp::LoginRequest login;
  double orders_per_second = 0;
  Token order_count = 0;
  std::vector<Symbol> symbols;  // Their shares of the orders fall with 1 / rank.
};

class LoadClient {
 public:
  explicit LoadClient(LoadConfig config) : config_(std::move(config)) { latencies_.reserve(config_.order_count); }

  void run_load() {
    connect_gateway();
    while (latencies_.size() < config_.order_count) {
      while (can_send() && get_due_time(next_token_) <= get_monotonic_time()) send_order(next_token_++);
      loop_.run_once(can_send() ? std::max<Duration>(0, get_due_time(next_token_) - get_monotonic_time()) : kNever);
    }
  }

  void print_results() {
    std::ranges::sort(latencies_);
    const auto get_quantile_us = [&](double quantile) {
      return latencies_[static_cast<std::size_t>(quantile * static_cast<double>(latencies_.size() - 1))] / kMicrosecond;
    };
    fmt::print("user={} orders={} rejected={} reconnects={} p50_us={} p99_us={} p99.9_us={} max_us={}\n",
               config_.login.username, latencies_.size(), reject_count_, reconnect_count_, get_quantile_us(0.5),
               get_quantile_us(0.99), get_quantile_us(0.999), get_quantile_us(1));
  }

 private:
  Timestamp get_due_time(Token token) const {
    return start_time_ + static_cast<Duration>(static_cast<double>(token) * kSecond / config_.orders_per_second);
  }

  bool can_send() const {
    return is_logged_in_ && next_token_ <= config_.order_count && connection_->get_backlog_size() < kMaxBacklogSize;
  }

  void connect_gateway() {
    connection_.emplace(loop_, connect_tcp(config_.endpoint), std::bind_front(&LoadClient::handle_input, this),
                        [this](const std::string& reason) {
                          LOMOND_CHECK(is_logged_in_, "the login failed: {}", reason);
                          ++reconnect_count_;
                          connect_gateway();
                        });
    is_logged_in_ = false;
    next_token_ = latencies_.size() + 1;
    append_login_request(connection_->get_output(), config_.login);
  }

  void send_order(Token token) {
    const double rank = std::pow(static_cast<double>(config_.symbols.size() + 1), Random(token).draw_fraction());
    const bool is_marketable = token % kMarketableInterval == 0;
    send_message({.token = token,
                  .symbol = config_.symbols[static_cast<std::size_t>(rank) - 1],
                  .side = 'B',
                  .shares = 100,
                  .price = static_cast<std::uint32_t>(is_marketable ? 10'000 * kDollar : kDollar),
                  .time_in_force = is_marketable ? kImmediateOrCancel : kSystemHours,
                  .display = 'Y'});
    if (!is_marketable && token > kRestingOrderCount) send_message({OrderAction::kCancel, token - kRestingOrderCount});
  }

  void send_message(const OrderMessage& order) {
    message_.clear();
    ouch::append_order(message_, order);
    append_packet(connection_->get_output(), PacketType::kUnsequencedData, message_);
  }

  std::size_t handle_input(ByteSpan input) {
    const Timestamp now = get_monotonic_time();
    ByteSpan remainder = input;
    while (const auto packet = soupbintcp::take_packet(remainder)) {
      if (packet->type == PacketType::kLoginAccepted) {
        const std::uint64_t sequence = soupbintcp::parse_login_accepted(packet->payload).sequence;
        LOMOND_CHECK(sequence == config_.login.sequence, "sequence={}; expected {}", sequence, config_.login.sequence);
        is_logged_in_ = true;
        if (start_time_ == 0) start_time_ = now;
      } else if (packet->type == PacketType::kSequencedData) {
        ++config_.login.sequence;
        handle_report(ouch::parse_report(packet->payload), now);
      }
    }
    return input.size() - remainder.size();
  }

  void handle_report(const Report& report, Timestamp now) {
    if (report.type != ReportType::kAccepted && report.type != ReportType::kRejected) return;
    LOMOND_CHECK(report.token == latencies_.size() + 1, "token={} was answered after {}", report.token,
                 latencies_.size());
    latencies_.push_back(now - get_due_time(report.token));
    reject_count_ += report.type == ReportType::kRejected ? 1 : 0;
  }

  LoadConfig config_;
  EventLoop loop_;
  std::optional<Connection> connection_;
  Bytes message_;
  std::vector<Duration> latencies_;  // By token.
  Timestamp start_time_ = 0;
  Token next_token_ = 1;
  std::uint64_t reject_count_ = 0;
  std::uint64_t reconnect_count_ = 0;
  bool is_logged_in_ = false;
};

}  // namespace
}  // namespace lomond

int main(int argument_count, char** arguments) {
  using namespace lomond;
  if (argument_count < 7) {
    fmt::print(stderr, "usage: {} PORT USERNAME PASSWORD_FILE ORDERS_PER_SECOND ORDER_COUNT SYMBOL...\n", arguments[0]);
    return 2;
  }
  LoadConfig config{{.port = static_cast<std::uint16_t>(std::stoi(arguments[1]))},
                    {arguments[2], read_password(arguments[3]), "", 1},
                    std::stod(arguments[4]),
                    std::stoull(arguments[5])};
  for (int index = 6; index < argument_count; ++index) config.symbols.emplace_back(arguments[index]);
  LoadClient client(config);
  client.run_load();
  client.print_results();
}
