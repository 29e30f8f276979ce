#include "cluster/controller/balance/move_planner.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace lomond {
namespace {

// For each of this many targets, it plans where the sessions of their group would go.
constexpr std::size_t kMaxCandidateCount = 4;
// A neighbor with this share of a session's own time, or less, can probably leave. Its delay then counts only in part.
constexpr double kMaxLightShare = 0.8;
constexpr double kLightDelayWeight = 0.3;

struct Plan {
  PlacementModel model;
  std::vector<PlannedMove> moves;
  double time = 0;  // The longest of the machines that the moves delay.

  void add_move(ModeledSession session, MachineIndex target) {
    moves.push_back({session.host, session.get_load().session, target});
    session.is_movable = false;
    model.add_session(session, target);
    model.reserve_machine(target, session.get_strategy_index());
  }
};

struct Neighbor {
  ModeledSession session;
  MachineIndex machine = 0;
};

struct Target {
  MachineIndex machine = 0;
  MovePrediction prediction;
};

class MovePlanner {
 public:
  MovePlanner(const ControlSettings& settings, const TargetLister& list_targets, MachineIndex source,
              const PlacementModel& model)
      : settings_(settings),
        list_targets_(list_targets),
        source_(source),
        model_(model),
        slowest_(model.get_machine(source).sessions.front()),
        source_time_(model.get_machine(source).time),
        run_time_(source_time_ / slowest_.get_load().remaining_share) {}

  Plan find_best_plan() const {
    Plan best{model_};
    evict_neighbors(best, source_, source_time_);
    best.time = std::max(best.time, best.model.get_machine(source_).time);
    if (!slowest_.is_movable) return best;
    // The slowest session pauses for its own move, and the prediction for another machine is less certain.
    double max_time = std::min(best.time, source_time_) - settings_.min_gain * run_time_;
    PlacementModel vacated = model_;
    vacated.remove_session(slowest_.get_load().session, source_);
    if (vacated.get_machine(source_).time > max_time) return best;
    for (const Target& target : list_candidates(vacated, max_time)) {
      Plan plan{vacated};
      plan.add_move(slowest_, target.machine);
      evict_neighbors(plan, target.machine, max_time);
      double time =
          std::max({plan.time, plan.model.get_machine(target.machine).time, vacated.get_machine(source_).time});
      for (const MachineIndex peer : model_.get_machine(target.machine).peers) {
        if (plan.model.is_critical(peer) && plan.model.get_machine(peer).time > model_.get_machine(peer).time)
          time = std::max(time, plan.model.get_machine(peer).time);
      }
      plan.time = std::lerp(time, source_time_, target.prediction.delay_share);
      if (plan.time >= max_time) continue;
      max_time = plan.time;
      best = std::move(plan);
    }
    return best;
  }

 private:
  template <typename Visitor>
  void visit_targets(const PlacementModel& model, const ModeledSession& session, double source_step_time,
                     const Visitor& visit) const {
    for (const MachineIndex machine : list_targets_(session.host)) {
      if (!model.get_machine(machine).accepts_strategy(session.get_strategy_index())) continue;
      if (const auto prediction = model.predict_move(session, source_step_time, machine))
        visit(Target{machine, *prediction});
    }
  }

  // Returns the most promising targets for the slowest session, the best first.
  std::vector<Target> list_candidates(const PlacementModel& model, double max_time) const {
    std::vector<std::pair<std::pair<double, double>, Target>> ranks;
    visit_targets(model, slowest_, model_.get_machine(source_).step_time, [&](const Target& target) {
      const ModeledMachine& machine = model.get_machine(target.machine);
      const double own_time = model.predict_own_time(slowest_, target.machine);
      const auto is_light = [&](MachineIndex index) {
        return std::ranges::all_of(model.get_machine(index).sessions, [&](const ModeledSession& session) {
          return session.is_movable && session.get_load().active_time <= kMaxLightShare * own_time;
        });
      };
      const bool can_vacate = is_light(target.machine) && std::ranges::all_of(machine.peers, is_light);
      const double time = std::lerp(own_time, target.prediction.time, can_vacate ? kLightDelayWeight : 1);
      if (time < max_time) ranks.push_back({{time, machine.unmeasured_load / machine.core_count}, target});
    });
    std::ranges::stable_sort(ranks, {}, [](const auto& entry) { return entry.first; });
    std::vector<Target> targets;
    for (std::size_t index = 0; index < std::min(ranks.size(), kMaxCandidateCount); ++index)
      targets.push_back(ranks[index].second);
    return targets;
  }

