#include "tests/simulation/journal/random_run.h"

#include <list>

#include "journal/journal_intervals.h"
#include "tests/simulation/journal/checked_relay.h"
#include "tests/simulation/journal/faulty_group.h"

namespace lomond::journal {
namespace {

constexpr Duration kFaultPhaseDuration = 1500 * kMillisecond;
constexpr Duration kProgressTimeout = 60 * kSecond;

class RandomRun : FaultyGroup {
 public:
  RandomRun(std::uint64_t seed, AppendMode append_mode)
      : FaultyGroup(seed, append_mode == AppendMode::kRelayed), append_mode_(append_mode) {
    simulator_.max_network_delay = kMillisecond + simulator_.draw_delay(20 * kMillisecond);
    for (const Fault fault : draw_faults()) faults_.push_back(fault);
    if (append_mode == AppendMode::kSingleRecords) return;
    if (append_mode == AppendMode::kRelayed) {
      for (ClientNode& client : cluster_.clients)
        relays_.emplace_back(simulator_, routers_.emplace_back(std::vector{&client}));
      while (oracles_.size() < 8) oracles_.push_back({fmt::format("stream-{}", oracles_.size())});
      faults_.insert(faults_.end(), {&RandomRun::stall_disk, &RandomRun::cut_pair, &RandomRun::kill_session});
    }
    // Most writes to the log then run in the background, as they do under load.
    for (ReplicaNode& replica : cluster_.replicas) {
      replica.limits.max_blocking_write_size = random_.draw_below(150);
      replica.crash();
      replica.start();
    }
  }

  std::uint64_t run_phases() {
    run_fault_phase();
    run_recovery_phase();
    return hash_bytes(encode_value(simulator_.get_time(), random_.draw_bits(), oracles_[0].record_count));
  }

  void run_phases_with_lost_replica() {
    run_fault_phase();
    wait_for_replicas();
    faults_ = {&RandomRun::lose_replica, &RandomRun::pause_node,       &RandomRun::block_direction,
               &RandomRun::isolate_node, &RandomRun::reset_connection, &RandomRun::change_disk_speed};
    run_fault_phase();
    lose_replica();
    finish_on_two_replicas();
  }

  void run_phases_with_gray_failure() {
    constexpr Duration kRestOfRun = 1000 * kProgressTimeout;
    const std::size_t index = random_.draw_below(kReplicaCount);
    ReplicaNode& replica = cluster_.replicas[index];
    replica.limits.max_blocking_write_size = 0;
    replica.crash();
    run_fault_phase();
    wait_for_replicas();
    simulator_.run_for(kMaxFaultDuration);
    for (CheckedWriter& writer : writers_) append_records(writer);
    simulator_.run_for(simulator_.draw_delay(simulator_.max_network_delay));
    const std::uint64_t failure_kind = random_.draw_below(3);
    if (failure_kind == 0) replica.disk_stalled_until = simulator_.get_time() + kRestOfRun;
    if (failure_kind == 1) replica.paused_until = simulator_.get_time() + kRestOfRun;  // As in a blocking write.
    for (std::size_t other_index = 0; failure_kind == 2 && other_index < kNodeCount; ++other_index) {
      if (random_.draw_boolean(0.5)) block_messages(index, other_index, kRestOfRun);
      if (random_.draw_boolean(0.5)) block_messages(other_index, index, kRestOfRun);
    }
    faults_ = {&RandomRun::reset_connection, &RandomRun::change_disk_speed, &RandomRun::kill_session};
    run_fault_phase();
    finish_on_two_replicas();
  }

 private:
  using Action = void (RandomRun::*)();

  void wait_for_replicas() {
    for (ReplicaNode& replica : cluster_.replicas) replica.disk->changes_until_power_loss.reset();
    wait_until("every replica serves",
               [this] { return std::ranges::all_of(cluster_.replicas, &ReplicaNode::is_serving); });
  }

  void finish_on_two_replicas() {
    wait_for_writers();
    seal_streams();
    for (StreamOracle& oracle : oracles_) {
      wait_until("two replicas have every record", [&] { return disk_reader_.check_copies(oracle) >= 2; });
    }
  }

  void run_fault_phase() {
    const double fault_probability = 0.01 + 0.1 * random_.draw_fraction();
    const double takeover_probability = 0.06 * random_.draw_fraction();
    const Timestamp end_time = simulator_.get_time() + kFaultPhaseDuration;
    while (simulator_.get_time() < end_time) {
      simulator_.run_for(simulator_.draw_delay(30 * kMillisecond));
      check_clients();
      check_recovery();
      if (!faults_.empty() && random_.draw_boolean(fault_probability)) (this->*draw_element(faults_))();
      if (random_.draw_boolean(writers_.size() < 2 ? 0.5 : takeover_probability)) open_writer();
      if (random_.draw_boolean(0.05)) open_reader();
      if (random_.draw_boolean(0.01)) disk_reader_.check_copies(draw_element(oracles_));
      if (random_.draw_boolean(0.01)) save_disk_image();
      if (!writers_.empty()) append_records(draw_element(writers_));
      if (!relays_.empty() && random_.draw_boolean(0.1)) add_session();
      restart_replica(draw_element(cluster_.replicas));
    }
  }

  void wait_for_writers() {
    wait_until("the writers commit", [this] { return std::ranges::all_of(writers_, &CheckedWriter::check_progress); });
    for (const CheckedRelay& relay : relays_)
      wait_until("the relayed sessions end", [&] { return relay.get_session_count() == 0; });
  }

