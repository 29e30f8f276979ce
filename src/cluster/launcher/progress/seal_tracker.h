// Tells when all sessions and checks of a strategy are sealed, and no rebuild of a journal group may have changed that.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "cluster/agent/meters/machine_progress.h"
#include "cluster/controller/state/configuration.h"

namespace lomond {

class SealTracker {
 public:
  explicit SealTracker(std::span<const NodeSpec> nodes) {
    for (const NodeSpec& node : nodes) {
      for (const SessionAssignment& session : node.sessions) strategies_[session.strategy_index][session.path] = {};
    }
  }

  // A restarted host reports its sessions again.
  void add_seal(const SessionSeal& seal) {
    Session& session = strategies_[seal.session.strategy_index][seal.session.path];
    session.seal_version = std::max(session.seal_version, std::optional(seal.version));
    changed_indices_.insert(seal.session.strategy_index);
  }

  // Returns each strategy's index once between two calls of revoke_seals.
  std::vector<std::uint32_t> take_sealed_strategies() {
    const auto is_sealed = [](const auto& entry) { return entry.second.seal_version >= entry.second.rebuild_version; };
    std::vector<std::uint32_t> indices;
    for (const std::uint32_t index : std::exchange(changed_indices_, {})) {
      if (std::ranges::all_of(strategies_[index], is_sealed) && taken_indices_.insert(index).second)
        indices.push_back(index);
    }
    return indices;
  }

  // After a rebuild, every strategy is taken again. Each session of `rebuilds` first needs a seal of at least
  // that version.
  void revoke_seals(const std::vector<SessionRebuild>& rebuilds) {
    taken_indices_.clear();
    for (const auto& [session, version] : rebuilds)
      strategies_[session.strategy_index][session.path].rebuild_version = version;
    for (const auto& [index, sessions] : strategies_) changed_indices_.insert(index);
  }

  // The end of all sessions proves every seal, also if its last report was lost with a machine.
  void accept_revoked_seals() {
    for (auto& [index, sessions] : strategies_) {
      for (auto& [path, session] : sessions) {
        if (std::exchange(session.rebuild_version, 0) != 0) changed_indices_.insert(index);
      }
    }
  }

 private:
  struct Session {
    std::optional<AssignmentNumber> seal_version;  // The highest that a host has reported.
    AssignmentNumber rebuild_version = 0;
  };

  std::map<std::uint32_t, std::map<SessionPath, Session>> strategies_;
  std::set<std::uint32_t> changed_indices_;
  std::set<std::uint32_t> taken_indices_;
};

}  // namespace lomond
