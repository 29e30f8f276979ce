#include "production/capture/order_capture.h"

#include <fmt/chrono.h>
#include <netinet/tcp.h>

#include <deque>
#include <map>
#include <set>

#include "base/text/text.h"
#include "production/capture/captured_message.h"
#include "production/capture/tcp_stream.h"
#include "protocol/soupbintcp.h"
#include "tape/packet_capture.h"

namespace lomond {
namespace {

using soupbintcp::PacketType;

constexpr std::size_t kMaxLoginCount = 1'000;
// Of the segments that wait for a retransmission, in one stream and in all.
constexpr std::size_t kMaxStreamBufferSize = 64 << 20;
constexpr std::size_t kMaxTotalBufferSize = 256 << 20;
// Of a stream whose peer has not shown where it starts.
constexpr std::size_t kMaxUnstartedSize = 64 << 10;
// A connection or login without an OUCH message among this many carries another protocol.
constexpr std::uint64_t kMaxProbedCount = 1'000;

struct CapturedConnection;

struct LoginState {
  CapturedLogin login;
  SpoolWriter<SpooledMessage> orders;
  SpoolWriter<SpooledMessage> reports;
  std::uint64_t next_sequence = 0;
  std::uint64_t resumed_sequence = 0;  // If above next_sequence: the first report after missing ones.
  bool has_enter_order = false;
  bool has_order_report = false;
  const CapturedConnection* last_connection = nullptr;
};

struct CapturedDirection {
  CapturedEndpoint source;
  TcpStream stream;
  std::optional<std::uint32_t> initial_sequence;  // Of its SYN.
  std::size_t buffered_size = 0;                  // As last counted.
};

struct CapturedConnection {
  std::array<CapturedDirection, 2> directions;
  std::optional<std::size_t> client_index;  // Known from the Login Request on.
  std::string username;
  LoginState* login = nullptr;  // From Login Accepted on.
  std::uint64_t next_sequence = 0;
  Timestamp login_time = 0;
  // While the Login Request is missing: the segments that were examined, and the time of the first with an OUCH
  // message.
  std::size_t probe_count = 0;
  std::optional<Timestamp> first_message_time;
  bool is_rejected = false;

  std::string describe_direction(std::size_t index) const {
    return fmt::format("from {} to {}", directions[index].source.format_text(),
                       directions[1 - index].source.format_text());
  }
};

std::string format_capture_time(Timestamp time) {
  return fmt::format("{:%F %T}.{:06} UTC", fmt::gmtime(static_cast<std::time_t>(time / kSecond)),
                     time % kSecond / kMicrosecond);
}

bool starts_with_packet(ByteSpan payload, PacketType type) {
  const bool has_type = payload.size() > wire::kLengthPrefixSize && payload[0] == 0 &&
                        payload[wire::kLengthPrefixSize] == static_cast<std::uint8_t>(type);
  return has_type && (type == PacketType::kLoginAccepted ? payload[1] == 31 : payload[1] == 47 || payload[1] == 52);
}

std::string make_session_name(const std::string& username, std::set<std::string>& used_names) {
  std::string base_name = username;
  std::ranges::replace_if(base_name, [](unsigned char character) { return std::isalnum(character) == 0; }, '_');
  if (base_name.empty() || base_name[0] == '_') base_name.insert(0, "login");
  std::string name = base_name;
  for (int number = 2; !used_names.insert(name).second; ++number) name = fmt::format("{}-{}", base_name, number);
  return name;
}

class CaptureReader {
 public:
  CaptureReader(const Path& path, Path spool_directory)
      : capture_(open_capture_file(path)), spool_directory_(std::move(spool_directory)) {}

