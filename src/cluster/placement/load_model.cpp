#include "cluster/placement/load_model.h"

#include <set>

#include "base/codec.h"
#include "base/hash.h"
#include "protocol/itch.h"
#include "tape/tape_reader.h"

namespace lomond {
namespace {

constexpr std::uint64_t kProfileMessageCount = 2'000'000;
constexpr int kLoadBisectionCount = 20;
constexpr int kHostPathCount = 3;

// For a strategy with the mean step count.
constexpr double kWorkerStepLoad = 500;
constexpr double kEngineStepLoad = 50;
constexpr double kReplicaStepLoad = 80;
// The processes and commits that a strategy without orders needs, as a share of that.
constexpr double kMinStepFactor = 0.05;
// Per message that the node handles. A host's are the sums for its three paths and its publisher.
constexpr double kDeliveryLoad = 120;
constexpr double kHostFeedLoad = 700;
constexpr double kSequencerLoad = 500;

std::uint64_t hash_family(const StrategySpec& strategy) {
  return hash_bytes(encode_value(strategy.sim.strategy.build, strategy.sim.strategy.parameters));
}

// A strategy that the previous run lacks counts as the mean of the others.
std::vector<double> estimate_step_factors(std::span<const StrategySpec> strategies) {
  double step_count = 0;
  double known_count = 0;
  for (const StrategySpec& strategy : strategies) {
    step_count += static_cast<double>(strategy.previous_step_count.value_or(0));
    known_count += strategy.previous_step_count ? 1 : 0;
  }
  std::vector<double> factors(strategies.size(), 1);
  for (std::size_t index = 0; index < strategies.size() && step_count > 0; ++index) {
    if (const auto count = strategies[index].previous_step_count) {
      factors[index] = std::max(static_cast<double>(*count) * known_count / step_count, kMinStepFactor);
    }
  }
  return factors;
}

}  // namespace

TapeProfile read_tape_profile(const Path& tape_path) {
  std::map<std::string, Locate> locates;
  std::vector<std::uint64_t> counts(std::size_t{std::numeric_limits<Locate>::max()} + 1);
  std::uint64_t total_count = 0;
  TapeReader reader(tape_path);
  while (const auto block = reader.read_block()) {
    for (const itch::MessageView message : itch::MessageRange(block->bytes)) {
      if (itch::get_expected_length(message.get_type()) == 0) continue;
      if (message.get_type() == itch::kStockDirectory)
        locates.emplace(message.get_symbol().get_text(), message.get_stock_locate());
      ++counts[message.get_stock_locate()];
      ++total_count;
    }
    if (total_count >= kProfileMessageCount) break;
  }
  TapeProfile profile;
  for (const auto& [symbol, locate] : locates)
    profile[symbol] = {get_partition(locate), static_cast<double>(counts[locate]) / static_cast<double>(total_count)};
  return profile;
}

LoadModel::LoadModel(std::span<const StrategySpec> strategies, const TapeProfile& profile) {
  for (const auto& [symbol, activity] : profile) partition_shares_[activity.partition] += activity.message_share;
  const std::vector<double> step_factors = estimate_step_factors(strategies);
  for (const StrategySpec& strategy : strategies) {
    const SymbolSelection& selection = strategy.sim.strategy.symbols;
    std::array<double, kPartitionCount> shares{};
    for (const Symbol& symbol : selection.symbols) {
      if (const auto entry = profile.find(symbol.get_text()); entry != profile.end())
        shares[entry->second.partition] += entry->second.message_share;
    }
    if (selection.is_all) shares = partition_shares_;
    packing_order_.push_back(demands_.size());
    StrategyDemand& demand = demands_.emplace_back();
    demand.step_factor = step_factors[packing_order_.back()];
    // A known step count spreads the busy strategies by itself.
    demand.family_hash = strategy.previous_step_count ? packing_order_.back() : hash_family(strategy);
    ++family_sizes_[demand.family_hash];
    for (std::size_t partition = 0; partition < shares.size(); ++partition) {
      if (shares[partition] > 0) demand.partitions.push_back({static_cast<PartitionId>(partition), shares[partition]});
      demand.message_share += shares[partition];
    }
  }
  std::ranges::stable_sort(packing_order_, std::greater(), [this](std::uint32_t index) {
    return get_session_load(index) + kHostFeedLoad * get_added_share(index, {});
  });
}

std::vector<std::uint32_t> LoadModel::assign_strategies(std::span<const HostCapacity> hosts,
                                                        bool uses_all_hosts) const {
  double infeasible_load = 0;
  double feasible_load = 2 * kHostFeedLoad + std::ranges::max(hosts, {}, &HostCapacity::base_load).base_load;
  for (const std::uint32_t index : packing_order_) feasible_load += get_session_load(index);
  for (int iteration = 0; iteration < kLoadBisectionCount; ++iteration) {
    const double load = (infeasible_load + feasible_load) / 2;
    (pack_strategies(hosts, uses_all_hosts, load) ? feasible_load : infeasible_load) = load;
  }
  const auto host_indices = pack_strategies(hosts, uses_all_hosts, feasible_load);
  if (!host_indices) throw Error("{} strategies do not fit on {} hosts", demands_.size(), hosts.size());
  return *host_indices;
}

void LoadModel::estimate_loads(const ClusterShape& shape, std::span<NodeSpec> topology) const {
  const auto strategy_count = static_cast<double>(demands_.size());
  for (NodeSpec& node : topology) {
    if (node.role == Role::kSequencer) node.load += kSequencerLoad;
    if (node.role == Role::kJournal) node.load += kReplicaStepLoad * strategy_count / shape.journal_groups;
    if (node.role == Role::kEngine) node.load += kEngineStepLoad * strategy_count / shape.engines;
    PartitionSet received;
    for (const auto& [path, index] : node.sessions) {
      if (path != node.path) continue;
      node.load += (get_session_load(index) + kHostFeedLoad * get_added_share(index, received)) / kHostPathCount;
      for (const InstrumentActivity& activity : demands_[index].partitions) received.set(activity.partition);
    }
  }
}

double LoadModel::get_session_load(std::uint32_t strategy_index) const {
  return kWorkerStepLoad * get_step_factor(strategy_index) + kDeliveryLoad * demands_[strategy_index].message_share;
}

double LoadModel::get_added_share(std::uint32_t strategy_index, const PartitionSet& received) const {
  double share = 0;
  for (const InstrumentActivity& activity : demands_[strategy_index].partitions) {
    if (!received[activity.partition]) share += partition_shares_[activity.partition];
  }
  return share;
}

std::optional<std::vector<std::uint32_t>> LoadModel::pack_strategies(std::span<const HostCapacity> hosts,
                                                                     bool uses_all_hosts, double max_core_load) const {
  std::vector<std::uint32_t> host_indices(demands_.size());
  std::vector<PartitionSet> received(hosts.size());
  std::vector<double> loads(hosts.size());
  std::vector<std::multiset<std::uint64_t>> families(hosts.size());
  double total_core_count = 0;
  for (const HostCapacity& host : hosts) total_core_count += host.core_count;
  std::size_t empty_count = hosts.size();
  std::size_t remaining_count = demands_.size();
  for (const std::uint32_t index : packing_order_) {
    const bool needs_empty_host = uses_all_hosts && remaining_count <= empty_count;
    const std::uint64_t family = demands_[index].family_hash;
    const double family_size_per_core = family_sizes_.at(family) / total_core_count;
    std::optional<std::tuple<bool, double, double, std::uint32_t>> best;
    for (std::uint32_t host = 0; host < hosts.size(); ++host) {
      const auto [core_count, base_load] = hosts[host];
      const double added_load = get_session_load(index) + kHostFeedLoad * get_added_share(index, received[host]);
      const double core_load = (base_load + loads[host] + added_load) / core_count;
      // A first strategy may exceed the bound. Otherwise the largest one would set it, and leave machines idle.
      const bool fits =
          loads[host] == 0 ? base_load / core_count <= max_core_load : !needs_empty_host && core_load <= max_core_load;
      const bool has_family_share =
          static_cast<double>(families[host].count(family)) >= family_size_per_core * core_count;
      const std::tuple rank{has_family_share, added_load, core_load, host};
      if (fits && (!best || rank < *best)) best = rank;
    }
    if (!best) return std::nullopt;
    const auto [has_family_share, added_load, core_load, host] = *best;
    --remaining_count;
    if (loads[host] == 0) --empty_count;
    loads[host] += added_load;
    for (const InstrumentActivity& activity : demands_[index].partitions) received[host].set(activity.partition);
    families[host].insert(family);
    host_indices[index] = host;
  }
  return host_indices;
}

}  // namespace lomond
