// Relays that move their streams between three groups, while other relays take the streams over.
#pragma once

#include <list>

#include "tests/simulation/journal/checked_relay.h"
#include "tests/simulation/journal/checked_secondary.h"
#include "tests/simulation/journal/faulty_group.h"

namespace lomond::journal {

inline constexpr std::size_t kGroupCount = 3;

// Client i of each group belongs to the process of relay i.
struct GroupsScenario {
  explicit GroupsScenario(std::uint64_t seed) {
    for (std::size_t index = 0; index < kGroupCount; ++index)
      groups.emplace_back(seed * kGroupCount + index, true, index == 0 ? nullptr : &get_simulator());
    for (std::size_t index = 0; index < get_cluster(0).clients.size(); ++index) {
      std::vector<ClientNode*> clients;
      for (FaultyGroup& group : groups) clients.push_back(&group.get_cluster().clients[index]);
      relays.emplace_back(get_simulator(), routers.emplace_back(clients));
    }
    get_simulator().run_for(200 * kMillisecond);
  }

  SimulatedCluster& get_cluster(std::size_t group_index) { return groups[group_index].get_cluster(); }
  Simulator& get_simulator() { return get_cluster(0).simulator; }

  void wait_until(std::string_view condition, const std::function<bool()>& is_done) {
    const Timestamp deadline = get_simulator().get_time() + 60 * kSecond;
    while (!is_done()) {
      if (get_simulator().get_time() > deadline) throw Error("timeout while waiting until {}", condition);
      for (FaultyGroup& group : groups) {
        for (ReplicaNode& replica : group.get_cluster().replicas) group.restart_replica(replica);
      }
      get_simulator().run_for(10 * kMillisecond);
    }
  }

  void read_stream(StreamOracle& oracle) {
    CheckedReader reader(routers.back(), oracle, 0, ReadMode::kCommitted);
    wait_until("a reader ends", [&] { return reader.check_progress(); });
  }

  std::deque<StreamOracle> oracles{{"first"}, {"second"}};
  std::deque<FaultyGroup> groups;
  std::deque<SimulatedRouter> routers;
  std::deque<CheckedRelay> relays;
};

class RandomMoves : GroupsScenario {
 public:
  explicit RandomMoves(std::uint64_t seed, bool has_secondaries = false)
      : GroupsScenario(seed), random_(seed), has_secondaries_(has_secondaries) {
    for (StreamOracle& oracle : oracles) oracle.has_secondaries = has_secondaries;
  }

  void run_phases() {
    run_fault_phase();
    wait_until("the sessions end", [this] {
      check_readers();
      return std::ranges::all_of(relays, [](const CheckedRelay& relay) { return relay.get_session_count() == 0; });
    });
    readers_.clear();
    for (StreamOracle& oracle : oracles) {
      read_stream(oracle);
      seal_stream(oracle);
      read_stream(oracle);
    }
    wait_until("the followers end", [this] {
      check_readers();
      return followers_.empty();
    });
  }

 private:
  template <typename Container>
  typename Container::reference draw_element(Container& container) {
    return container[random_.draw_below(container.size())];
  }

  void run_fault_phase() {
    std::vector<FaultyGroup::Fault> faults = groups[0].draw_faults();
    faults.insert(faults.end(), {&FaultyGroup::stall_disk, &FaultyGroup::cut_pair});
    const double fault_probability = 0.1 * random_.draw_fraction();
    const double takeover_probability = 0.02 + 0.2 * random_.draw_fraction();
    Simulator& simulator = get_simulator();
    for (const Timestamp end_time = simulator.get_time() + 1500 * kMillisecond; simulator.get_time() < end_time;) {
      simulator.run_for(simulator.draw_delay(30 * kMillisecond));
      check_readers();
      FaultyGroup& group = draw_element(groups);
      group.check_recovery();
      if (random_.draw_boolean(fault_probability)) (group.*draw_element(faults))();
      if (random_.draw_boolean(0.01)) group.save_disk_image();
      group.restart_replica(draw_element(group.get_cluster().replicas));
      if (random_.draw_boolean(takeover_probability)) add_session();
      if (random_.draw_boolean(0.02)) draw_element(relays).kill_first_session();
      if (random_.draw_boolean(0.05)) open_reader();
      if (has_secondaries_ && random_.draw_boolean(0.1)) add_secondary();
    }
  }

  void add_session() {
    const std::size_t index = random_.draw_below(relays.size());
    routers[index].local_groups = {random_.draw_below(kGroupCount)};
    if (has_secondaries_ && random_.draw_boolean(0.7)) routers[index].local_groups.clear();
    if (random_.draw_boolean(0.3)) routers[index].local_groups.push_back(random_.draw_below(kGroupCount));
    relays[index].add_session(draw_element(oracles),
                              {random_.draw_below(40), get_simulator().draw_delay(10 * kMillisecond) + kMicrosecond, 0,
                               1, has_secondaries_ && random_.draw_boolean(0.05)});
  }

  void add_secondary() {
    if (secondaries_.size() > 2) secondaries_.pop_front();
    SimulatedRouter& router = draw_element(routers);
    StreamOracle& oracle = draw_element(oracles);
    secondaries_.emplace_back(get_simulator(), router, oracle, random_.draw_below(kReplicaCount));
  }

  void open_reader() {
    const bool is_follower = random_.draw_boolean(0.3);
    std::list<CheckedReader>& readers = is_follower ? followers_ : readers_;
    if (readers.size() > 3) readers.pop_front();
    StreamOracle& oracle = draw_element(oracles);
    const std::uint64_t first_index = random_.draw_below(oracle.record_count + 1);
    readers.emplace_back(draw_element(routers), oracle, first_index,
                         is_follower ? ReadMode::kFollow : ReadMode::kCommitted);
  }

  void check_readers() {
    for (auto* readers : {&readers_, &followers_})
      readers->remove_if([](CheckedReader& reader) { return reader.check_progress(); });
  }

  void seal_stream(StreamOracle& oracle) {
    ChainWriter writer(routers[1], oracle.name, false, std::uint64_t{1} << 60, ChainWriter::Placement::kFixed);
    wait_until("the last writer takes over", [&] { return writer.get_phase() == ChainWriter::Phase::kWriting; });
    oracle.require_length("the last writer", writer.get_record_count() + (writer.is_sealed() ? 1 : 0),
                          oracle.get_length());
    if (!writer.is_sealed()) writer.append_seal();
    writer.get_group().send_round();
    wait_until("the seal commits", [&] { return writer.is_committed(); });
    oracle.observe_length(writer.get_record_count(), true);
  }

  Random random_;
  const bool has_secondaries_;
  std::list<CheckedSecondary> secondaries_;
  std::list<CheckedReader> readers_;
  std::list<CheckedReader> followers_;
};

}  // namespace lomond::journal
