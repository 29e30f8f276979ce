// A gateway: order entry for outside clients or for the live path's strategies.
#include "roles/gateway/serve/client_gateway.h"
#include "roles/gateway/strategy_gateway.h"
#include "roles/node/window_client.h"

namespace lomond {
namespace {

void follow_manifests(const ClusterDirectory& directory, EventLoop& loop, EngineRouter& router) {
  set_thread_class(ThreadClass::kNormal);
  const auto store = directory.open_journal();
  const auto source = directory.open_feed(*store, ReadMode::kFollowInBatches);
  while (const SliceManifest* manifest = source->read_manifest()) {
    loop.post_callback([&router, copy = *manifest] { router.add_manifest(copy); });
  }
}

}  // namespace

void run_gateway_node(NodeContext& context) {
  EventLoop loop;
  TapeClock clock;
  WindowClient window_client(loop, context, [&](const FlowWindow& window) { clock = window.clock; });
  EngineRouter router(loop, context.get_directory(), context.get_node().role_index);
  start_thread([&] { follow_manifests(context.get_directory(), loop, router); });
  join_service_stage(Stage::kGateway);
  if (context.get_record().kind == RunKind::kServe) {
    ClientGateway gateway(loop, context, router, clock, window_client);
    loop.run_forever();
  }
  context.set_ready();
  while (context.get_clock_policy().is_start_pending(clock)) loop.run_once();
  StrategyGateway gateway(loop, NodeContext::take_socket(Service::kInternal), context.get_launch(), router,
                          context.get_clock_policy(), clock);
  loop.run_forever();
}

}  // namespace lomond
