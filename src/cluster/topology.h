// The nodes of a run and the work of each. Every process derives the same topology from the run's record.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

using NodeIndex = std::uint32_t;

inline constexpr NodeIndex kMaxNodeCount = 4096;

enum class Role : std::uint8_t { kJournal, kCoordinator, kSequencer, kEngine, kGateway, kHost };
inline constexpr std::array<std::string_view, 6> kRoleNames{"journal", "coordinator", "sequencer",
                                                            "engine",  "gateway",     "host"};

// kRecheck and kReconcile run on `sim` hosts.
enum class SessionPath : std::uint8_t { kLive, kSim, kReplay, kRecheck, kReconcile };
inline constexpr std::array<std::string_view, 5> kSessionPathNames{"live", "sim", "replay", "recheck", "reconcile"};

constexpr std::string_view get_name(Role role) { return kRoleNames[static_cast<std::size_t>(role)]; }
constexpr std::string_view get_name(SessionPath path) { return kSessionPathNames[static_cast<std::size_t>(path)]; }

// Returns whether the path's hosts pass the feed to their workers in ticks, instead of in the journal's slices.
constexpr bool uses_ticks(SessionPath path, ClockMode clock) {
  return path == SessionPath::kLive && clock == ClockMode::kWall;
}

struct SessionAssignment {
  SessionPath path = SessionPath::kLive;
  std::uint32_t strategy_index = 0;
};

struct NodeSpec {
  std::string name;  // "<role>-<role_index>".
  Role role = Role::kJournal;
  std::uint32_t role_index = 0;
  SessionPath path = SessionPath::kLive;    // Hosts only.
  std::vector<SessionAssignment> sessions;  // Hosts only.

  bool holds_window = false;  // Engines keep the slices that it needs: a live host, or a gateway of `lomond serve`.
};

// Replaces each 0 in spec.cluster with a value for this tape and machine.
void apply_default_shape(RunSpec& spec);

// Nodes are ordered by role. Hosts are ordered by path, so host-0 is a `live` host.
std::vector<NodeSpec> build_topology(const RunRecord& record);
NodeIndex get_node_index(const ClusterShape& shape, Role role, std::uint32_t role_index);

}  // namespace lomond
