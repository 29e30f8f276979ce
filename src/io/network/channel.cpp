#include "io/network/channel.h"

#include <sodium.h>

#include <cstring>

#include "base/hash.h"
#include "io/io_intervals.h"
#include "io/local_socket.h"

namespace lomond {
namespace {
constexpr std::size_t kKeySize = sizeof(SecretKey);

std::string get_local_socket_name(const SecretKey& key, std::uint16_t port) {
  return fmt::format("lomond-channel-{:x}-{}", hash_bytes(derive_key(key, to_bytes("local socket"))), port);
}

}  // namespace

SecretKey generate_key() {
  static const int initialization_status = sodium_init();
  LOMOND_CHECK(initialization_status >= 0, "sodium_init returned {}", initialization_status);
  SecretKey key;
  randombytes_buf(key.data(), key.size());
  return key;
}

SecretKey derive_key(const SecretKey& key, ByteSpan context) {
  SecretKey result;
  crypto_generichash(result.data(), result.size(), context.data(), context.size(), key.data(), key.size());
  return result;
}

Channel::Channel(EventLoop& loop, FileDescriptor socket, const SecretKey& key, bool is_server, FrameHandler on_frame,
                 Connection::CloseHandler on_close)
    : key_(key),
      nonce_(generate_key()),
      is_server_(is_server),
      on_frame_(std::move(on_frame)),
      connection_(
          loop, std::move(socket), [this](ByteSpan input) { return handle_input(input); }, std::move(on_close)),
      handshake_timeout_(loop, [this] { close("handshake timeout"); }) {
  connection_.send_bytes(nonce_);
  handshake_timeout_.schedule_once(kChannelHandshakeTimeout);
}

void Channel::write_frame_size(Bytes& output, std::size_t offset) {
  const std::size_t size = output.size() - offset - sizeof(std::uint32_t);
  LOMOND_CHECK(size <= kMaxFrameSize, "frame size={} exceeds {}", size, kMaxFrameSize);
  const auto prefix = static_cast<std::uint32_t>(size);
  std::memcpy(&output[offset], &prefix, sizeof(prefix));
}

// The proof covers both nonces and the prover's role, so it can be neither replayed nor reflected.
SecretKey Channel::compute_proof(bool is_server) const {
  return derive_key(
      key_, is_server_ ? encode_value(is_server, nonce_, *peer_nonce_) : encode_value(is_server, *peer_nonce_, nonce_));
}

std::size_t Channel::handle_handshake(ByteSpan input) {
  std::size_t offset = 0;
  if (!peer_nonce_ && input.size() >= kKeySize) {
    peer_nonce_ = decode_value<SecretKey>(input);
    connection_.send_bytes(compute_proof(is_server_));
    offset = kKeySize;
  }
  if (input.size() < offset + kKeySize) return offset;
  if (crypto_verify_32(&input[offset], compute_proof(!is_server_).data()) != 0) {
    throw Error("the peer does not have the same secret");
  }
  is_authenticated_ = true;
  handshake_timeout_.cancel();
  connection_.send_bytes(std::exchange(held_output_, {}));
  if (on_authenticated_) on_authenticated_();
  return offset + kKeySize;
}

std::size_t Channel::handle_input(ByteSpan input) {
  std::size_t offset = is_authenticated_ ? 0 : handle_handshake(input);
  std::uint32_t size = 0;
  while (is_authenticated_ && connection_.is_open() && input.size() - offset >= sizeof(size)) {
    std::memcpy(&size, &input[offset], sizeof(size));
    if (size > kMaxFrameSize) throw Error("frame size={} exceeds {}", size, kMaxFrameSize);
    if (input.size() - offset < sizeof(size) + size) break;
    on_frame_(input.subspan(offset + sizeof(size), size));
    offset += sizeof(size) + size;
  }
  return offset;
}

ChannelClient::ChannelClient(EventLoop& loop, EndpointResolver resolve_endpoint, const SecretKey& key,
                             EventLoop::Callback on_connect, Channel::FrameHandler on_frame,
                             EventLoop::Callback on_disconnect)
    : loop_(loop),
      resolve_endpoint_(std::move(resolve_endpoint)),
      key_(key),
      on_connect_(std::move(on_connect)),
      on_frame_(std::move(on_frame)),
      on_disconnect_(std::move(on_disconnect)),
      reconnect_timer_(loop, [this] { connect(); }),
      // A machine that is lost never closes its connections.
      relocation_check_(loop, [this] {
        if (channel_ && resolve_endpoint_() != endpoint_) channel_->close("the node has moved");
        schedule_relocation_check();
      }) {
  schedule_relocation_check();
  connect();
}

// All clients use the same times, so that their loop wakes once.
void ChannelClient::schedule_relocation_check() {
  check_time_ = get_monotonic_time();
  relocation_check_.schedule_once(kRelocationCheckInterval - get_monotonic_time() % kRelocationCheckInterval);
}

// While its owner does not run the loop, no attempt follows, so the failure says nothing about the peer.
void ChannelClient::begin_failure_wait() {
  const auto resolve_peer = [this, endpoint = endpoint_] {
    return get_monotonic_time() - check_time_ < 4 * kRelocationCheckInterval ? endpoint : Endpoint{};
  };
  failure_monitor_.emplace(WaitKind::kConnection, "", resolve_peer).begin_wait();
}

void ChannelClient::connect() {
  const bool is_local = local_socket_.is_open();
  if (const Endpoint previous = std::exchange(endpoint_, is_local ? endpoint_ : resolve_endpoint_());
      previous != endpoint_)
    failure_monitor_.reset();
  FileDescriptor socket = is_local ? std::exchange(local_socket_, {}) : connect_tcp(endpoint_);
  channel_ = std::make_unique<Channel>(loop_, std::move(socket), key_, false, on_frame_, [this](const auto&) {
    channel_.reset();
    if (!is_connected_ && !failure_monitor_) begin_failure_wait();
    backoff_ = std::min(2 * backoff_ + 5 * kMillisecond, kMaxReconnectBackoff);
    reconnect_timer_.schedule_once(backoff_);
    if (std::exchange(is_connected_, false) && on_disconnect_) on_disconnect_();
  });
  if (is_local) channel_->connection_.use_shared_rings(SharedRings::Side::kClient);
  channel_->on_authenticated_ = [this, is_local] {
    if (prefers_local_socket_ && !is_local) {
      local_socket_ = connect_local(get_local_socket_name(key_, endpoint_.port), SOCK_STREAM);
      if (local_socket_.is_open()) return reconnect_timer_.schedule_once(0);
    }
    is_connected_ = true;
    backoff_ = 0;
    failure_monitor_.reset();
    if (on_connect_) on_connect_();
  };
}

ChannelServer::ChannelServer(EventLoop& loop, FileDescriptor listening_socket, const SecretKey& key,
                             std::function<void(ChannelId, ByteSpan)> on_frame, std::function<void(ChannelId)> on_close)
    : loop_(loop),
      key_(key),
      on_frame_(std::move(on_frame)),
      on_close_(std::move(on_close)),
      port_(get_local_endpoint(listening_socket.get()).port),
      listener_(loop, std::move(listening_socket), std::bind_front(&ChannelServer::add_channel, this)) {}

void ChannelServer::offer_local_socket() {
  FileDescriptor socket = listen_local(get_local_socket_name(key_, port_), SOCK_STREAM);
  if (!socket.is_open()) return;
  local_listener_.emplace(loop_, std::move(socket), [this](FileDescriptor accepted) {
    add_channel(std::move(accepted)).connection_.use_shared_rings(SharedRings::Side::kServer);
  });
}

Channel& ChannelServer::add_channel(FileDescriptor socket) {
  const ChannelId id = next_channel_id_++;
  channels_[id] = std::make_unique<Channel>(
      loop_, std::move(socket), key_, true, [this, id](ByteSpan frame) { on_frame_(id, frame); },
      [this, id](const std::string&) {
        channels_.erase(id);
        if (on_close_) on_close_(id);
      });
  return *channels_[id];
}

Channel* ChannelServer::find_channel(ChannelId channel_id) const {
  const auto position = channels_.find(channel_id);
  return position == channels_.end() ? nullptr : position->second.get();
}

}  // namespace lomond
