// Finds the TCP connections of this machine, in any process, whose packets do not arrive. A peer's kernel acknowledges
// them however busy its processes are, so this tells a cut link or a wrong MTU from a slow peer.
#pragma once

#include <istream>
#include <vector>

#include "io/socket.h"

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
  std::vector<StalledConnection> list_stalled_connections();

 private:
  std::string timeout_count_;
  bool has_stalled_connections_ = false;
};

}  // namespace lomond
