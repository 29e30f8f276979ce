#include "io/network/channel.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

namespace lomond {
namespace {

class ChannelTest : public testing::Test {
 protected:
  // Returns the echo of `text`, or nullopt if the channel closes first.
  std::optional<std::string> request_echo(const SecretKey& client_key, const std::string& text) {
    std::optional<std::string> echo;
    bool is_closed = false;
    Channel client(
        loop, connect_tcp(endpoint), client_key, false,
        [&](ByteSpan frame) { echo = decode_value<std::string>(frame); },
        [&](const std::string&) { is_closed = true; });
    client.send_message(text);
    while (!echo && !is_closed) loop.run_once();
    return echo;
  }

  EventLoop loop;
  SecretKey key = generate_key();
  FileDescriptor socket = listen_tcp({});
  Endpoint endpoint = get_local_endpoint(socket.get());
  int frame_count = 0;
  ChannelServer server{loop, std::move(socket), key, [this](auto id, ByteSpan frame) {
                         ++frame_count;
                         const auto text = decode_value<std::string>(frame);
                         if (text == "malformed") throw Error("malformed frame");
                         server.find_channel(id)->send_message(text);
                       }};
};

TEST_F(ChannelTest, CarriesAFrameLargerThanTheSocketBuffers) {
  const std::string text = std::string(20 << 20, 'a') + "end";
  EXPECT_TRUE(request_echo(key, text) == text);
}

TEST_F(ChannelTest, PassesNoFrameWithoutTheKey) {
  EXPECT_EQ(request_echo(generate_key(), "hello"), std::nullopt);
  EXPECT_EQ(frame_count, 0);
}

TEST_F(ChannelTest, ClosesOnlyTheChannelOfAMalformedFrame) {
  EXPECT_EQ(request_echo(key, "malformed"), std::nullopt);
  EXPECT_EQ(request_echo(key, "hello"), "hello");
}

TEST_F(ChannelTest, ClientThatPrefersALocalSocketUsesOneOnlyIfItIsOffered) {
  const auto count_local_sockets = [] {
    const std::string table = read_all(open_file("/proc/net/unix", O_RDONLY).get());
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
      struct stat status{};
      return stat(entry.path().c_str(), &status) == 0 && S_ISSOCK(status.st_mode) &&
             table.find(fmt::format(" {} @lomond-channel-", status.st_ino)) != std::string::npos;
    });
  };
  for (const bool is_offered : {false, true}) {
    if (is_offered) server.offer_local_socket();
    int connect_count = 0;
    std::string echo;
    ChannelClient client(
        loop, [this] { return endpoint; }, key, [&] { ++connect_count; },
        [&](ByteSpan frame) { echo = decode_value<std::string>(frame); });
    client.prefer_local_socket();
    while (connect_count == 0) loop.run_once();
    client.send_message(std::string("hello"));
    while (echo.empty()) loop.run_once();
    EXPECT_EQ(connect_count, 1);
    EXPECT_EQ(count_local_sockets(), is_offered ? 2 : 0);  // The listener and the accepted socket.
  }
}

}  // namespace
}  // namespace lomond