  // Returns the movable ones, the busiest first.
  std::vector<Neighbor> list_neighbors(const PlacementModel& model, MachineIndex home) const {
    std::vector<MachineIndex> machines{home};
    std::ranges::copy(model.get_machine(home).peers, std::back_inserter(machines));
    std::vector<Neighbor> neighbors;
    for (const MachineIndex machine : machines) {
      for (const ModeledSession& session : model.get_machine(machine).sessions) {
        if (session.is_movable && session.get_load().session != slowest_.get_load().session)
          neighbors.push_back({session, machine});
      }
    }
    std::ranges::stable_sort(neighbors, std::greater(), [&](const Neighbor& neighbor) {
      return std::pair(neighbor.machine == home, get_work(neighbor.session.get_load()));
    });
    return neighbors;
  }

  // Of the targets that then need at most safe_time, it takes the one where the session adds the least work: beside
  // its strategy's other path, or else with the fewest further rounds. Without any, it takes the fastest.
  std::optional<Target> find_target(const PlacementModel& model, const Neighbor& neighbor, double source_step_time,
                                    MachineIndex home, double safe_time) const {
    const ModeledSession& session = neighbor.session;
    const auto get_added_work = [&](const ModeledMachine& machine) {
      return std::pair(
          std::ranges::count(machine.sessions, session.get_strategy_index(), &ModeledSession::get_strategy_index) == 0,
          std::max(0.0, session.get_load().step_count - machine.round_count));
    };
    const auto get_rank = [&](const Target& target) {
      const ModeledMachine& machine = model.get_machine(target.machine);
      const bool is_safe = target.prediction.time <= safe_time;
      return std::tuple(!is_safe, is_safe ? get_added_work(machine) : std::pair(false, 0.0), target.prediction.time,
                        target.prediction.target_time, machine.unmeasured_load / machine.core_count);
    };
    std::optional<Target> best;
    visit_targets(model, session, source_step_time, [&](const Target& target) {
      if (target.machine != home && (!best || get_rank(target) < get_rank(*best))) best = target;
    });
    return best;
  }

  // Moves those that delay `home` and have a target where no session then needs max_time.
  void evict_neighbors(Plan& plan, MachineIndex home, double max_time) const {
    for (const Neighbor& neighbor : list_neighbors(plan.model, home)) {
      const double home_time = plan.model.get_machine(home).time;
      const double neighbor_time = plan.model.get_machine(neighbor.machine).step_time;
      // Further moves would only shift the CPU work to a machine that then ends later.
      const bool is_cpu_bound = plan.model.get_machine(home).is_cpu_bound();
      if (is_cpu_bound) max_time = std::min(max_time, home_time);
      const double safe_time = is_cpu_bound ? 0 : max_time - settings_.eviction_margin * run_time_;
      plan.model.remove_session(neighbor.session.get_load().session, neighbor.machine);
      const double gain = home_time - plan.model.get_machine(home).time;
      const double min_gain = settings_.min_eviction_gain * run_time_;
      const std::optional<Target> target =
          gain > min_gain ? find_target(plan.model, neighbor, neighbor_time, home, safe_time) : std::nullopt;
      if (target) {
        const double net_gain = gain * (1 - target->prediction.delay_share);
        // A small gain is not worth a target that an error of the prediction would make the slowest machine.
        const double margin =
            net_gain >= settings_.min_gain * run_time_ ? settings_.min_gain : settings_.eviction_margin;
        if (net_gain > min_gain && target->prediction.time <= max_time - margin * run_time_) {
          plan.add_move(neighbor.session, target->machine);
          plan.time = std::max(plan.time, target->prediction.time);
          continue;
        }
      }
      plan.model.add_session(neighbor.session, neighbor.machine);
    }
  }

  const ControlSettings& settings_;
  const TargetLister& list_targets_;
  const MachineIndex source_;
  const PlacementModel& model_;
  const ModeledSession slowest_;
  const double source_time_;
  const double run_time_;  // What the source would need for the whole tape.
};

}  // namespace

std::vector<PlannedMove> plan_moves(const ControlSettings& settings, const TargetLister& list_targets,
                                    MachineIndex source, PlacementModel& model) {
  Plan plan = MovePlanner(settings, list_targets, source, model).find_best_plan();
  model = std::move(plan.model);
  return std::move(plan.moves);
}

}  // namespace lomond
