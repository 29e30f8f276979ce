#include "io/network/wait_monitor.h"

#include <gtest/gtest.h>

#include "io/network/channel.h"

namespace lomond {
namespace {

TEST(WaitMonitorTest, ReportsOnlyAWaitWithoutProgress) {
  WaitMonitor monitor([] { return Endpoint{1, 2}; });
  monitor.begin_wait();
  EXPECT_TRUE(sample_waits(0).empty());
  monitor.end_wait();
  monitor.begin_wait();
  EXPECT_TRUE(sample_waits(kSecond).empty());

  monitor.begin_wait();
  const std::vector<Wait> waits = sample_waits(3 * kSecond);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_EQ(waits[0].peer, (Endpoint{1, 2}));
  EXPECT_EQ(waits[0].duration, 2 * kSecond);

  monitor.end_wait();
  EXPECT_TRUE(sample_waits(4 * kSecond).empty());
  EXPECT_TRUE(sample_waits(9 * kSecond).empty());
}

TEST(WaitMonitorTest, RefusedClientBlamesItsPeerOnlyWhileItRetries) {
  const FileDescriptor unlistening_socket(socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address = to_socket_address({});
  ASSERT_EQ(bind(unlistening_socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  const Endpoint peer = get_local_endpoint(unlistening_socket.get());
  EventLoop loop;
  const ChannelClient client(loop, [peer] { return peer; }, {}, {}, {});
  const auto is_peer_blamed = [&] {
    return std::ranges::count(sample_waits(get_monotonic_time()), peer, &Wait::peer) > 0;
  };
  while (!is_peer_blamed()) loop.run_once();
  sleep_for(5 * kRelocationCheckInterval);
  EXPECT_FALSE(is_peer_blamed());
}

}  // namespace
}  // namespace lomond
