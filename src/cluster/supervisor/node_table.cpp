#include "cluster/supervisor/node_table.h"

#include "feed/distribution/cached_chunk_source.h"
#include "io/network/server_key.h"
#include "journal/client/replicated_store.h"

namespace lomond {

void NodeTable::set_publishers(const std::vector<NodeSpec>& topology) {
  first_publisher = std::ranges::find(topology, Role::kPublisher, &NodeSpec::role) - topology.begin();
  publisher_count = std::ranges::count(topology, Role::kPublisher, &NodeSpec::role);
}

// Sessions move only to nodes with higher indices, and list_window_holders reads in the opposite order.
void NodeTable::set_window_holders(const std::vector<bool>& is_holder) {
  for (NodeIndex index = node_count; index < is_holder.size(); ++index) is_window_holder.at(index) = is_holder[index];
  node_count = is_holder.size();
  for (NodeIndex index = is_holder.size(); index-- > 0;) is_window_holder[index] = is_holder[index];
}

std::vector<bool> ClusterDirectory::list_window_holders() const {
  const NodeTable& table = *node_table_.get_data<NodeTable>();
  std::vector<bool> is_holder;
  while (is_holder.size() < table.node_count) is_holder.push_back(table.is_window_holder[is_holder.size()]);
  return is_holder;
}

ClusterDirectory::ClusterDirectory(const ClusterShape& shape, const SecretKey& key, NodeIndex node_index)
    : shape_(shape), key_(key), node_index_(node_index), node_table_(kNodeTableDescriptor, false) {
  attach_injected_faults(node_table_.get_data<NodeTable>()->faults.at(node_index));
  set_writer_assignment(node_table_.get_data<NodeTable>()->assignments.at(node_index));
}

EndpointResolver ClusterDirectory::get_resolver(Role role, std::uint32_t role_index, Service service) const {
  const NodeTable& table = *node_table_.get_data<NodeTable>();
  const auto& endpoints = table.endpoints.at(role == Role::kPublisher ? table.first_publisher + role_index
                                                                      : get_node_index(shape_, role, role_index));
  return [&endpoint = endpoints[static_cast<std::size_t>(service)]] { return endpoint.load(); };
}

std::array<EndpointResolver, 3> ClusterDirectory::get_replica_resolvers(std::uint32_t group) const {
  return {get_resolver(Role::kJournal, 3 * group), get_resolver(Role::kJournal, 3 * group + 1),
          get_resolver(Role::kJournal, 3 * group + 2)};
}

JournalAddress ClusterDirectory::get_journal_address() const {
  JournalAddress address{
      .key = key_, .assignments = shape_.journal_assignments, .home_group_count = shape_.home_groups};
  for (std::uint32_t group = 0; group < shape_.journal_groups; ++group)
    address.replicas.push_back(get_replica_resolvers(group));
  // Replicas are the first nodes.
  address.is_local = [&is_colocated = node_table_.get_data<NodeTable>()->is_colocated](std::size_t replica_number) {
    return is_colocated[replica_number].load();
  };
  return address;
}

// The search starts at an index that spreads nodes over a machine's publishers.
std::optional<std::uint32_t> ClusterDirectory::find_local_publisher() const {
  const Endpoint own_endpoint = node_table_.get_data<NodeTable>()->endpoints[node_index_][0];
  for (std::uint32_t offset = 0; offset < get_publisher_count(); ++offset) {
    const std::uint32_t index = (node_index_ + offset) % get_publisher_count();
    if (get_resolver(Role::kPublisher, index)().address == own_endpoint.address) return index;
  }
  const NodeTable& table = *node_table_.get_data<NodeTable>();
  if (const NodeIndex index = table.added_publisher; index != 0) return index - table.first_publisher;
  return std::nullopt;
}

std::unique_ptr<ChunkSource> ClusterDirectory::open_feed(JournalStore& store, ReadMode mode, SliceIndex first_slice,
                                                         std::size_t thread_count) const {
  const std::optional<std::uint32_t> publisher = find_local_publisher();
  if (!publisher) return std::make_unique<JournalChunkSource>(store, mode, first_slice, thread_count);
  return std::make_unique<CachedChunkSource>(store, get_resolver(Role::kPublisher, *publisher),
                                             derive_server_key(key_, ServerKind::kPublisherCache, *publisher),
                                             first_slice, thread_count);
}

std::unique_ptr<JournalStore> ClusterDirectory::open_journal() const { return connect_journal(get_journal_address()); }

}  // namespace lomond
