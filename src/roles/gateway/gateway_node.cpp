// A gateway: order entry for outside clients or for the live path's strategies.
#include <ranges>

#include "base/parallel.h"
#include "roles/gateway/serve/client_gateway.h"
#include "roles/gateway/strategy_gateway.h"
#include "roles/node/coordinator_client.h"

#include "base/experiment.h"
namespace lomond {
namespace {

// A gateway has about an eighth of a machine's work per step.
constexpr std::size_t kCoresPerGatewayThread = 8;

std::size_t choose_gateway_thread_count(const NodeContext& context) {
  if (context.get_record().kind == RunKind::kServe) return 1;
  if (get_experiment("GT", 0) > 0) return get_experiment("GT", 0);
  const auto get_address = [&](std::uint32_t index) {
    return context.get_directory().get_resolver(Role::kGateway, index)().address;
  };
  const std::size_t gateway_count = context.get_spec().cluster.gateways;
  const std::size_t local_count = std::ranges::count(std::views::iota(std::size_t{0}, gateway_count),
                                                     get_address(context.get_node().role_index), get_address);
  const std::size_t core_count = std::min(get_core_count() / std::max<std::size_t>(local_count, 1),
                                          context.get_spec().strategies.size() / gateway_count);
  return std::max<std::size_t>((core_count + kCoresPerGatewayThread - 1) / kCoresPerGatewayThread, 1);
}

// The threads share the engine copy, and each has its own sessions.
struct GatewayThread {
  GatewayThread(const NodeContext& context, EngineCopy& copy)
      : router(loop, context.get_directory(), context.get_node().role_index, copy),
        strategy_gateway(loop, context, router, clock) {}

  EventLoop loop;
  TapeClock clock;
  EngineRouter router;
  StrategyGateway strategy_gateway;
};

void follow_manifests(const ClusterDirectory& directory, EngineCopy& copy, std::deque<GatewayThread>& threads) {
  set_thread_class(ThreadClass::kNormal);
  const auto store = directory.open_journal();
  const auto source = directory.open_feed(*store, ReadMode::kFollowInBatches);
  while (const SliceManifest* manifest = source->read_manifest()) {
    copy.add_manifest(*manifest);
    const auto shared_manifest = std::make_shared<const SliceManifest>(*manifest);
    for (GatewayThread& thread : threads)
      thread.loop.post_callback([&thread, shared_manifest] { thread.router.add_manifest(*shared_manifest); });
  }
}

}  // namespace

void run_gateway_node(NodeContext& context) {
  EngineCopy copy(context.get_directory());
  std::deque<GatewayThread> threads;
  for (std::size_t count = choose_gateway_thread_count(context); count > 0; --count)
    threads.emplace_back(context, copy);
  const auto other_threads = threads | std::views::drop(1);
  auto& [loop, clock, router, strategy_gateway] = threads.front();
  std::optional<CoordinatorClient> coordinator_client;
  if (context.get_clock_policy().is_start_pending(clock)) {
    coordinator_client.emplace(loop, context, [&](const EngineWindow& window) {
      threads.front().clock = window.clock;
      for (GatewayThread& thread : other_threads)
        thread.loop.post_callback([&thread, window] { thread.clock = window.clock; });
    });
  }
  start_thread([&] { follow_manifests(context.get_directory(), copy, threads); });
  for (GatewayThread& thread : other_threads) {
    start_thread([&thread] {
      join_service_stage(Stage::kVenue);
      thread.loop.run_forever();
    });
  }
  join_service_stage(Stage::kVenue);
  if (context.get_record().kind == RunKind::kServe) {
    ClientGateway gateway(loop, context, router, clock, coordinator_client.value());
    loop.run_forever();
  }
  context.set_ready();
  while (context.get_clock_policy().is_start_pending(clock)) loop.run_once();
  const Listener listener(loop, NodeContext::take_socket(Service::kInternal), [&](FileDescriptor socket) {
    const auto get_load = [](const GatewayThread& thread) { return thread.strategy_gateway.get_connection_count(); };
    std::ranges::min_element(threads, {}, get_load)->strategy_gateway.add_connection(std::move(socket));
  });
  loop.run_forever();
}

}  // namespace lomond