  void seal_streams() {
    for (StreamOracle& oracle : oracles_) {
      CheckedReader reader(cluster_.clients[0], oracle, 0, ReadMode::kCommitted);
      wait_until("a reader ends without a writer", [&] { return reader.check_progress(); });
    }
    readers_.clear();
    simulator_.run_for(kMaxFaultDuration);
    for (StreamOracle& oracle : oracles_) {
      CheckedWriter writer(cluster_.clients[1], oracle, std::uint64_t{1} << 60);
      wait_until("the last writer takes over", [&] { return writer.check_progress(); });
      if (!writer.writer.is_sealed()) writer.append_seal();
      wait_until("the seal commits", [&] { return writer.check_progress(); });
    }
    wait_until("the followers end", [this] { return followers_.empty(); });
  }

  void run_recovery_phase() {
    wait_for_writers();
    abandon_takeover();
    seal_streams();
    for (StreamOracle& oracle : oracles_) {
      wait_until("every replica has every record", [&] { return disk_reader_.check_copies(oracle) == kReplicaCount; });
    }
    for (ReplicaNode& replica : cluster_.replicas) replica.shut_down();
    for (StreamOracle& oracle : oracles_) {
      if (disk_reader_.check_copies(oracle) != kReplicaCount) {
        throw SafetyViolation("stream {}: the shutdown lost records", oracle.name);
      }
    }
  }

  // Every writer stops, some in the middle of a takeover, and the replicas then forget their votes.
  void abandon_takeover() {
    for (CheckedWriter& writer : writers_) append_records(writer);
    open_writer();
    simulator_.run_for(simulator_.draw_delay(4 * simulator_.max_network_delay));
    check_clients();
    writers_.clear();
    simulator_.run_for(simulator_.draw_delay(kReplicaTickPeriod));
    if (random_.draw_boolean(0.3)) crash_all_replicas();
  }

  void wait_until(std::string_view condition, const std::function<bool()>& is_done) {
    const Timestamp deadline = simulator_.get_time() + kProgressTimeout;
    for (check_clients(); !is_done(); check_clients()) {
      if (simulator_.get_time() > deadline) throw Error("timeout while waiting until {}", condition);
      for (ReplicaNode& replica : cluster_.replicas) restart_replica(replica);
      simulator_.run_for(10 * kMillisecond);
    }
  }

  void check_clients() {
    for (CheckedWriter& writer : writers_) writer.check_progress();
    writers_.remove_if(
        [](const CheckedWriter& writer) { return writer.writer.get_phase() == StreamWriter::Phase::kFenced; });
    for (auto* readers : {&readers_, &followers_}) {
      readers->remove_if([](CheckedReader& reader) { return reader.check_progress(); });
    }
  }

  void open_writer() {
    if (writers_.size() > 4) {
      writers_.erase(std::next(writers_.begin(), static_cast<int>(random_.draw_below(writers_.size()))));
    }
    const std::uint64_t wall_clock_time = random_.draw_boolean(0.5) ? simulator_.get_time() : 1;
    ClientNode& client = draw_element(cluster_.clients);
    writers_.emplace_back(client, draw_element(oracles_), wall_clock_time);
  }

  void open_reader() {
    const bool is_follower = random_.draw_boolean(0.3);
    std::list<CheckedReader>& readers = is_follower ? followers_ : readers_;
    if (readers.size() > 3) readers.pop_front();
    StreamOracle& oracle = draw_element(oracles_);
    const std::uint64_t first_index = random_.draw_below(oracle.record_count + 1);
    readers.emplace_back(draw_element(cluster_.clients), oracle, first_index,
                         is_follower ? ReadMode::kFollow : ReadMode::kCommitted);
  }

  void append_records(CheckedWriter& writer) {
    if (!writer.is_writing() || writer.writer.is_sealed() || writer.client.paused_until > simulator_.get_time()) return;
    if (writer.writer.is_committed() && random_.draw_boolean(0.003)) return writer.append_seal();
    if (writer.writer.get_uncommitted_size() > 6000) return;
    std::size_t count = random_.draw_boolean(0.05) ? 40 : 1 + random_.draw_below(3);
    if (append_mode_ == AppendMode::kBatches) return writer.append_random_records(count);
    for (; count > 0; --count) writer.append_random_record();
  }

  void add_session() {
    const std::array<double, 4> progress_values{kRealTimeProgress, kBackgroundProgress, 0, 100};
    const CheckedRelay::Workload workload{
        random_.draw_below(20), simulator_.draw_delay(30 * kMillisecond) + kMicrosecond,
        progress_values[random_.draw_below(progress_values.size())], random_.draw_fraction()};
    CheckedRelay& relay = random_.draw_boolean(0.5) ? relays_.front() : draw_element(relays_);
    relay.ahead_progress = static_cast<double>(workload.step_count % 3) * 75;
    relay.add_session(draw_element(oracles_), workload);
  }

  void kill_session() { draw_element(relays_).kill_first_session(); }

  AppendMode append_mode_;
  std::vector<Action> faults_;
  std::deque<StreamOracle> oracles_{{"first"}, {"second"}, {"bulk", true}};
  std::deque<SimulatedRouter> routers_;
  std::deque<CheckedRelay> relays_;
  std::list<CheckedWriter> writers_;
  std::list<CheckedReader> readers_;
  std::list<CheckedReader> followers_;
  CheckedDiskReader disk_reader_{cluster_};
};

}  // namespace

std::uint64_t simulate_random_run(std::uint64_t seed, AppendMode append_mode) {
  return RandomRun(seed, append_mode).run_phases();
}

void simulate_gray_failure(std::uint64_t seed) { RandomRun(seed, AppendMode::kRelayed).run_phases_with_gray_failure(); }

void simulate_permanent_replica_loss(std::uint64_t seed, AppendMode append_mode) {
  RandomRun(seed, append_mode).run_phases_with_lost_replica();
}

}  // namespace lomond::journal
