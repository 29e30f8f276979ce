// Gives a launcher or a controller connections to any number of agents over few sockets: one to a relay in each block
// of consecutive machines. No machine depends on its relay. A connection that is late through it becomes a direct one,
// and later returns to a relay.
#pragma once

#include "cluster/agent/transport/control_relay.h"
#include "cluster/controller/state/control_timeouts.h"
#include "cluster/placement/cluster_file.h"

namespace lomond {

// It must outlive its connections.
class RelayRouter {
 public:
  struct Options {
    ControlSettings settings;
    Duration timeout = 0;       // Through a relay: for a connection, and for any frame after one was sent.
    Bytes opening_frame;        // Makes an agent a ControlRelay.
    std::vector<double> loads;  // By machine; further ones have none. The least loaded of a block is its relay.
  };

  RelayRouter(EventLoop& loop, AgentTransport& transport, const SecretKey& secret, Options options);
  ~RelayRouter();

  // No relay is used while all machines are in the first block.
  std::unique_ptr<AgentConnection> connect_to_machine(MachineIndex machine, Endpoint endpoint,
                                                      AgentConnection::Handlers handlers);

  // Multiplies Options::timeout; see ControlTimeouts.
  void set_overload_factor(int factor) { overload_factor_ = factor; }

 private:
  class Route;
  class Circuit;
  class RelayClient;

  void choose_routes(bool is_periodic);
  void check_routes();
  Duration compute_median_round_trip() const;

  EventLoop& loop_;
  AgentTransport& transport_;
  const SecretKey secret_;
  const Options options_;
  int overload_factor_ = 1;
  std::multimap<MachineIndex, Route*> routes_;
  std::map<std::size_t, std::weak_ptr<RelayClient>> relays_;  // By block. Its circuits own each.
  Timer new_route_timer_;
  Timer return_timer_;
  Timer check_timer_;
};

}  // namespace lomond
