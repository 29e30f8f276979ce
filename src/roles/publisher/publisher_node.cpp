// A publisher: gets the feed once for its machine, passes it on to other publishers, and sends it to live hosts.
#include "base/parallel.h"
#include "feed/distribution/cache_server.h"
#include "feed/distribution/host_feed_server.h"
#include "roles/node/feed_network.h"
#include "roles/node/memory_budget.h"

namespace lomond {

void run_publisher_node(NodeContext& context) {
  // The feed runs ahead, so it must not preempt steps. Other machines wait for the cache, so that keeps its weight.
  set_thread_class(ThreadClass::kNormal);
  const ClusterDirectory& directory = context.get_directory();
  const PublisherIndex own_index = context.get_node().role_index;
  const auto get_resolver = [&](PublisherIndex index) { return directory.get_resolver(Role::kPublisher, index); };
  const ClusterShape shape = directory.get_shape();
  const PublisherCounts counts{.total_count = directory.get_publisher_count(),
                               .idle_count = shape.idle_publishers,
                               .busy_indices = shape.busy_publishers};
  const bool is_idle = own_index < counts.total_count && own_index + counts.idle_count >= counts.total_count;
  const MemoryBudget budget = get_memory_budget(directory);
  EventLoop loop;
  CacheServer cache(loop, NodeContext::take_socket(Service::kInternal),
                    {{own_index, counts, is_idle ? budget.idle_publisher_cache : budget.publisher_cache},
                     directory.get_key(),
                     get_resolver});
  start_thread([&] { cache.follow_manifests([&] { return directory.open_journal(); }); });
  start_thread([&] { cache.serve_journal_reads(*directory.open_journal()); });
  start_thread([&] {
    set_thread_class(ThreadClass::kBulk);
    const ThreadPoolScope thread_pool;
    EventLoop feed_loop;
    const HostFeedServer server(feed_loop, NodeContext::take_socket(Service::kFeed),
                                FileDescriptor(kPublisherRequestDescriptor),
                                {get_run_tag(context.get_record().run_id), directory.get_key(), own_index,
                                 get_resolver(own_index), get_bulk_thread_count()});
    feed_loop.run_forever();
  });
  context.set_ready();
  loop.run_forever();
}

}  // namespace lomond
