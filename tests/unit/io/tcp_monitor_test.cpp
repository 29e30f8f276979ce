#include "io/network/tcp_monitor.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "io/temporary_directory.h"

namespace lomond {
namespace {

TEST(TcpMonitorTest, ListsOnlyOpenConnectionsWithRepeatedTimeouts) {
  std::istringstream table(
      "  sl  local_address rem_address   st tx_queue rx_queue tr tm->when retrnsmt   uid  timeout inode\n"
      "   0: 010200C0:0001 020200C0:1CEA 01 00000010:00000000 01:00000014 00000002     0        0 7\n"
      "   1: 010200C0:0002 020200C0:1CEA 01 00000010:00000000 01:00000014 00000003     0        0 8\n"
      "   2: 010200C0:0003 030200C0:1CEB 02 00000001:00000000 01:00000014 00000002     0        0 9\n"
      "   3: 010200C0:0004 020200C0:1CEA 04 00000001:00000000 01:00000014 0000000A     0        0 0\n");
  const std::vector<StalledConnection> expected{{{0xC0000201, 2}, {0xC0000202, 7402}},
                                                {{0xC0000201, 3}, {0xC0000203, 7403}}};
  EXPECT_EQ(parse_stalled_connections(std::move(table)), expected);
}

TEST(TcpMonitorTest, ReturnsWhileTheReadOfTheTableBlocks) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "tcp";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  TcpMonitor monitor(path);
  EXPECT_TRUE(monitor.list_stalled_connections().empty());
  std::ofstream(path) << "0: 010200C0:0002 020200C0:1CEA 01 00000010:00000000 01:00000014 00000003\n";
  while (monitor.list_stalled_connections().empty()) {
  }
}

}  // namespace
}  // namespace lomond