  OrderCapture read_logins() {
    while (const std::optional<CapturedSegment> segment = capture_.read_segment()) add_segment(*segment);
    for (CapturedConnection& connection : connections_) {
      for (const std::size_t index : {0, 1}) {
        if (!connection.directions[index].stream.has_start()) connection.directions[index].stream.infer_start(0);
      }
      read_streams(connection);
    }
    for (const CapturedConnection& connection : connections_) check_connection(connection);
    OrderCapture result;
    std::set<std::string> used_names;
    for (auto& [key, state] : logins_) finish_login(state, used_names, result);
    if (result.logins.empty())
      throw Error("it has no SoupBinTCP login that sent an OUCH Enter Order{}", capture_.describe_omissions());
    std::ranges::sort(result.logins, {}, &CapturedLogin::name);
    return result;
  }

 private:
  // A SYN, or a Login Request that does not continue the stream, reuses the ports of an earlier connection.
  static bool starts_connection(const CapturedDirection& direction, const CapturedSegment& segment) {
    if ((segment.flags & (TH_SYN | TH_ACK)) == TH_SYN) return direction.initial_sequence != segment.sequence;
    return starts_with_packet(segment.payload, PacketType::kLoginRequest) && direction.stream.has_delivered_bytes() &&
           !direction.stream.covers_sequence(segment.sequence);
  }

  void add_segment(const CapturedSegment& segment) {
    if ((segment.flags & TH_RST) != 0) return;
    const std::size_t index = segment.source < segment.destination ? 0 : 1;
    const auto [first, second] = std::minmax(segment.source, segment.destination);
    CapturedConnection*& entry = connections_by_endpoints_[{first, second}];
    if (entry == nullptr || starts_connection(entry->directions[index], segment))
      entry = &connections_.emplace_back(CapturedConnection{{CapturedDirection{first}, CapturedDirection{second}}});
    CapturedConnection& connection = *entry;
    TcpStream& stream = connection.directions[index].stream;
    TcpStream& peer_stream = connection.directions[1 - index].stream;

    const bool is_syn = (segment.flags & TH_SYN) != 0;
    const std::uint32_t sequence = segment.sequence + (is_syn ? 1 : 0);
    if (is_syn) connection.directions[index].initial_sequence = segment.sequence;
    if (is_syn || starts_with_packet(segment.payload, PacketType::kLoginRequest) ||
        starts_with_packet(segment.payload, PacketType::kLoginAccepted)) {
      stream.set_start(sequence);
    }
    stream.add_segment(sequence, segment.payload, segment.original_size, segment.time_ns);
    if (!stream.has_start() && stream.get_buffered_size() > kMaxUnstartedSize) stream.infer_start(sequence);
    if ((segment.flags & TH_ACK) != 0) {
      if (!peer_stream.has_start()) peer_stream.infer_start(segment.acknowledgement);
      peer_stream.add_acknowledgement(segment.acknowledgement);
    }
    read_streams(connection);
    if (!connection.client_index && !connection.first_message_time) probe_segment(connection, segment);
    for (CapturedDirection& direction : connection.directions) limit_buffer(direction);
  }

  static void probe_segment(CapturedConnection& connection, const CapturedSegment& segment) {
    const std::size_t size = wire::get_frame_size(segment.payload);
    if (size <= wire::kLengthPrefixSize) return;
    const auto type = static_cast<PacketType>(segment.payload[wire::kLengthPrefixSize]);
    const bool is_inbound = type == PacketType::kUnsequencedData;
    if ((is_inbound || type == PacketType::kSequencedData) && ++connection.probe_count <= kMaxProbedCount &&
        is_ouch_message(segment.payload.first(size).subspan(wire::kLengthPrefixSize + sizeof(type)), is_inbound)) {
      connection.first_message_time = segment.time_ns;
    }
  }

  void limit_buffer(CapturedDirection& direction) {
    const std::size_t size = direction.stream.get_buffered_size();
    if (size > kMaxStreamBufferSize || (size > kMaxUnstartedSize && buffered_size_ > kMaxTotalBufferSize))
      direction.stream.stop_delivery();
    buffered_size_ -= std::exchange(direction.buffered_size, direction.stream.get_buffered_size());
    buffered_size_ += direction.buffered_size;
  }

