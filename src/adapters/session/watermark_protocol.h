// An exchange as SoupBinTCP packets. Orders and reports are standard OUCH; times and checkpoints travel as text in
// debug packets, so the stream stays valid for standard decoders. docs/reference/protocols.md lists them.
#pragma once

#include "adapters/session/venue_link.h"
#include "io/network/channel.h"
#include "protocol/soupbintcp.h"

namespace lomond {

// Returns the login of a strategy's order and snapshot sessions. Each password is derived from the run's key.
soupbintcp::LoginRequest make_strategy_login(const SecretKey& key, std::uint32_t strategy_index);
// Returns the strategy index if the credentials are those of make_strategy_login.
std::optional<std::uint32_t> authenticate_strategy(const SecretKey& key, const soupbintcp::LoginRequest& login);

std::uint64_t digest_orders(std::span<const TimedOrder> orders);
std::uint64_t digest_reports(std::uint64_t order_digest, std::span<const Report> reports);
std::uint64_t digest_reply(std::uint64_t order_digest, const ExchangeReply& reply);

void append_request(Bytes& output, const ExchangeRequest& request);
// A reply is its reports, in any number of parts, and then its end. `digest` covers the orders as the gateway received
// them, and the reports as the venue made them.
void append_reports(Bytes& output, std::span<const Report> reports);
void append_reply_end(Bytes& output, const ExchangeReply& reply, std::uint64_t digest);
// Replaces the reply to an invalid request.
void append_refusal(Bytes& output, std::string_view reason);

// The parsers throw Error for a malformed packet. parse_packet returns true when the message is complete.
struct RequestParser {
  std::optional<VenueCheckpoint> checkpoint;
  std::vector<TimedOrder> orders;
  Timestamp watermark = 0;
  ForecastLimits forecast_limits;
  Timestamp arrival_time = 0;
  std::vector<TimedOrder> predicted_orders;
  Timestamp prediction_end_time = 0;

  bool parse_packet(const soupbintcp::Packet& packet);
  ExchangeRequest get_request() const {
    return {
        checkpoint ? &*checkpoint : nullptr, orders, watermark, forecast_limits, predicted_orders, prediction_end_time};
  }
  void clear_request();
};

struct ReplyParser {
  ExchangeReply reply;
  std::uint64_t digest = 0;
  std::optional<std::string> refusal;
  Bytes prediction_encoding;

  bool parse_packet(const soupbintcp::Packet& packet);
  // Whether each end received exactly what the other sent.
  bool matches_request(const ExchangeRequest& request) const;
  void clear_reply();
};

}  // namespace lomond
