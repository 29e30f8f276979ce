#include "feed/glimpse/glimpse_client.h"

#include "feed/feed_intervals.h"
#include "protocol/glimpse.h"
#include "protocol/itch.h"
#include "protocol/soupbintcp.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

// What one connection has received.
struct Download {
  GlimpseSnapshot snapshot;
  bool is_complete = false;
  std::string debug_text;
  std::optional<std::string> refusal;

  void handle_packet(const soupbintcp::Packet& packet) {
    if (packet.type == PacketType::kDebug) debug_text = to_text(packet.payload);
    if (packet.type == PacketType::kEndOfSession) refusal = debug_text;
    if (packet.type == PacketType::kLoginRejected)
      refusal = fmt::format("login rejected with reason {}", to_text(packet.payload));
    if (packet.type != PacketType::kSequencedData) return;

    const ByteSpan message = packet.payload;
    if (const auto next_sequence = glimpse::parse_end_of_snapshot(message)) {
      snapshot.next_sequence = *next_sequence;
      is_complete = true;
    } else if (!message.empty() && itch::is_valid_length(static_cast<char>(message[0]), message.size())) {
      wire::append_frame(snapshot.chunk, message);
    } else {
      refusal = fmt::format("the snapshot has an invalid message of {} bytes", message.size());
    }
  }
};

// Returns when the download is complete or refused, the connection is lost, or the engine has moved.
Download download_snapshot(const EndpointResolver& resolve_endpoint, const GlimpseRequest& request) {
  Download download;
  EventLoop loop;
  const Endpoint endpoint = resolve_endpoint();
  const auto handle_input = [&](ByteSpan input) {
    const std::size_t size = input.size();
    while (const auto packet = soupbintcp::take_packet(input)) download.handle_packet(*packet);
    return size - input.size();
  };
  Connection connection(loop, connect_tcp(endpoint), handle_input, [](const std::string&) {});
  Timer heartbeat_timer(loop, [&] {
    soupbintcp::append_packet(connection.get_output(), PacketType::kClientHeartbeat);
    if (resolve_endpoint() != endpoint) connection.close("the engine has moved");
  });
  heartbeat_timer.schedule_periodic(kSecond);

  if (request.time) {
    const std::string text = fmt::format("{}{}", kSnapshotTimePrefix, *request.time);
    soupbintcp::append_packet(connection.get_output(), PacketType::kDebug, to_bytes(text));
  }
  soupbintcp::append_login_request(connection.get_output(), {request.username, request.password,
                                                             get_session_name(request.run_tag, request.partition), 1});
  while (connection.is_open() && !download.is_complete && !download.refusal) loop.run_once();
  return download;
}

}  // namespace

GlimpseSnapshot fetch_glimpse_snapshot(const EndpointResolver& resolve_endpoint, const GlimpseRequest& request) {
  LOMOND_CHECK(request.time.value_or(0) >= 0, "time={}", *request.time);
  for (;; sleep_for(kGlimpseReconnectDelay)) {
    Download download = download_snapshot(resolve_endpoint, request);
    if (download.refusal) {
      throw Error("no GLIMPSE snapshot of session {}: {}", get_session_name(request.run_tag, request.partition),
                  *download.refusal);
    }
    if (download.is_complete) return std::move(download.snapshot);
  }
}

}  // namespace lomond
