// The production control peers of a run, with simulated clocks, links, nodes and disks.
#pragma once

#include "base/hash.h"
#include "cluster/controller/control_peer.h"
#include "cluster/controller/placement_query.h"

namespace lomond {

class ControlViolation : public Error {
 public:
  using Error::Error;
};

class SimulatedLaunch;

struct SimulatedStream {
  std::uint64_t record_count = 0;
  AssignmentNumber fence = 0;
  std::uint64_t reproducible_count = UINT64_MAX;  // A follower fails beyond it.
  double step_count = 0;                          // Per slice.
  double book_time = 0;                           // Likewise.
  double cpu_time = 0;                            // Likewise.
};

class SimulatedMachine final : PeerEnvironment {
 public:
  SimulatedMachine(SimulatedLaunch& launch, MachineIndex index) : launch_(launch), index_(index) {}

  // Both erase its memory and its nodes.
  void start_agent();
  void power_off();
  void run_step(Duration elapsed);

  std::optional<ControlPeer> peer;  // Absent while it is off.
  MachineIncarnation incarnation = 0;
  std::map<NodeIndex, NodeHealth> nodes;
  std::vector<std::pair<MachineIndex, PeerMessage>> inbox;
  Timestamp paused_until = 0;
  double clock_rate = 1;
  Duration link_delay = 0;
  MachineLoad load;
  double step_latency = 1e-3;
  double background_time = 0;  // The CPU time of its other nodes, per slice.
  std::optional<double> slowest_position;
  std::optional<double> slowest_replay_position;
  bool is_leaving = false;  // It then powers off once it may exit.
  bool has_tape = false;
  Timestamp tape_time = 0;
  StoredLaunch stored;
  bool can_store_placement = true;
  std::map<NodeIndex, std::uint64_t> record_counts;  // On its disk, by replica.

 private:
  void send_message(MachineIndex machine, const PeerMessage& message) override;
  void apply_configuration(const Configuration& configuration) override;
  void update_machines(const Configuration& configuration) override;
  MachineHealth get_health() override;
  void recover_replica(NodeIndex replica);
  void run_host(NodeHealth& host);
  void add_session_loads(MachineHealth& health) const;

  SimulatedLaunch& launch_;
  MachineIndex index_;
  std::size_t machine_count_ = 0;  // That its peer knows.
  std::map<std::pair<AssignmentNumber, SessionAssignment>, std::uint64_t>
      followers_;  // With the reproduced record count.
};

class SimulatedLaunch {
 public:
  static constexpr MachineIndex kHead = 3;  // The journal machines precede it, and the workers follow it.
  static constexpr MachineIndex kFirstWorker = 4;
  static constexpr Duration kStep = 25 * kMillisecond;

  // Each worker has four strategies. Spares come last, and have every role but `sequencer`.
  SimulatedLaunch(std::uint64_t seed, std::size_t worker_count, std::size_t spare_count = 0);

  // Does what the launcher does with output_directory. Returns false, and changes nothing, if it lacks a replica's
  // machine.
  bool start_launch(std::span<const std::string> abandoned_disks = {});
  // Adds a record to the ready replicas, except lagging_replica, if they are a quorum.
  void commit_record(std::optional<NodeIndex> lagging_replica = std::nullopt);

  // Starts a machine with the roles of a spare, and has the launcher request it.
  MachineIndex add_machine();
  // Gives `setup` the first machines of the cluster file.
  void resize_setup(std::size_t machine_count);

  // These throw ControlViolation.
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void run_for(Duration duration);
  void check_commit(const Configuration& configuration);

  void cut_link(MachineIndex first, MachineIndex second) { cut_links.insert(std::minmax(first, second)); }
  bool is_cut(MachineIndex first, MachineIndex second) const { return cut_links.contains(std::minmax(first, second)); }
  void transmit_message(MachineIndex sender, MachineIndex receiver, const PeerMessage& message);

  const Configuration& get_latest() const { return latest_; }
  std::vector<MachineIndex> list_excluded_machines() const;
  // Whether the node's latest assignment has a ready process.
  bool is_node_ready(NodeIndex index) const;
  bool are_all_nodes_ready() const;
  std::size_t count_controllers() const;
  // Of those beyond the latest commit.
  bool has_proposal_without_quorum(const std::function<bool(MachineIndex)>& is_member) const;
  MachineIndex find_session_machine(SessionAssignment session) const;
  std::optional<MembershipChange> get_membership_change(const Configuration& configuration) const;

  LaunchSetup setup;
  Random random;
  Timestamp now = 0;
  std::deque<SimulatedMachine> machines;
  std::set<std::pair<MachineIndex, MachineIndex>> cut_links;
  double loss_probability = 0;  // Also that of a duplicate.
  Duration max_delay = 0;
  std::map<SessionAssignment, SimulatedStream> streams;
  double remaining_share = 1;  // Of all sessions.
  double feed_time = 0;        // Per slice: no session is faster.
  std::uint64_t message_count = 0;
  std::size_t patch_size = 0;  // Of all configurations in heartbeats.
  std::uint64_t committed_record_count = 0;
  StoredLaunch output_directory;  // Its launcher dies after the first configuration.
  bool has_had_two_controllers = false;

 private:
  struct Packet {
    MachineIndex sender;
    MachineIndex receiver;
    PeerMessage message;
  };

  void check_successor(const Configuration& earlier, const Configuration& later) const;
  void check_invariants(const Configuration& configuration) const;

  std::multimap<Timestamp, Packet> packets_;  // By arrival time.
  std::map<AssignmentNumber, Configuration> commits_;
  Configuration latest_;
  std::vector<Configuration> open_proposals_;
  std::vector<MachineIndex> planned_machines_;
  std::vector<MachineSpec> cluster_file_;
};

}  // namespace lomond
