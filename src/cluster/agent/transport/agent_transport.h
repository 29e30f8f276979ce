// Framed connections to `lomond node`. The simulation has its own implementation.
#pragma once

#include "io/network/channel.h"

namespace lomond {

// It reconnects by itself. Frames arrive in order, and those in flight are lost with a connection.
class AgentConnection {
 public:
  // None may destroy the connection.
  struct Handlers {
    EventLoop::Callback on_connect;  // It may repeat without on_disconnect.
    std::function<void(ByteSpan frame)> on_frame;
    EventLoop::Callback on_disconnect = [] {};
  };

  virtual ~AgentConnection() = default;

  virtual bool is_connected() const = 0;
  // Drops the frame if there is no connection.
  virtual void send_frame(ByteSpan frame) = 0;
  // Gives up the current connection, if there is one, for a new one.
  virtual void reconnect() = 0;
  // Within on_frame: how much longer the frame's round trip was than it would have been without a relay.
  virtual Duration get_relay_delay() const { return 0; }
};

using ChannelId = ChannelServer::ChannelId;

// The agent's ends of the connections.
class AgentListener {
 public:
  struct Handlers {
    std::function<void(ChannelId, ByteSpan frame)> on_frame;
    std::function<void(ChannelId)> on_close;
  };

  virtual ~AgentListener() = default;

  // Drops the frame if the channel has closed.
  virtual void send_frame(ChannelId channel_id, ByteSpan frame) = 0;
  virtual void close_channel(ChannelId channel_id) = 0;
};

class AgentTransport {
 public:
  virtual ~AgentTransport() = default;

  virtual std::unique_ptr<AgentConnection> connect_to_agent(EventLoop& loop, Endpoint endpoint, const SecretKey& secret,
                                                            AgentConnection::Handlers handlers) = 0;
  virtual std::unique_ptr<AgentListener> accept_connections(EventLoop& loop, Endpoint endpoint, const SecretKey& secret,
                                                            AgentListener::Handlers handlers) = 0;
};

// It uses authenticated TCP channels.
AgentTransport& get_socket_transport();

}  // namespace lomond
