// The venue of the `live` path: a SoupBinTCP session with a gateway.
#pragma once

#include "adapters/session/watermark_protocol.h"

namespace lomond {

class RemoteVenue final : public VenueLink {
 public:
  RemoteVenue(EndpointResolver resolve_gateway, soupbintcp::LoginRequest login)
      : resolve_gateway_(std::move(resolve_gateway)), login_(std::move(login)) {}

  void start_exchange(const ExchangeRequest& request) override;
  // Throws HaltError if the two ends disagree on what was sent.
  const ExchangeReply* exchange_orders(const ExchangeRequest& request) override;

 private:
  void connect_gateway(std::uint64_t next_sequence);
  std::size_t handle_input(ByteSpan input);

  EndpointResolver resolve_gateway_;
  soupbintcp::LoginRequest login_;
  EventLoop loop_;
  Endpoint endpoint_;
  std::optional<Connection> connection_;
  ReplyParser parser_;
  bool is_request_sent_ = false;
  bool has_reply_ = false;
};

}  // namespace lomond
