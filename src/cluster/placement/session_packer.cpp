#include "cluster/placement/session_packer.h"

namespace lomond {
namespace {

constexpr std::uint32_t kNoBin = UINT32_MAX;
// Books and feed that a second machine needs add to the whole cluster's load and traffic, not only to one machine's.
constexpr double kBookWeight = 2;
// Of a bin's load up to the mean, which some bin must take anyway.
constexpr double kLoadWeightBelowMean = 0.05;
// In multiples of the session's load. Related sessions are busy at the same moments.
constexpr double kFamilyPenalty = 0.5;
constexpr double kSameStrategyPenalty = 0.5;

std::size_t get_path_index(SessionAssignment session) { return static_cast<std::size_t>(session.path); }

}  // namespace

SessionPacker::SessionPacker(const LoadModel& model, std::span<const HostCapacity> capacities) : model_(model) {
  for (const HostCapacity& capacity : capacities) bins_.push_back({capacity});
  result_.fill(std::vector(model.get_strategy_count(), kNoBin));
}

void SessionPacker::add_session(SessionAssignment session, std::uint32_t bin_index) {
  Bin& bin = bins_[bin_index];
  bin.load += model_.estimate_added_load(session, bin.hosts[get_path_index(session)]).get_total();
  model_.add_session(session, bin.hosts[get_path_index(session)]);
  bin.families.insert(model_.get_family_index(session.strategy_index));
  result_[get_path_index(session)][session.strategy_index] = bin_index;
}

SessionPacker::Result SessionPacker::pack_sessions() {
  for (const SessionPath path : {SessionPath::kLive, SessionPath::kSim}) add_to_mean_load(path);
  for (const SessionAssignment session : sort_sessions({SessionPath::kLive, SessionPath::kSim})) {
    if (!colocated_strategies_.contains(session.strategy_index)) {
      add_session(session, choose_bin(session, false));
    } else if (session.path == SessionPath::kLive) {
      const std::uint32_t bin_index = choose_bin(session, false);
      add_session(session, bin_index);
      add_session({SessionPath::kSim, session.strategy_index}, bin_index);
    }
  }
  return result_;
}

std::vector<std::uint32_t> SessionPacker::pack_strategies() {
  add_to_mean_load(SessionPath::kLive);
  std::size_t open_count = model_.get_strategy_count();
  std::size_t empty_count = bins_.size();
  for (const SessionAssignment session : sort_sessions({SessionPath::kLive})) {
    const std::uint32_t bin_index = choose_bin(session, open_count-- <= empty_count);
    if (bins_[bin_index].families.empty()) --empty_count;
    add_session(session, bin_index);
  }
  return result_.front();
}

void SessionPacker::add_to_mean_load(SessionPath path) {
  double core_count = 0;
  for (const Bin& bin : bins_) core_count += bin.capacity.core_count;
  for (std::uint32_t index = 0; index < model_.get_strategy_count(); ++index)
    mean_core_load_ += model_.estimate_added_load({path, index}, {}).session / core_count;
}

std::vector<SessionAssignment> SessionPacker::sort_sessions(std::initializer_list<SessionPath> paths) const {
  std::vector<std::pair<double, SessionAssignment>> ranks;
  for (const SessionPath path : paths) {
    for (SessionAssignment session{path}; session.strategy_index < model_.get_strategy_count();
         ++session.strategy_index) {
      ranks.emplace_back(-model_.estimate_added_load(session, {}).get_total(), session);
    }
  }
  std::ranges::sort(ranks);
  std::vector<SessionAssignment> sessions;
  for (const auto& [rank, session] : ranks) sessions.push_back(session);
  return sessions;
}

std::uint32_t SessionPacker::choose_bin(SessionAssignment session, bool needs_empty_bin) const {
  const std::uint32_t other_path_bin = result_[1 - get_path_index(session)][session.strategy_index];
  const std::uint32_t family_index = model_.get_family_index(session.strategy_index);
  const auto allowed = allowed_bins_.find(session);
  std::pair best{std::numeric_limits<double>::infinity(), kNoBin};
  for (std::uint32_t index = 0; index < bins_.size(); ++index) {
    if (allowed != allowed_bins_.end() && !allowed->second.contains(index)) continue;
    const Bin& bin = bins_[index];
    if (needs_empty_bin && !bin.families.empty()) continue;
    const AddedLoad added = model_.estimate_added_load(session, bin.hosts[get_path_index(session)]);
    const double feed_load =
        model_.estimate_feed_load(session.strategy_index, bin.hosts[0].partitions | bin.hosts[1].partitions);
    const double penalty = kFamilyPenalty * static_cast<double>(bin.families.count(family_index)) +
                           (index == other_path_bin ? kSameStrategyPenalty : 0);
    // The session's own headroom is omitted, because it would draw busy sessions together.
    const double core_load = (bin.capacity.base_load + bin.load + added.session) / bin.capacity.core_count;
    const double cost = kLoadWeightBelowMean * core_load + std::max(0.0, core_load - mean_core_load_) +
                        (penalty * added.session + kBookWeight * (added.books + feed_load)) / bin.capacity.core_count;
    best = std::min(best, {cost, index});
  }
  return best.second;
}

}  // namespace lomond
