#include "io/tcp_monitor.h"

#include <gtest/gtest.h>

#include <sstream>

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

}  // namespace
}  // namespace lomond
