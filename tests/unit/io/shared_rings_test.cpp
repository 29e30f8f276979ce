#include "io/network/shared_rings.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/network/connection.h"

namespace lomond {
namespace {

using enum SharedRings::Side;

// Collects its input.
struct Peer {
  Peer(FileDescriptor socket, SharedRings::Side side)
      : connection(
            loop, std::move(socket),
            [this](ByteSpan bytes) {
              append_bytes(input, bytes);
              return bytes.size();
            },
            [this](const std::string& reason) { close_reason = reason; }) {
    connection.use_shared_rings(side);
  }

  EventLoop loop;
  Bytes input;
  std::optional<std::string> close_reason;
  Connection connection;
};

Bytes make_pattern(std::size_t size) {
  Bytes bytes(size);
  for (std::size_t index = 0; index < size; ++index) bytes[index] = static_cast<std::uint8_t>(index % 251);
  return bytes;
}

class SharedRingsTest : public testing::Test {
 protected:
  std::pair<FileDescriptor, FileDescriptor> sockets_ = create_socket_pair(SOCK_STREAM);
  Peer client_{std::move(sockets_.first), kClient};
  Peer server_{std::move(sockets_.second), kServer};
};

// Both threads sleep without a timeout, so one lost wake-up for input or for free space would block the test.
TEST_F(SharedRingsTest, WakesSleepingPeersInBothDirections) {
  const Bytes expected = make_pattern(8 * SharedRings::kRingSize + 5);
  constexpr std::size_t kSingleByteCount = 2000;
  const auto exchange_bytes = [&](Peer& peer) {
    for (std::size_t size = 0; size < expected.size();) {
      const ByteSpan part = ByteSpan(expected).subspan(size, size < kSingleByteCount ? 1 : expected.size() - size);
      peer.connection.send_bytes(part);
      size += part.size();
      while (peer.input.size() < size || peer.connection.get_backlog_size() > 0) peer.loop.run_once();
    }
  };
  std::jthread server_thread(exchange_bytes, std::ref(server_));
  exchange_bytes(client_);
  server_thread.join();
  EXPECT_EQ(client_.input, expected);
  EXPECT_EQ(server_.input, expected);
}

TEST_F(SharedRingsTest, DeliversAllInputBeforeThePeersEnd) {
  const Bytes expected = make_pattern(SharedRings::kRingSize);
  server_.connection.send_bytes(expected);
  server_.connection.close("finished");
  while (!client_.close_reason) client_.loop.run_once();
  EXPECT_EQ(client_.input, expected);
  EXPECT_EQ(client_.close_reason, "closed by peer");
}

TEST_F(SharedRingsTest, PausedInputNeitherArrivesNorKeepsTheLoopBusy) {
  client_.loop.run_once();
  client_.connection.pause_input(true);
  server_.connection.send_bytes(make_pattern(10));
  server_.connection.flush_output();
  client_.loop.run_once(0);
  const std::uint64_t event_count = client_.loop.get_event_count();
  client_.loop.run_once(kMillisecond);
  EXPECT_EQ(client_.loop.get_event_count(), event_count);
  EXPECT_TRUE(client_.input.empty());
  client_.connection.pause_input(false);
  while (client_.input.empty()) client_.loop.run_once();
  EXPECT_EQ(client_.input, make_pattern(10));
}

}  // namespace
}  // namespace lomond
