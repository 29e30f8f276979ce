// Finds the TCP connections of this machine, in any process, whose packets do not arrive. A peer's kernel acknowledges
// them however busy its processes are, so this tells a cut link or a wrong MTU from a slow peer.
#pragma once

#include <future>
#include <istream>
#include <vector>

#include "io/network/socket.h"

namespace lomond {

struct StalledConnection {
  Endpoint local;
  Endpoint remote;

  bool operator==(const StalledConnection&) const = default;
};

// `table` is the content of /proc/net/tcp.
std::vector<StalledConnection> parse_stalled_connections(std::istream&& table);

class TcpMonitor {
 public:
  explicit TcpMonitor(Path table_path = "/proc/net/tcp") : table_path_(std::move(table_path)) {}

  // The kernel can take long to produce the table, so another thread reads it. Meanwhile this returns the last result.
  std::vector<StalledConnection> list_stalled_connections();

 private:
  Path table_path_;
  std::string timeout_count_;
  std::vector<StalledConnection> connections_;
  std::future<std::vector<StalledConnection>> pending_read_;
};

}  // namespace lomond
