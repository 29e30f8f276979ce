// Memory that a supervisor writes and all processes of its machine read: addresses, assignments and injected faults.
#pragma once

#include "cluster/supervisor/control_messages.h"
#include "feed/storage/chunk_source.h"
#include "io/injected_faults.h"
#include "io/process.h"
#include "io/scheduler/bulk_pacer.h"
#include "io/scheduler/task_table.h"
#include "journal/journal_address.h"
#include "journal/writer_epoch.h"
#include "spec/strategy_count.h"

namespace lomond {

struct NodeTable {
  std::array<std::array<std::atomic<Endpoint>, kServiceCount>, kMaxNodeCount> endpoints;
  NodeIndex first_publisher;
  std::uint32_t publisher_count;           // Of the topology. Only those forward the feed.
  std::atomic<NodeIndex> added_publisher;  // One on this machine, or 0.
  std::atomic<NodeIndex> node_count;
  std::array<std::atomic<bool>, kMaxNodeCount> is_window_holder;
  std::array<InjectedFaults, kMaxNodeCount> faults;
  std::array<WriterAssignment, kMaxNodeCount> assignments;  // Of this machine's nodes. Constant while the node runs.
  std::array<std::atomic<bool>, kMaxStrategyCount> is_suspended;
  std::atomic<bool> has_rebuilt_group;
  std::atomic<AssignmentNumber> rebuild_version;  // `endpoints` has no replica that this or an earlier one abandoned.
  std::atomic<bool> needs_last_window;            // The coordinator's subscribers have outlived a rebuild of its group.
  std::array<std::atomic<bool>, kMaxNodeCount> is_colocated;  // With this machine; see LaunchSetup::are_colocated.
  std::atomic<double> memory_share;  // Of the machine's memory: what the caches of the feed divide.
  // Nodes write only these.
  TaskTable tasks;
  PacingTable pacing;
  std::array<std::atomic<bool>, kMaxNodeCount> owns_relay;

  void set_publishers(const std::vector<NodeSpec>& topology);
  void set_window_holders(const std::vector<bool>& is_holder);
};

// Nodes and workers inherit the node table as this descriptor.
inline constexpr int kNodeTableDescriptor = kFirstInheritedDescriptor;

// How a node or a worker reaches the other nodes. Any thread may use it.
class ClusterDirectory {
 public:
  // Also gives this process the assignment and the injected faults of node_index.
  ClusterDirectory(const ClusterShape& shape, const SecretKey& key, NodeIndex node_index);

  EndpointResolver get_resolver(Role role, std::uint32_t role_index, Service service = Service::kInternal) const;
  std::array<EndpointResolver, 3> get_replica_resolvers(std::uint32_t group) const;
  JournalAddress get_journal_address() const;
  std::uint32_t get_publisher_count() const { return node_table_.get_data<NodeTable>()->publisher_count; }
  // Returns the role index of a publisher on this machine.
  std::optional<std::uint32_t> find_local_publisher() const;
  // Follows the journalled feed through this machine's publisher, or in `store` if it has none.
  std::unique_ptr<ChunkSource> open_feed(JournalStore& store, ReadMode mode, SliceIndex first_slice = 0,
                                         std::size_t thread_count = 1) const;
  std::unique_ptr<JournalStore> open_journal() const;
  // By node. During a change, the result has the former holder of each session or its new one.
  std::vector<bool> list_window_holders() const;
  const TaskTable& get_tasks() const { return node_table_.get_data<NodeTable>()->tasks; }
  bool is_strategy_suspended(std::uint32_t strategy_index) const {
    return node_table_.get_data<NodeTable>()->is_suspended.at(strategy_index);
  }
  bool is_node_colocated(NodeIndex index) const { return node_table_.get_data<NodeTable>()->is_colocated.at(index); }
  bool has_rebuilt_group() const { return node_table_.get_data<NodeTable>()->has_rebuilt_group; }
  AssignmentNumber get_rebuild_version() const { return node_table_.get_data<NodeTable>()->rebuild_version; }
  bool needs_last_window() const { return node_table_.get_data<NodeTable>()->needs_last_window; }
  double get_memory_share() const { return node_table_.get_data<NodeTable>()->memory_share; }
  const SecretKey& get_key() const { return key_; }
  const ClusterShape& get_shape() const { return shape_; }

 private:
  ClusterShape shape_;
  SecretKey key_;
  NodeIndex node_index_;
  SharedMapping node_table_;
};

}  // namespace lomond
