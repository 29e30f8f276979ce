#include "adapters/session/remote_venue.h"

#include <algorithm>

#include "base/log.h"
#include "base/profiling/activity_timer.h"
#include "runtime/stream/halt_error.h"

#include "base/experiment.h"
namespace lomond {
namespace {
// Short against the restart of a gateway.
constexpr Duration kReconnectDelay = 20 * kMillisecond;
}  // namespace

void RemoteVenue::start_exchange(const ExchangeRequest& request) {
  is_request_sent_ = true;
  if (request.checkpoint != nullptr) connect_gateway(request.checkpoint->report_count + 1);
  static int x_mapped = -1; if (std::exchange(x_mapped, x_task) != x_task) trace(kXMap2, atoi(login_.username.c_str() + 1), x_task);
  trace(kXSend, x_task);
  append_request(connection_->get_output(), request);
  connection_->send_output();
}

const ExchangeReply* RemoteVenue::exchange_orders(const ExchangeRequest& request) {
  const ScopedActivity activity(Activity::kGateway);
  const Timestamp start_time = get_monotonic_time();
  const bool x_serial = !is_request_sent_;
  if (!is_request_sent_) start_exchange(request);
  is_request_sent_ = false;
  if (!receive_reply()) return nullptr;
  if (parser_.refusal) throw HaltError(HaltCause::kVenue, "the venue refused an exchange: {}", *parser_.refusal);
  if (!parser_.matches_request(request)) {
    throw HaltError(HaltCause::kAdapter, "the host and the gateway disagree on the orders or reports of one exchange");
  }
  const std::uint64_t duration = get_monotonic_time() - start_time;
  trace(kXWaited, x_task, duration, x_serial);
  ++exchange_count_;
  if (duration > longest_time_) longest_time_ = duration;
  return &parser_.reply;
}

void RemoteVenue::connect_gateway(std::uint64_t next_sequence) {
  endpoint_ = resolve_gateway_();
  connection_.emplace(endpoint_, kRelocationCheckInterval);
  login_.sequence = next_sequence;
  append_login_request(connection_->get_output(), login_);
  expected_login_reply_.clear();
  soupbintcp::append_login_accepted(expected_login_reply_, {run_tag_, next_sequence});
}

bool RemoteVenue::receive_reply() {
  parser_.clear_reply();
  bool is_foreign_server = false;
  do {
    if (!connection_->send_output()) continue;
    const ByteSpan input = connection_->receive_input();
    const auto [input_end, expected_end] = std::ranges::mismatch(input, expected_login_reply_);
    is_foreign_server = input_end != input.end() && expected_end != expected_login_reply_.end();
    if (is_foreign_server) break;
    expected_login_reply_.erase(expected_login_reply_.begin(), expected_end);
    ByteSpan remainder(input_end, input.end());
    bool is_complete = false;
    while (const auto packet = soupbintcp::take_packet(remainder)) {
      is_complete = parser_.parse_packet(*packet) || is_complete;
    }
    connection_->consume_input(input.size() - remainder.size());
    if (is_complete) return true;
  } while (connection_->is_open() && resolve_gateway_() == endpoint_);
  const char* open_reason = is_foreign_server ? "the server is no gateway of this run" : "it has moved";
  log_info("gateway connection ended: {}", connection_->is_open() ? open_reason : connection_->get_close_reason());
  sleep_for(kReconnectDelay);
  return false;
}

}  // namespace lomond
