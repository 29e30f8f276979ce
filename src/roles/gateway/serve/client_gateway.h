// Order entry for the outside clients of `lomond serve`. It holds the window, since such a run has no hosts.
#pragma once

#include <list>

#include "roles/gateway/serve/client_connection.h"
#include "roles/node/coordinator_client.h"

namespace lomond {

// It must live as long as the process.
class ClientGateway {
 public:
  // Blocks while it recovers its sessions.
  ClientGateway(EventLoop& loop, NodeContext& context, EngineRouter& router, const TapeClock& clock,
                CoordinatorClient& window);

 private:
  void accept_connection(FileDescriptor socket);
  ClientAccount* find_account(const soupbintcp::LoginRequest& login);
  void close_connections(const ClientAccount& account);
  void poll_sessions();
  SliceDemand compute_demand(Timestamp time) const;
  void report_status(Timestamp time, bool has_ended);

  NodeContext& context_;
  CoordinatorClient& window_;
  std::unique_ptr<JournalStore> store_;
  ClientJournal journal_;
  InputMonitor input_monitor_;
  ClientServices services_;
  LoginThrottle login_throttle_;
  std::map<std::size_t, ClientAccount> accounts_;           // By index in the spec's sessions.
  std::list<std::optional<ClientConnection>> connections_;  // Oldest first.
  std::optional<Listener> listener_;                        // Present once the clock has started.
  Timer poll_timer_;
  Duration time_since_end_ = 0;
};

}  // namespace lomond
