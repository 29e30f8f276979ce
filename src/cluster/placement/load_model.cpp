#include "cluster/placement/load_model.h"

#include "base/codec.h"
#include "base/hash.h"
#include "feed/storage/journal_chunk_source.h"
#include "feed/storage/sequenced_tape_reader.h"
#include "protocol/itch.h"
#include "spec/run_archive.h"
#include "spec/tape_identity.h"
#include "tape/tape_reader.h"

namespace lomond {
namespace {

constexpr std::uint64_t kProfileMessageCount = 2'000'000;

constexpr LoadConstants kDefaultLoads{.worker_step = {330, 200, 50},
                                      .engine_step = 15,
                                      .replica_step = 40,
                                      .headroom = 600,
                                      .delivery = {40, 40, 40},
                                      .books = {350, 300, 50}};
// The feed is then most of the work, so `live` includes its gateway's books, and `sim` the replays on its machine.
constexpr LoadConstants kPredictedLoads{.worker_step = {14, 12, 4},
                                        .engine_step = 0.5,
                                        .replica_step = 1,
                                        .delivery = {80, 160, 100},
                                        .books = {600, 350, 50}};
// The processes and commits that a strategy without orders needs, as a share of the mean.
constexpr double kMinStepFactor = 0.05;
// Per message that the node handles.
constexpr double kPublisherFeedLoad = 100;
constexpr double kEngineBookLoad = 300;
constexpr double kReplicaFeedLoad = 100;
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
  const auto count_messages = [&](ByteSpan messages) {
    for (const itch::MessageView message : itch::MessageRange(messages)) {
      if (itch::get_expected_length(message.get_type()) == 0) continue;
      if (message.get_type() == itch::kStockDirectory)
        locates.emplace(message.get_symbol().get_text(), message.get_stock_locate());
      ++counts[message.get_stock_locate()];
      ++total_count;
    }
    return total_count < kProfileMessageCount;
  };
  if (!is_run_directory(tape_path)) {
    TapeReader reader(tape_path);
    for (auto block = reader.read_block(); block && count_messages(block->bytes);) block = reader.read_block();
  } else if (const RunArchive run(tape_path); !run.is_journal_remote()) {
    const auto store = run.open_store();
    JournalChunkSource source(*store, ReadMode::kCommitted);
    for (auto slice = read_sequenced_slice(source); slice && count_messages(*slice);)
      slice = read_sequenced_slice(source);
  }
  TapeProfile profile;
  for (const auto& [symbol, locate] : locates)
    profile[symbol] = {get_partition(locate), static_cast<double>(counts[locate]) / static_cast<double>(total_count)};
  return profile;
}

LoadModel::LoadModel(std::span<const StrategySpec> strategies, const TapeProfile& profile, bool has_predictors)
    : constants_(has_predictors ? kPredictedLoads : kDefaultLoads) {
  for (const auto& [symbol, activity] : profile) partition_shares_[activity.partition] += activity.message_share;
  const std::vector<double> step_factors = estimate_step_factors(strategies);
  std::map<std::uint64_t, std::uint32_t> family_indices;
  for (std::uint32_t index = 0; index < strategies.size(); ++index) {
    const StrategySpec& strategy = strategies[index];
    const SymbolSelection& selection = strategy.sim.strategy.symbols;
    std::array<double, kPartitionCount> shares{};
    for (const Symbol& symbol : selection.symbols) {
      if (const auto entry = profile.find(symbol.get_text()); entry != profile.end())
        shares[entry->second.partition] += entry->second.message_share;
    }
    if (selection.is_all) shares = partition_shares_;
    StrategyDemand& demand = demands_.emplace_back();
    demand.step_factor = step_factors[index];
    demand.family_index =
        strategy.previous_step_count ? index : family_indices.try_emplace(hash_family(strategy), index).first->second;
    for (std::size_t partition = 0; partition < shares.size(); ++partition) {
      if (shares[partition] > 0) demand.partitions.push_back(static_cast<PartitionId>(partition));
      demand.message_share += shares[partition];
    }
  }
}

AddedLoad LoadModel::estimate_added_load(SessionAssignment session, const HostContent& host) const {
  const StrategyDemand& demand = demands_[session.strategy_index];
  const auto path_index = static_cast<std::size_t>(session.path);
  AddedLoad load{constants_.worker_step.at(path_index) * demand.step_factor +
                 constants_.delivery[path_index] * demand.message_share};
  load.books = constants_.books[path_index] * sum_added_shares(session.strategy_index, host.partitions);
  if (has_dependent_steps(session.path))
    load.headroom = constants_.headroom * std::max(0.0, demand.step_factor - host.max_step_factor);
  return load;
}

double LoadModel::estimate_feed_load(std::uint32_t strategy_index, const PartitionSet& received) const {
  return kPublisherFeedLoad * sum_added_shares(strategy_index, received);
}

double LoadModel::estimate_service_load() { return kEngineBookLoad + kGroupSize * kReplicaFeedLoad; }

double LoadModel::sum_added_shares(std::uint32_t strategy_index, const PartitionSet& present) const {
  double share = 0;
  for (const PartitionId partition : demands_[strategy_index].partitions) {
    if (!present[partition]) share += partition_shares_[partition];
  }
  return share;
}

void LoadModel::add_session(SessionAssignment session, HostContent& host) const {
  const StrategyDemand& demand = demands_[session.strategy_index];
  for (const PartitionId partition : demand.partitions) host.partitions.set(partition);
  host.max_step_factor = std::max(host.max_step_factor, demand.step_factor);
}

void LoadModel::estimate_loads(const ClusterShape& shape, std::span<NodeSpec> topology) const {
  for (NodeSpec& node : topology) {
    if (node.role == Role::kSequencer) node.load += kSequencerLoad;
    if (node.role == Role::kJournal && node.role_index / kGroupSize < shape.count_shared_groups())
      node.load += kReplicaFeedLoad / shape.count_shared_groups();
    if (node.role == Role::kEngine)
      node.load += (kEngineBookLoad + constants_.engine_step * get_strategy_count()) / shape.engines;
    HostContent content;
    for (const SessionAssignment session : node.sessions) {
      if (session.path != node.path) continue;
      node.load += estimate_added_load(session, content).get_total();
      add_session(session, content);
    }
  }
}

void LoadModel::add_stream_loads(const RunSpec& spec, std::span<NodeSpec> topology) const {
  const StreamGroups groups = spec.cluster.get_stream_groups();
  for (std::uint32_t index = 0; index < get_strategy_count(); ++index) {
    for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) {
      for (NodeSpec& replica :
           topology.subspan(kGroupSize * groups.find_group(get_stream(spec, {path, index})), kGroupSize))
        replica.load += constants_.replica_step * get_step_factor(index);
    }
  }
}

}  // namespace lomond