  // A packet of one direction can wait for the login packet of the other.
  void read_streams(CapturedConnection& connection) {
    for (bool has_advanced = true; has_advanced;) {
      const auto previous_state = std::pair(connection.client_index, connection.login);
      for (const std::size_t index : {0, 1}) {
        do {
          read_packets(connection, index);
        } while (connection.directions[index].stream.deliver_waiting_segment());
      }
      has_advanced = previous_state != std::pair(connection.client_index, connection.login);
    }
  }

  void read_packets(CapturedConnection& connection, std::size_t index) {
    TcpStream& stream = connection.directions[index].stream;
    ByteSpan input = stream.get_delivered_bytes();
    for (ByteSpan rest = input; !rest.empty(); input = rest) {
      std::optional<soupbintcp::Packet> packet;
      try {
        packet = soupbintcp::take_packet(rest);
      } catch (const Error& error) {
        if (connection.login == nullptr) return stream.stop_delivery();  // Another protocol.
        throw Error("the stream of login {} {} is damaged at {}: {}", quote_text(connection.username),
                    connection.describe_direction(index), format_capture_time(stream.get_delivery_time()),
                    error.what());
      }
      if (!packet || !handle_packet(connection, index, *packet)) break;
    }
    stream.consume_bytes(stream.get_delivered_bytes().size() - input.size());
  }

  // Returns false if the packet must wait for one of the other direction.
  bool handle_packet(CapturedConnection& connection, std::size_t index, const soupbintcp::Packet& packet) {
    const Timestamp time = connection.directions[index].stream.get_delivery_time();
    const bool is_data = packet.type == PacketType::kUnsequencedData || packet.type == PacketType::kSequencedData;
    if (packet.type == PacketType::kLoginRequest) {
      connection.client_index = index;
      connection.username = to_uppercase(wire::trim_padding(to_text(packet.payload.first(6))));
      connection.login = nullptr;
      connection.is_rejected = false;
    } else if (packet.type == PacketType::kLoginAccepted) {
      if (!connection.client_index) return false;
      accept_login(connection, soupbintcp::parse_login_accepted(packet.payload), time);
    } else if (packet.type == PacketType::kLoginRejected) {
      connection.is_rejected = true;
    } else if (connection.login != nullptr) {
      if (index != connection.client_index) connection.login->login.end_time = time;
      if (is_data) add_message(connection, packet, time);
    } else if (is_data && connection.client_index) {
      return connection.is_rejected;  // A client may send orders before it has read the reply.
    }
    return true;
  }

  void accept_login(CapturedConnection& connection, const soupbintcp::LoginAccepted& reply, Timestamp time) {
    auto entry = logins_.find({connection.username, reply.session});
    if (entry == logins_.end()) {
      if (logins_.size() == kMaxLoginCount) throw Error("it has more than {} logins", kMaxLoginCount);
      const auto open_spool = [&](std::string_view kind) {
        return SpoolWriter<SpooledMessage>(spool_directory_ / fmt::format("{}-{}", kind, logins_.size()));
      };
      LoginState state{{.name = connection.username, .first_sequence = reply.sequence},
                       open_spool("orders"),
                       open_spool("reports"),
                       reply.sequence};
      entry = logins_.emplace(std::pair(connection.username, reply.session), std::move(state)).first;
    }
    LoginState& state = entry->second;
    ++state.login.connection_count;
    state.last_connection = &connection;
    if (state.resumed_sequence <= state.next_sequence) state.resumed_sequence = reply.sequence;
    connection.login = &state;
    connection.next_sequence = reply.sequence;
    connection.login_time = time;
  }

