#include "cluster/agent/transport/agent_transport.h"

namespace lomond {
namespace {

// Its encoding is the bytes without a count.
struct EncodedFrame {
  ByteSpan bytes;

  void append_encoding(Bytes& output) const { append_bytes(output, bytes); }
};

class SocketConnection final : public AgentConnection {
 public:
  SocketConnection(EventLoop& loop, Endpoint endpoint, const SecretKey& secret, Handlers handlers)
      : client_(
            loop, [endpoint] { return endpoint; }, secret, std::move(handlers.on_connect), std::move(handlers.on_frame),
            std::move(handlers.on_disconnect)) {}

  bool is_connected() const override { return client_.get_channel() != nullptr; }
  void send_frame(ByteSpan frame) override { client_.send_message(EncodedFrame{frame}); }
  void reconnect() override {
    if (Channel* channel = client_.get_channel()) channel->close("the machine does not answer");
  }

 private:
  ChannelClient client_;
};

class SocketListener final : public AgentListener {
 public:
  SocketListener(EventLoop& loop, Endpoint endpoint, const SecretKey& secret, Handlers handlers)
      : server_(loop, listen_tcp(endpoint), secret, std::move(handlers.on_frame), std::move(handlers.on_close)) {}

  void send_frame(ChannelId channel_id, ByteSpan frame) override {
    if (Channel* channel = server_.find_channel(channel_id)) channel->send_message(EncodedFrame{frame});
  }
  void close_channel(ChannelId channel_id) override {
    if (Channel* channel = server_.find_channel(channel_id)) channel->close("the client is silent");
  }

 private:
  ChannelServer server_;
};

class SocketTransport final : public AgentTransport {
  std::unique_ptr<AgentConnection> connect_to_agent(EventLoop& loop, Endpoint endpoint, const SecretKey& secret,
                                                    AgentConnection::Handlers handlers) override {
    return std::make_unique<SocketConnection>(loop, endpoint, secret, std::move(handlers));
  }

  std::unique_ptr<AgentListener> accept_connections(EventLoop& loop, Endpoint endpoint, const SecretKey& secret,
                                                    AgentListener::Handlers handlers) override {
    return std::make_unique<SocketListener>(loop, endpoint, secret, std::move(handlers));
  }
};

}  // namespace

AgentTransport& get_socket_transport() {
  static SocketTransport transport;
  return transport;
}

}  // namespace lomond
