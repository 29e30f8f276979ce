#include "adapters/session/remote_venue.h"

#include "base/counters.h"
#include "base/log.h"
#include "runtime/halt_error.h"

namespace lomond {
namespace {
constexpr Duration kReconnectDelay = 20 * kMillisecond;
constexpr std::size_t kMinBurstOrderCount = 48;
constexpr int kRecentExchangeCount = 1'000;
}  // namespace

void RemoteVenue::start_exchange(const ExchangeRequest& request) {
  is_request_sent_ = true;
  has_reply_ = false;
  parser_.clear_reply();
  if (request.checkpoint != nullptr) {
    connect_gateway(request.checkpoint->report_count + 1);
  } else if (request.orders.size() >= kMinBurstOrderCount) {
    remaining_burst_exchange_count_ = kRecentExchangeCount;
  } else if (remaining_burst_exchange_count_ > 0) {
    --remaining_burst_exchange_count_;
  }
  if (find_gateway() != endpoint_) return connection_.reset();
  append_request(connection_->get_output(), request);
  loop_.run_due_timers();
}

const ExchangeReply* RemoteVenue::exchange_orders(const ExchangeRequest& request) {
  static Counter& exchange_count = get_counter("venue_exchanges");
  static Counter& exchange_time = get_counter("exchange_wait_ns");
  static Counter& longest_time = get_counter("peak_exchange_wait_ns");
  const Timestamp start_time = get_monotonic_time();
  if (!is_request_sent_) start_exchange(request);
  is_request_sent_ = false;
  if (!connection_) return nullptr;
  // After a commit, the reply has usually arrived.
  connection_->poll_input();
  while (!has_reply_ && connection_->is_open() && find_gateway() == endpoint_) loop_.run_once(kSecond);
  if (!has_reply_) {
    if (!connection_->is_open()) sleep_for(kReconnectDelay);
    return nullptr;
  }
  if (!parser_.matches_request(request)) {
    throw HaltError(HaltCause::kAdapter, "the host and the gateway disagree on the orders or reports of one exchange");
  }
  const std::uint64_t duration = get_monotonic_time() - start_time;
  ++exchange_count;
  exchange_time += duration;
  if (duration > longest_time) longest_time = duration;
  return &parser_.reply;
}

void RemoteVenue::connect_gateway(std::uint64_t next_sequence) {
  endpoint_ = find_gateway();
  connection_.emplace(
      loop_, connect_tcp(endpoint_), [this](ByteSpan input) { return handle_input(input); },
      [](const std::string& reason) { log_info("gateway connection ended: {}", reason); });
  login_.sequence = next_sequence;
  append_login_request(connection_->get_output(), login_);
}

std::size_t RemoteVenue::handle_input(ByteSpan input) {
  ByteSpan remainder = input;
  while (const auto packet = soupbintcp::take_packet(remainder)) {
    LOMOND_CHECK(packet->type != soupbintcp::PacketType::kLoginRejected, "the gateway rejected {}", login_.username);
    has_reply_ = parser_.parse_packet(*packet) || has_reply_;
  }
  return input.size() - remainder.size();
}

}  // namespace lomond
