// Framed connections between nodes. Both ends prove the run's key before any frame passes.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "base/codec.h"
#include "io/network/connection.h"
#include "io/network/wait_monitor.h"

namespace lomond {

using SecretKey = std::array<std::uint8_t, 32>;

// The largest frame has a run's builds and input files, of up to 512 MiB, and its plan.
inline constexpr std::size_t kMaxFrameSize = std::size_t{528} << 20;

// A connection compares its endpoint with the resolver's this often. It is part of the stall after a failover.
inline constexpr Duration kRelocationCheckInterval = 250 * kMillisecond;

SecretKey generate_key();
// Returns a keyed BLAKE2b hash of `context`, from which `key` cannot be recovered.
SecretKey derive_key(const SecretKey& key, ByteSpan context);

class Channel {
 public:
  // Throwing Error closes the channel. It must not destroy the channel.
  using FrameHandler = std::function<void(ByteSpan frame)>;

  Channel(EventLoop& loop, FileDescriptor socket, const SecretKey& key, bool is_server, FrameHandler on_frame,
          Connection::CloseHandler on_close);

  // Sends the encoding of `values` as one frame. Frames wait until the peer has proved the key.
  template <typename... Types>
  void send_message(const Types&... values) {
    Bytes& output = is_authenticated_ ? connection_.get_output() : held_output_;
    const std::size_t offset = output.size();
    output.resize(offset + sizeof(std::uint32_t));
    Encoder(output).write(values...);
    write_frame_size(output, offset);
  }
  void flush_output() { connection_.flush_output(); }
  void set_send_delay(Duration delay) { connection_.set_send_delay(delay); }
  std::size_t get_backlog_size() const { return connection_.get_backlog_size() + held_output_.size(); }
  void pause_input(bool is_paused) { connection_.pause_input(is_paused); }
  void close(std::string reason) { connection_.close(std::move(reason)); }

 private:
  friend class ChannelClient;
  friend class ChannelServer;

  static void write_frame_size(Bytes& output, std::size_t offset);
  SecretKey compute_proof(bool is_server) const;
  std::size_t handle_input(ByteSpan input);
  std::size_t handle_handshake(ByteSpan input);

  SecretKey key_;
  SecretKey nonce_;
  std::optional<SecretKey> peer_nonce_;
  bool is_server_;
  bool is_authenticated_ = false;
  FrameHandler on_frame_;
  EventLoop::Callback on_authenticated_;
  Bytes held_output_;
  Connection connection_;
  Timer handshake_timeout_;
};

// Keeps a channel to one node, and reconnects with backoff. Frames in flight are lost with a connection, so
// on_connect resends whatever is unanswered.
class ChannelClient {
 public:
  ChannelClient(EventLoop& loop, EndpointResolver resolve_endpoint, const SecretKey& key,
                EventLoop::Callback on_connect, Channel::FrameHandler on_frame, EventLoop::Callback on_disconnect = {});

  // From now on, a server that offers a local socket in this network namespace is reached through that and
  // SharedRings. TCP still finds the server, and waits for its start.
  void prefer_local_socket() { prefers_local_socket_ = true; }

  // Returns nullptr between on_disconnect and on_connect.
  Channel* get_channel() const { return is_connected_ ? channel_.get() : nullptr; }

  // Drops the message if there is no connection.
  template <typename... Types>
  void send_message(const Types&... values) {
    if (is_connected_) channel_->send_message(values...);
  }

 private:
  void connect();
  void schedule_relocation_check();
  void begin_failure_wait();

  EventLoop& loop_;
  EndpointResolver resolve_endpoint_;
  SecretKey key_;
  EventLoop::Callback on_connect_;
  Channel::FrameHandler on_frame_;
  EventLoop::Callback on_disconnect_;
  Endpoint endpoint_;
  std::unique_ptr<Channel> channel_;
  Timer reconnect_timer_;
  Timer relocation_check_;
  std::atomic<Timestamp> check_time_ = 0;       // Of the last one.
  std::optional<WaitMonitor> failure_monitor_;  // While attempts to connect fail.
  Duration backoff_ = 0;
  bool is_connected_ = false;
  bool prefers_local_socket_ = false;
  FileDescriptor local_socket_;  // Replaces the TCP connection in the next call of `connect`.
};

// Accepts channels and numbers them. A number is never reused.
class ChannelServer {
 public:
  using ChannelId = std::uint64_t;

  ChannelServer(EventLoop& loop, FileDescriptor listening_socket, const SecretKey& key,
                std::function<void(ChannelId, ByteSpan frame)> on_frame, std::function<void(ChannelId)> on_close = {});

  // See ChannelClient::prefer_local_socket.
  void offer_local_socket();

  // Returns nullptr if the channel has closed.
  Channel* find_channel(ChannelId channel_id) const;

 private:
  Channel& add_channel(FileDescriptor socket);

  EventLoop& loop_;
  SecretKey key_;
  std::function<void(ChannelId, ByteSpan)> on_frame_;
  std::function<void(ChannelId)> on_close_;
  std::map<ChannelId, std::unique_ptr<Channel>> channels_;
  ChannelId next_channel_id_ = 1;
  std::uint16_t port_;
  Listener listener_;
  std::optional<Listener> local_listener_;
};

}  // namespace lomond
