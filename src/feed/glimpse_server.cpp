#include "feed/glimpse_server.h"

#include "base/counters.h"
#include "protocol/glimpse.h"
#include "protocol/itch.h"
#include "protocol/soupbintcp.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

constexpr std::size_t kMaxSessionCount = 512;
constexpr Duration kHeartbeatPeriod = kSecond;
constexpr Duration kIdleTimeout = 30 * kSecond;
constexpr Duration kSnapshotRetryDelay = 10 * kMillisecond;

}  // namespace

// One connection, which gets one snapshot and then stays open to authorize re-requests from its address.
class GlimpseServer::Session {
 public:
  Session(GlimpseServer& server, FileDescriptor socket)
      : server_(server),
        login_(server.loop_, server.login_throttle_, socket.get(), connection_),
        connection_(server.loop_, std::move(socket), std::bind_front(&Session::handle_input, this),
                    [this, &server](const std::string&) {
                      server.sessions_.erase(std::ranges::find(server.sessions_, this, &std::unique_ptr<Session>::get));
                    }),
        idle_timer_(server.loop_, [this] { connection_.close("idle timeout"); }),
        heartbeat_timer_(server.loop_, [this] { send_packet(PacketType::kServerHeartbeat); }),
        snapshot_timer_(server.loop_, [this] { serve_snapshot(); }) {
    idle_timer_.schedule_once(kIdleTimeout);
  }

  bool is_logged_in_from(std::uint32_t address) const { return is_accepted_ && address == login_.get_peer_address(); }

 private:
  void send_packet(PacketType type, ByteSpan payload = {}) {
    soupbintcp::append_packet(connection_.get_output(), type, payload);
  }

  std::size_t handle_input(ByteSpan input) {
    if (!is_accepted_ && !login_.admit_input()) return 0;
    const std::size_t size = input.size();
    while (const auto packet = connection_.is_open() ? soupbintcp::take_packet(input) : std::nullopt) {
      const std::string_view text = to_text(packet->payload);
      if (packet->type == PacketType::kLoginRequest && !is_accepted_) {
        handle_login(soupbintcp::parse_login_request(packet->payload));
      } else if (packet->type == PacketType::kDebug && !is_accepted_ && text.starts_with(kSnapshotTimePrefix)) {
        const std::uint64_t time = wire::parse_number(text.substr(kSnapshotTimePrefix.size()), "snapshot time");
        time_ = static_cast<Timestamp>(std::min<std::uint64_t>(time, kNever));
      } else if (packet->type != PacketType::kDebug && packet->type != PacketType::kClientHeartbeat) {
        connection_.close("logout or unexpected packet");
      }
    }
    if (is_accepted_) idle_timer_.schedule_once(kIdleTimeout);
    return size - input.size();
  }

  void handle_login(const soupbintcp::LoginRequest& login) {
    if (!server_.check_credentials_(login.username, login.password)) return reject_login(soupbintcp::kNotAuthorized);
    const auto partition = login.session.empty() ? PartitionId{0} : parse_session_name(server_.run_tag_, login.session);
    if (!partition || !server_.partitions_[*partition]) return reject_login(soupbintcp::kSessionUnavailable);
    partition_ = *partition;
    soupbintcp::append_login_accepted(connection_.get_output(), {get_session_name(server_.run_tag_, partition_), 1});
    is_accepted_ = true;
    heartbeat_timer_.schedule_periodic(kHeartbeatPeriod);
    serve_snapshot();
  }

  void reject_login(char reason) {
    login_.record_failure();
    soupbintcp::append_login_rejected(connection_.get_output(), reason);
    connection_.close("login rejected");
  }

  void serve_snapshot() {
    std::optional<GlimpseSnapshot> snapshot;
    try {
      snapshot = server_.take_snapshot_(partition_, time_);
    } catch (const Error& error) {
      send_packet(PacketType::kDebug, to_bytes(error.what()));
      send_packet(PacketType::kEndOfSession);
      return connection_.close(error.what());
    }
    if (!snapshot) return snapshot_timer_.schedule_once(kSnapshotRetryDelay);
    for (const itch::MessageView message : itch::MessageRange(snapshot->chunk)) {
      send_packet(PacketType::kSequencedData, message.get_bytes());
    }
    Bytes end_message;
    glimpse::append_end_of_snapshot(end_message, snapshot->next_sequence);
    send_packet(PacketType::kSequencedData, end_message);
    ++get_counter("snapshots_served");
  }

  GlimpseServer& server_;
  ThrottledLogin login_;
  Connection connection_;
  Timer idle_timer_;
  Timer heartbeat_timer_;
  Timer snapshot_timer_;
  std::optional<Timestamp> time_;
  PartitionId partition_ = 0;
  bool is_accepted_ = false;
};

GlimpseServer::GlimpseServer(EventLoop& loop, FileDescriptor listening_socket, std::string run_tag,
                             PartitionSet partitions, CredentialCheck check_credentials, SnapshotProvider take_snapshot)
    : loop_(loop),
      run_tag_(std::move(run_tag)),
      partitions_(partitions),
      check_credentials_(std::move(check_credentials)),
      take_snapshot_(std::move(take_snapshot)),
      listener_(loop, std::move(listening_socket), [this](FileDescriptor socket) {
        if (sessions_.size() < kMaxSessionCount)
          sessions_.push_back(std::make_unique<Session>(*this, std::move(socket)));
      }) {}

GlimpseServer::~GlimpseServer() = default;

bool GlimpseServer::has_login_from(std::uint32_t address) const {
  return std::ranges::any_of(sessions_, [&](const auto& session) { return session->is_logged_in_from(address); });
}

}  // namespace lomond
