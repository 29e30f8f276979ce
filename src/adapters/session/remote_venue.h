// The venue of the `live` path: a SoupBinTCP session with a gateway.
#pragma once

#include "adapters/session/watermark_protocol.h"
#include "base/counters.h"
#include "io/network/blocking_connection.h"

namespace lomond {

class RemoteVenue final : public VenueLink {
 public:
  // run_tag is the session name with which the run's gateways accept a login.
  RemoteVenue(EndpointResolver resolve_gateway, soupbintcp::LoginRequest login, std::string run_tag)
      : resolve_gateway_(std::move(resolve_gateway)), login_(std::move(login)), run_tag_(std::move(run_tag)) {}

  void start_exchange(const ExchangeRequest& request) override;
  // Throws HaltError if the venue refuses the request, or if the two ends disagree on what was sent.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override;

 private:
  void connect_gateway(std::uint64_t next_sequence);
  // Returns false if the connection has ended, the gateway has moved, or another server has its port.
  bool receive_reply();

  EndpointResolver resolve_gateway_;
  soupbintcp::LoginRequest login_;
  std::string run_tag_;
  Bytes expected_login_reply_;  // The part that has not arrived on this connection.
  Endpoint endpoint_;
  std::optional<BlockingConnection> connection_;
  ReplyParser parser_;
  bool is_request_sent_ = false;
  Counter& exchange_count_ = get_counter("venue_exchanges");
  Counter& longest_time_ = get_counter("peak_exchange_wait_ns");
};

}  // namespace lomond
