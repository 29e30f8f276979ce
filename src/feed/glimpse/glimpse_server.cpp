#include "feed/glimpse/glimpse_server.h"

#include "base/counters.h"
#include "feed/feed_intervals.h"
#include "feed/glimpse/login_admission.h"
#include "protocol/glimpse.h"
#include "protocol/itch.h"
#include "protocol/soupbintcp.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

constexpr std::size_t kMaxSessionCount = 512;

bool is_running(const std::shared_future<GlimpseSnapshot>& task) {
  return task.valid() && task.wait_for(std::chrono::seconds(0)) == std::future_status::timeout;
}

PartitionId find_first_partition(const PartitionSet& partitions) {
  PartitionId partition = 0;
  while (partition < kPartitionCount - 1 && !partitions[partition]) ++partition;
  return partition;
}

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
        idle_timer_(server.loop_, [this] { handle_idle_timeout(); }),
        heartbeat_timer_(server.loop_, [this] { send_packet(PacketType::kServerHeartbeat); }),
        snapshot_timer_(server.loop_, [this] { serve_snapshot(); }) {
    idle_timer_.schedule_once(kGlimpseIdleTimeout);
  }

  bool is_logged_in_from(std::uint32_t address) const { return is_accepted_ && address == login_.get_peer_address(); }

 private:
  void handle_idle_timeout() {
    if (login_.is_queued()) return idle_timer_.schedule_once(kGlimpseIdleTimeout);
    connection_.close("idle timeout");
  }

  void send_packet(PacketType type, ByteSpan payload = {}) {
    soupbintcp::append_packet(connection_.get_output(), type, payload);
  }

  std::size_t handle_input(ByteSpan input) {
    const std::size_t size = input.size();
    while (const auto packet = connection_.is_open() ? take_admitted_packet(login_, input) : std::nullopt) {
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
    if (is_accepted_) idle_timer_.schedule_once(kGlimpseIdleTimeout);
    return size - input.size();
  }

  void handle_login(const soupbintcp::LoginRequest& login) {
    if (!server_.check_credentials_(login.username, login.password)) return reject_login(soupbintcp::kNotAuthorized);
    const auto partition = login.session.empty() ? find_first_partition(server_.partitions_)
                                                 : parse_session_name(server_.run_tag_, login.session);
    if (!partition || !server_.partitions_[*partition]) return reject_login(soupbintcp::kSessionUnavailable);
    partition_ = *partition;
    soupbintcp::append_login_accepted(connection_.get_output(), {get_session_name(server_.run_tag_, partition_), 1});
    is_accepted_ = true;
    heartbeat_timer_.schedule_periodic(kGlimpseHeartbeatPeriod);
    serve_snapshot();
  }

  void reject_login(char reason) {
    login_.record_failure();
    soupbintcp::append_login_rejected(connection_.get_output(), reason);
    connection_.close("login rejected");
  }

  std::optional<GlimpseSnapshot> poll_snapshot() {
    if (!task_.valid()) {
      task_ = server_.start_snapshot(partition_, time_);
      task_start_time_ = get_monotonic_time();
    }
    if (!task_.valid() || is_running(task_)) return std::nullopt;
    const std::shared_future<GlimpseSnapshot> task = std::exchange(task_, {});
    if (is_retaken_ || get_monotonic_time() - task_start_time_ < kMaxSnapshotAge || time_) return task.get();
    // Re-requests may no longer reach back to this snapshot. The next one reads little of the journal.
    is_retaken_ = true;
    return std::nullopt;
  }

  void serve_snapshot() {
    std::optional<GlimpseSnapshot> snapshot;
    try {
      snapshot = poll_snapshot();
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
  std::shared_future<GlimpseSnapshot> task_;
  Timestamp task_start_time_ = 0;
  bool is_retaken_ = false;
  PartitionId partition_ = 0;
  bool is_accepted_ = false;
};

GlimpseServer::GlimpseServer(EventLoop& loop, FileDescriptor listening_socket, std::string run_tag,
                             PartitionSet partitions, const std::vector<std::string>& usernames,
                             CredentialCheck check_credentials, SnapshotProvider take_snapshot,
                             JournalOpener open_journal)
    : loop_(loop),
      run_tag_(std::move(run_tag)),
      partitions_(partitions),
      check_credentials_(std::move(check_credentials)),
      take_snapshot_(std::move(take_snapshot)),
      open_journal_(std::move(open_journal)),
      login_throttle_(usernames),
      listener_(loop, std::move(listening_socket), [this](FileDescriptor socket) {
        if (sessions_.size() < kMaxSessionCount)
          sessions_.push_back(std::make_unique<Session>(*this, std::move(socket)));
      }) {}

GlimpseServer::~GlimpseServer() = default;

std::shared_future<GlimpseSnapshot> GlimpseServer::start_snapshot(PartitionId partition,
                                                                  std::optional<Timestamp> time) {
  if (is_running(details_task_)) return {};
  std::optional<GlimpseSnapshot> books = take_snapshot_(partition, time);
  if (!books) return {};
  if (!open_journal_ || books->chunk.empty()) {
    std::promise<GlimpseSnapshot> result;
    result.set_value(std::move(*books));
    return result.get_future();
  }
  details_task_ = std::async(std::launch::async, [this, partition, snapshot = std::move(*books)]() mutable {
    snapshot.chunk = details_[partition].complete_snapshot(*open_journal_(), partition, snapshot.time, snapshot.chunk);
    return std::move(snapshot);
  });
  return details_task_;
}

bool GlimpseServer::has_login_from(std::uint32_t address) const {
  return std::ranges::any_of(sessions_, [&](const auto& session) { return session->is_logged_in_from(address); });
}

}  // namespace lomond