  static void add_message(CapturedConnection& connection, const soupbintcp::Packet& packet, Timestamp time) {
    LoginState& state = *connection.login;
    const SpooledMessage message{time, connection.login_time, packet.payload};
    if (packet.type == PacketType::kUnsequencedData) {
      const auto version = state.has_enter_order ? std::nullopt : detect_ouch_version(packet.payload);
      if (version) state.login.version = *version;
      state.has_enter_order |= version.has_value();
      return state.orders.append_value(message);
    }
    if (packet.payload.empty()) return;  // SoupBinTCP 3.00 ends a session with it.
    const std::uint64_t sequence = connection.next_sequence++;
    state.login.repeated_report_count += sequence < state.next_sequence;
    if (sequence != state.next_sequence) return;
    ++state.next_sequence;
    // The feeds that use SoupBinTCP have no inbound messages, and their data is of no use.
    const bool is_probed = state.next_sequence - state.login.first_sequence <= kMaxProbedCount;
    if (is_probed && !state.has_order_report) state.has_order_report = is_ouch_message(packet.payload, false);
    if (is_probed || state.has_order_report || state.has_enter_order) state.reports.append_value(message);
  }

  void check_connection(const CapturedConnection& connection) const {
    if (connection.first_message_time && !connection.client_index) {
      throw Error(
          "it has a hole: the connection {} has OUCH messages from {} on, but no login. Start the capture "
          "earlier, or filter that connection out{}",
          connection.describe_direction(0), format_capture_time(*connection.first_message_time),
          capture_.describe_omissions());
    }
    for (const std::size_t index : {0, 1}) {
      const TcpStream& stream = connection.directions[index].stream;
      const std::optional<TcpStream::Hole> hole = stream.find_hole();
      const bool is_client = index == connection.client_index;
      if (!hole || !connection.client_index || connection.is_rejected) continue;
      const LoginState* state = connection.login;
      // A later connection repeats the reports, or its sequence number shows that they are missing.
      if (!is_client && state != nullptr &&
          (state->last_connection != &connection || !(state->has_enter_order || state->has_order_report))) {
        continue;
      }
      throw Error(
          "it has a hole: {} bytes of the {} of login {} {} are missing at stream offset {}, after {}{}", hole->size,
          is_client ? "orders" : "reports", quote_text(connection.username), connection.describe_direction(index),
          hole->offset,
          format_capture_time(
              connection.directions[stream.has_delivered_bytes() ? index : 1 - index].stream.get_delivery_time()),
          capture_.describe_omissions());
    }
  }

  static void finish_login(LoginState& state, std::set<std::string>& used_names, OrderCapture& result) {
    CapturedLogin& login = state.login;
    if (!state.has_enter_order) {
      if (state.has_order_report) {
        result.warnings.push_back(fmt::format("Login {} is omitted: it received OUCH reports, but sent no Enter Order.",
                                              quote_text(login.name)));
      }
      return;
    }
    if (state.resumed_sequence > state.next_sequence) {
      throw Error("it has a hole: the reports of login {} with the sequence numbers {} to {} are missing",
                  quote_text(login.name), state.next_sequence, state.resumed_sequence - 1);
    }
    login.name = make_session_name(login.name, used_names);
    if (login.first_sequence > 2) {
      result.warnings.push_back(
          fmt::format("The capture lacks the first {} reports of {}, so its earlier orders stay on the tape.",
                      login.first_sequence - 1, login.name));
    }
    state.orders.flush_block();
    state.reports.flush_block();
    login.orders_path = state.orders.get_path();
    login.reports_path = state.reports.get_path();
    result.logins.push_back(login);
  }

  PacketCapture capture_;
  Path spool_directory_;
  std::deque<CapturedConnection> connections_;
  std::map<std::pair<CapturedEndpoint, CapturedEndpoint>, CapturedConnection*>
      connections_by_endpoints_;                                      // The latest.
  std::map<std::pair<std::string, std::string>, LoginState> logins_;  // By username and session.
  std::size_t buffered_size_ = 0;
};

}  // namespace

OrderCapture read_order_capture(const Path& path, const Path& spool_directory) {
  try {
    return CaptureReader(path, spool_directory).read_logins();
  } catch (const Error& error) {
    throw InputError("the capture {} cannot be imported: {}", path.string(), error.what());
  }
}

}  // namespace lomond
