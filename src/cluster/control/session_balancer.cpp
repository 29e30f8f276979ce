#include "cluster/control/session_balancer.h"

namespace lomond {
namespace {

constexpr double kMaxSourceIdleShare = 0.05;
constexpr double kMinTargetIdleShare = 0.4;

}  // namespace

bool SessionBalancer::handle_load(NodeIndex index, const HostLoad& load) {
  loads_[index] = load;
  const bool has_ended = move_ && placements_.back().host == index && load.placement_count == placements_.size();
  if (has_ended) move_.reset();
  return has_ended;
}

bool SessionBalancer::update_placements(std::span<const NodeStatus> statuses, Timestamp now) {
  if (move_) {
    if (placements_.back().host || loads_[move_->source].placement_count < placements_.size()) return false;
    placements_.push_back({placements_.back().session, move_->target});
    return true;
  }
  const std::optional<Move> move = placements_.size() < kMaxPlacementCount ? find_move(statuses) : std::nullopt;
  imbalance_start_time_ = move ? std::min(imbalance_start_time_, now) : kNever;
  if (!move || now - imbalance_start_time_ < kMinImbalanceDuration) return false;
  imbalance_start_time_ = kNever;
  move_ = move;
  placements_.push_back({{nodes_[move->source].path, *loads_[move->source].movable_strategy}, std::nullopt});
  return true;
}

// The source is the host that is furthest behind, and the target the idlest one ahead of it on the same path.
std::optional<SessionBalancer::Move> SessionBalancer::find_move(std::span<const NodeStatus> statuses) const {
  std::vector<NodeIndex> targets;
  for (NodeIndex index = 0; index < loads_.size(); ++index) {
    if (loads_[index].can_adopt && loads_[index].idle_share >= kMinTargetIdleShare) targets.push_back(index);
  }
  std::ranges::sort(targets, std::greater(), [this](NodeIndex index) { return loads_[index].idle_share; });

  std::optional<Move> move;
  for (NodeIndex source = 0; source < loads_.size(); ++source) {
    if (!loads_[source].movable_strategy || loads_[source].idle_share.value_or(1) > kMaxSourceIdleShare) continue;
    if (move && statuses[move->source].progress <= statuses[source].progress) continue;
    const auto target = std::ranges::find_if(targets, [&](NodeIndex index) {
      return nodes_[index].path == nodes_[source].path && statuses[index].progress > statuses[source].progress;
    });
    if (target != targets.end()) move = {source, *target};
  }
  return move;
}

}  // namespace lomond
