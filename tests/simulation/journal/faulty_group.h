// A simulated group, and the faults of the journal's fault model.
#pragma once

#include "tests/simulation/journal/simulated_cluster.h"

namespace lomond::journal {

inline constexpr Duration kMaxFaultDuration = 400 * kMillisecond;

class FaultyGroup {
 public:
  using Fault = void (FaultyGroup::*)();

  FaultyGroup(std::uint64_t seed, bool has_standbys, const Simulator* other = nullptr)
      : cluster_(seed, has_standbys, other) {}

  SimulatedCluster& get_cluster() { return cluster_; }

  // Returns a random subset of the faults that need no relay.
  std::vector<Fault> draw_faults() {
    std::vector<Fault> faults;
    for (const Fault fault :
         {&FaultyGroup::crash_replica, &FaultyGroup::crash_all_replicas, &FaultyGroup::interrupt_disk_change,
          &FaultyGroup::shut_down_replica, &FaultyGroup::damage_disk, &FaultyGroup::damage_disk,
          &FaultyGroup::pause_node, &FaultyGroup::block_direction, &FaultyGroup::block_direction,
          &FaultyGroup::isolate_node, &FaultyGroup::reset_connection, &FaultyGroup::change_disk_speed}) {
      if (random_.draw_boolean(0.6)) faults.push_back(fault);
    }
    return faults;
  }

  // Once the damaged replica has recovered, another disk may be damaged.
  void check_recovery() {
    if (damaged_replica_ != nullptr && damaged_replica_->is_serving()) damaged_replica_ = nullptr;
  }

  template <typename Container>
  typename Container::reference draw_element(Container& container) {
    return *std::next(container.begin(), static_cast<int>(random_.draw_below(container.size())));
  }

  Duration draw_fault_duration() { return static_cast<Duration>(random_.draw_below(kMaxFaultDuration)); }

  void stall_disk() {
    draw_element(cluster_.replicas).disk_stalled_until = simulator_.get_time() + draw_fault_duration();
  }

  void cut_pair() {
    const std::array indices = {random_.draw_below(kReplicaCount), random_.draw_below(kNodeCount)};
    const Duration duration = draw_fault_duration();
    block_messages(indices[0], indices[1], duration);
    block_messages(indices[1], indices[0], duration);
  }

  void restart_replica(ReplicaNode& replica) {
    if (!replica.is_running() && &replica != lost_replica_) replica.start();
  }
  void lose_replica() {
    if (lost_replica_ != nullptr) return;
    lost_replica_ = &draw_element(cluster_.replicas);
    lost_replica_->crash();
  }
  void crash_replica() { draw_element(cluster_.replicas).crash(); }
  void crash_all_replicas() {
    for (ReplicaNode& replica : cluster_.replicas) replica.crash();
  }
  void shut_down_replica() { draw_element(cluster_.replicas).shut_down(); }
  void interrupt_disk_change() {
    draw_element(cluster_.replicas).disk->changes_until_power_loss = random_.draw_below(6);
  }
  void change_disk_speed() {
    draw_element(cluster_.replicas).max_disk_delay = simulator_.draw_delay(100 * kMillisecond);
  }
  void pause_node() { draw_element(simulator_.nodes)->paused_until = simulator_.get_time() + draw_fault_duration(); }
  void reset_connection() { draw_element(simulator_.nodes)->reset_connection(); }

  void block_messages(std::size_t sender_index, std::size_t receiver_index, Duration duration) {
    bool& is_blocked = simulator_.is_blocked[sender_index][receiver_index];
    is_blocked = true;
    simulator_.schedule_event(duration, [&is_blocked] { is_blocked = false; });
  }

  void block_direction() {
    std::array indices = {random_.draw_below(kReplicaCount), random_.draw_below(kNodeCount)};
    if (random_.draw_boolean(0.5)) std::swap(indices[0], indices[1]);
    block_messages(indices[0], indices[1], draw_fault_duration());
  }

  // Each direction heals at its own time.
  void isolate_node() {
    const std::size_t index = random_.draw_below(kNodeCount);
    for (std::size_t other_index = 0; other_index < kNodeCount; ++other_index) {
      block_messages(index, other_index, draw_fault_duration());
      block_messages(other_index, index, draw_fault_duration());
    }
  }

  void save_disk_image() {
    const std::size_t index = random_.draw_below(kReplicaCount);
    disk_images_[index] = cluster_.replicas[index].disk->files;
  }

  // The fault model allows one replica at a time to have lost flushed data.
  void damage_disk() {
    const std::size_t index = random_.draw_below(kReplicaCount);
    ReplicaNode& replica = cluster_.replicas[index];
    if (damaged_replica_ != nullptr && damaged_replica_ != &replica) return;
    damaged_replica_ = &replica;
    replica.crash();
    // The salvage file exists only during a recovery, so it is preferred then.
    const bool damages_salvage_file = replica.disk->get_size(kSalvageFile) > 0 && random_.draw_boolean(0.75);
    Bytes& file =
        replica.disk->files[damages_salvage_file ? std::size_t{kSalvageFile} : random_.draw_below(kSalvageFile)];
    switch (random_.draw_below(4)) {
      case 0:
        replica.disk->files = {};
        break;
      case 1:
        replica.disk->files = disk_images_[index];
        break;
      case 2:
        file.resize(random_.draw_below(file.size()));
        break;
      default:
        if (!file.empty()) draw_element(file) ^= 1 << random_.draw_below(8);
    }
    if (random_.draw_boolean(0.2)) crash_all_replicas();
  }

 protected:
  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  Random& random_ = simulator_.random;

 private:
  std::array<SimulatedDisk::Files, kReplicaCount> disk_images_;
  ReplicaNode* damaged_replica_ = nullptr;
  ReplicaNode* lost_replica_ = nullptr;
};

}  // namespace lomond::journal
