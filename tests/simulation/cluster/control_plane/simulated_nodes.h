// Stand-ins for a run's node processes and disks. They find each other only through their agents' node tables, and keep
// the rules of the journal on which the control plane relies: quorums, fences and recovery from both peers.
#pragma once

#include "cluster/agent/platform.h"
#include "tests/simulation/cluster/control_plane/simulated_network.h"

namespace lomond {

struct SimulatedReplicaDisk {
  std::uint64_t commit_count = 0;
  bool accepts_lost_commits = false;
};

struct SimulatedDisk {
  bool is_full = false;  // It stores no launch number and no placement.
  LaunchNumber joined_launch = 0;
  StoredLaunch launch;
  std::vector<MachineSpec> machines;  // To which `launch` refers.
  std::map<NodeIndex, SimulatedReplicaDisk> replicas;
};

class SimulatedRunner;

// What is true of the run, whatever its machines know.
class SimulatedRun {
 public:
  static constexpr Duration kStepInterval = 200 * kMillisecond;

  struct Stream {
    std::uint32_t group_index = 0;
    AssignmentNumber fence = 0;
    std::vector<std::uint64_t> commits;  // The group's commit_count after each record.
    std::size_t lost_commit_count = 0;
  };

  struct Group {
    std::uint64_t commit_count = 0;
    LaunchNumber last_launch = 0;                       // Of the last commit.
    std::array<AssignmentNumber, kGroupSize> fences{};  // The latest assignments that have recovered.
  };

  explicit SimulatedRun(SimulatedNetwork& network) : network(network) {}

  std::unique_ptr<RunStorage> open_storage();
  std::unique_ptr<NodeRunner> start_runner(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint,
                                           Machine::EventHandler on_event);
  bool is_sealed(const Stream& stream) const { return stream.commits.size() == record_count; }
  bool is_strategy_sealed(std::uint32_t strategy_index) const;
  // Returns the commits of each of its sessions, followed by the number of its lost ones.
  std::vector<std::vector<std::uint64_t>> list_commits(std::uint32_t strategy_index) const;
  std::size_t count_hosts(std::uint32_t address) const;
  // Of the process with the latest assignment.
  SimulatedHost* find_session_host(SessionAssignment session) const;

  SimulatedNetwork& network;
  std::size_t record_count = 50;               // Of each stream. A writer adds one per step.
  std::optional<std::uint32_t> held_strategy;  // Its sessions do not write their last record.
  Stream tape;
  std::map<SessionAssignment, Stream> sessions;
  std::map<std::uint32_t, Group> groups;
  std::map<std::uint32_t, SimulatedDisk> disks;       // By address.
  std::map<std::uint32_t, SimulatedRunner*> runners;  // Likewise.
  std::set<std::pair<NodeIndex, AssignmentNumber>> bound_nodes;
  // By launch: whether it began without some machine's replicas. It may then recompute what an earlier one has
  // committed.
  std::map<LaunchNumber, bool> lacks_disks;
  std::size_t process_count = 0;
  std::size_t annotation_count = 0;
  bool has_lost_commits = false;
  std::uint64_t trace_hash = 0;                  // Of the times and machines of all process starts.
  std::optional<SimulationViolation> violation;  // The first. An agent would catch the exception.
};

}  // namespace lomond
