// Round trips of 64 bytes over Unix socket pairs on one thread, with EventLoop or Boost.Asio.
// Usage: io_event_loop loop|asio PAIR_COUNT ROUND_TRIP_COUNT
#include <sys/epoll.h>
#include <sys/socket.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <deque>

#include "io/event_loop.h"

namespace {

namespace asio = boost::asio;
using Message = std::array<char, 64>;
long remaining_count = 0;

void send_reply(int descriptor, const Message& message) {
  if (--remaining_count == 0) std::_Exit(0);
  send(descriptor, message.data(), message.size(), 0);
}

struct AsioPeer {
  asio::local::stream_protocol::socket socket;
  Message message{};

  void receive_message() {
    socket.async_read_some(asio::buffer(message), [this](boost::system::error_code, std::size_t) {
      send_reply(socket.native_handle(), message);
      receive_message();
    });
  }
};

}  // namespace

int main(int, char** arguments) {
  const bool uses_asio = std::string(arguments[1]) == "asio";
  remaining_count = 2 * std::stol(arguments[3]);
  lomond::EventLoop loop;
  asio::io_context context(1);
  std::deque<AsioPeer> peers;
  Message message{};
  for (int index = 0; index < std::stoi(arguments[2]); ++index) {
    std::array<int, 2> pair{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data());
    for (const int descriptor : pair) {
      if (uses_asio) {
        peers.push_back({{context, asio::local::stream_protocol(), descriptor}});
        peers.back().receive_message();
      } else {
        loop.watch_descriptor(descriptor, EPOLLIN, [&message, descriptor](std::uint32_t) {
          if (recv(descriptor, message.data(), message.size(), 0) > 0) send_reply(descriptor, message);
        });
      }
    }
    send(pair[0], message.data(), message.size(), 0);
  }
  if (!uses_asio) loop.run_forever();
  context.run();
}
