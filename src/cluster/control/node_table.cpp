#include "cluster/control/node_table.h"

#include "journal/replicated_store.h"

namespace lomond {

ClusterDirectory::ClusterDirectory(const ClusterShape& shape, const SecretKey& key, NodeIndex node_index)
    : shape_(shape), key_(key), node_table_(kNodeTableDescriptor, false) {
  attach_injected_faults(node_table_.get_data<NodeTable>()->faults.at(node_index));
  set_writer_assignment(node_table_.get_data<NodeTable>()->assignments.at(node_index));
}

EndpointResolver ClusterDirectory::get_resolver(Role role, std::uint32_t role_index, Service service) const {
  const auto& endpoints = node_table_.get_data<NodeTable>()->endpoints.at(get_node_index(shape_, role, role_index));
  return [&endpoint = endpoints[static_cast<std::size_t>(service)]] { return endpoint.load(); };
}

std::array<EndpointResolver, 3> ClusterDirectory::get_replica_resolvers(std::uint32_t group) const {
  return {get_resolver(Role::kJournal, 3 * group), get_resolver(Role::kJournal, 3 * group + 1),
          get_resolver(Role::kJournal, 3 * group + 2)};
}

JournalAddress ClusterDirectory::get_journal_address() const {
  JournalAddress address{.key = key_, .assignments = shape_.journal_assignments};
  for (std::uint32_t group = 0; group < shape_.journal_groups; ++group)
    address.replicas.push_back(get_replica_resolvers(group));
  return address;
}

std::unique_ptr<JournalStore> ClusterDirectory::open_journal() const { return connect_journal(get_journal_address()); }

}  // namespace lomond
