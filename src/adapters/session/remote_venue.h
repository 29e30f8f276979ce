// The venue of the `live` path: a SoupBinTCP session with a gateway.
#pragma once

#include "adapters/session/watermark_protocol.h"
#include "base/counters.h"
#include "io/blocking_connection.h"

namespace lomond {

class RemoteVenue final : public VenueLink {
 public:
  RemoteVenue(EndpointResolver resolve_gateway, soupbintcp::LoginRequest login)
      : resolve_gateway_(std::move(resolve_gateway)), login_(std::move(login)) {}

  void start_exchange(const ExchangeRequest& request) override;
  // Throws HaltError if the venue refuses the request, or if the two ends disagree on what was sent.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override;

 private:
  void connect_gateway(std::uint64_t next_sequence);
  // Returns false if the connection has ended or the gateway has moved.
  bool receive_reply();

  EndpointResolver resolve_gateway_;
  soupbintcp::LoginRequest login_;
  Endpoint endpoint_;
  std::optional<BlockingConnection> connection_;
  ReplyParser parser_;
  bool is_request_sent_ = false;
  Counter& exchange_count_ = get_counter("venue_exchanges");
  Counter& exchange_time_ = get_counter("exchange_wait_ns");
  Counter& longest_time_ = get_counter("peak_exchange_wait_ns");
};

}  // namespace lomond
