// Tells when all sessions and checks of a strategy are sealed.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "cluster/placement/topology.h"

namespace lomond {

class SealTracker {
 public:
  explicit SealTracker(std::span<const NodeSpec> nodes) {
    for (const NodeSpec& node : nodes) {
      for (const SessionAssignment& session : node.sessions) open_paths_[session.strategy_index].insert(session.path);
    }
  }

  // A restarted host reports its sessions again.
  void add_seal(const SessionAssignment& session) {
    std::set<SessionPath>& paths = open_paths_[session.strategy_index];
    if (paths.erase(session.path) > 0 && paths.empty()) sealed_indices_.push_back(session.strategy_index);
  }

  // Returns each strategy's index once.
  std::vector<std::uint32_t> take_sealed_strategies() { return std::exchange(sealed_indices_, {}); }

  // The next call of take_sealed_strategies returns every sealed strategy.
  void restore_taken_strategies() {
    sealed_indices_.clear();
    for (const auto& [strategy_index, paths] : open_paths_) {
      if (paths.empty()) sealed_indices_.push_back(strategy_index);
    }
  }

 private:
  std::map<std::uint32_t, std::set<SessionPath>> open_paths_;
  std::vector<std::uint32_t> sealed_indices_;
};

}  // namespace lomond
