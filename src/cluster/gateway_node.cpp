// A gateway.
#include "cluster/strategy_gateway.h"
#include "cluster/window_client.h"

namespace lomond {

void run_gateway_node(NodeContext& context) {
  EventLoop loop;
  TapeClock clock;
  WindowClient window_client(loop, context, [&](const FlowWindow& window) { clock = window.clock; });
  EngineRouter router(loop, context.get_directory());
  context.set_ready();
  while (context.get_spec().clock == ClockMode::kWall && !clock.is_started()) loop.run_once();
  StrategyGateway gateway(loop, NodeContext::take_socket(Service::kInternal), context.get_launch(), router, clock);
  loop.run_forever();
}

}  // namespace lomond
