#include "io/network/tcp_monitor.h"

#include <netinet/tcp.h>

#include <cstdio>
#include <fstream>
#include <sstream>

namespace lomond {
namespace {

// Successive retransmission timeouts, which take at least 1.4 s. Random loss rarely causes as many.
constexpr unsigned kStalledTimeoutCount = 3;
// The first timeout of a SYN is 1 s instead of 200 ms.
constexpr unsigned kStalledSynTimeoutCount = 2;
// Enough on an idle machine, and short against the timeouts of the caller's peers.
constexpr std::chrono::milliseconds kTableReadTimeout{20};

std::string read_timeout_count() {
  std::ifstream statistics("/proc/net/netstat");
  std::string name;
  std::string value;
  std::getline(std::getline(statistics, name), value);
  std::istringstream names(name);
  std::istringstream values(value);
  while (names >> name && values >> value && name != "TCPTimeouts") {
  }
  return value;
}

}  // namespace

std::vector<StalledConnection> parse_stalled_connections(std::istream&& table) {
  std::vector<StalledConnection> connections;
  for (std::string line; std::getline(table, line);) {
    Endpoint local;
    Endpoint remote;
    unsigned state = 0;
    unsigned timeout_count = 0;
    std::sscanf(line.c_str(), "%*u: %x:%hx %x:%hx %x %*s %*s %x", &local.address, &local.port, &remote.address,
                &remote.port, &state, &timeout_count);
    if (state == TCP_SYN_SENT ? timeout_count >= kStalledSynTimeoutCount
                              : state == TCP_ESTABLISHED && timeout_count >= kStalledTimeoutCount)
      connections.push_back({{ntohl(local.address), local.port}, {ntohl(remote.address), remote.port}});
  }
  return connections;
}

// Reading the table takes milliseconds, so it is skipped while no timeout occurs.
std::vector<StalledConnection> TcpMonitor::list_stalled_connections() {
  if (!pending_read_.valid()) {
    const std::string previous_count = std::exchange(timeout_count_, read_timeout_count());
    if (previous_count == timeout_count_ && connections_.empty()) return {};
    pending_read_ =
        std::async(std::launch::async, [path = table_path_] { return parse_stalled_connections(std::ifstream(path)); });
  }
  if (pending_read_.wait_for(kTableReadTimeout) == std::future_status::ready) connections_ = pending_read_.get();
  return connections_;
}

}  // namespace lomond
