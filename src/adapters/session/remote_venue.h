// The venue of the `live` path: a SoupBinTCP session with a gateway.
#pragma once

#include "adapters/session/watermark_protocol.h"

namespace lomond {

class RemoteVenue final : public VenueLink {
 public:
  // The argument tells whether the session has recently sent a burst of orders, which would delay the other sessions of
  // its gateway.
  using GatewayResolver = std::function<Endpoint(bool has_bursts)>;

  RemoteVenue(GatewayResolver resolve_gateway, soupbintcp::LoginRequest login)
      : resolve_gateway_(std::move(resolve_gateway)), login_(std::move(login)) {}

  void start_exchange(const ExchangeRequest& request) override;
  // Throws HaltError if the two ends disagree on what was sent.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override;

 private:
  Endpoint find_gateway() const { return resolve_gateway_(remaining_burst_exchange_count_ > 0); }
  void connect_gateway(std::uint64_t next_sequence);
  std::size_t handle_input(ByteSpan input);

  GatewayResolver resolve_gateway_;
  soupbintcp::LoginRequest login_;
  EventLoop loop_;
  Endpoint endpoint_;
  std::optional<Connection> connection_;
  ReplyParser parser_;
  int remaining_burst_exchange_count_ = 0;  // Until the last burst no longer counts as recent.
  bool is_request_sent_ = false;
  bool has_reply_ = false;
};

}  // namespace lomond
