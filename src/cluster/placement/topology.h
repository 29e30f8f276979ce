// The nodes of a run and the work of each. Every process derives the same topology from the run's record.
#pragma once

#include "spec/run_archive.h"

namespace lomond {

using NodeIndex = std::uint32_t;

inline constexpr NodeIndex kMaxNodeCount = 16'384;
// Journal nodes come first, so the replicas of group g have the indices 3g to 3g + 2.
inline constexpr NodeIndex kGroupSize = 3;

enum class Role : std::uint8_t { kJournal, kCoordinator, kSequencer, kEngine, kGateway, kHost, kPublisher };
inline constexpr std::array<std::string_view, 7> kRoleNames{"journal", "coordinator", "sequencer", "engine",
                                                            "gateway", "host",        "publisher"};
// The roles that a cluster file gives to machines. A publisher may run wherever a host may.
inline constexpr auto kMachineRoleNames = std::span(kRoleNames).first<6>();

// The last three are the checks of reconciliation. They follow the `sim` and `live` streams, on `replay` hosts.
// No host has a session of kAuditSim: the worker of kAuditLive runs both audits, and seals its own stream last.
enum class SessionPath : std::uint8_t { kLive, kSim, kReplay, kReplaySim, kAuditSim, kAuditLive };
inline constexpr std::array<std::string_view, 6> kSessionPathNames{"live",       "sim",       "replay",
                                                                   "replay-sim", "audit-sim", "audit-live"};

constexpr std::string_view get_name(Role role) { return kRoleNames[static_cast<std::size_t>(role)]; }
constexpr std::string_view get_name(SessionPath path) { return kSessionPathNames[static_cast<std::size_t>(path)]; }

inline constexpr std::array kHostPaths{SessionPath::kLive, SessionPath::kSim, SessionPath::kReplay};

constexpr bool has_dependent_steps(SessionPath path) { return path == SessionPath::kLive || path == SessionPath::kSim; }
constexpr bool is_audit(SessionPath path) { return path == SessionPath::kAuditLive; }
// Returns whether the path's workers match orders themselves.
constexpr bool needs_book_index(SessionPath path) {
  return path == SessionPath::kSim || path == SessionPath::kLive || is_audit(path);
}

// Returns kSim or kLive: the path itself, or the one that it follows.
constexpr SessionPath get_original_path(SessionPath path) {
  const bool is_sim = path == SessionPath::kSim || path == SessionPath::kReplaySim;
  return is_sim ? SessionPath::kSim : SessionPath::kLive;
}

struct SessionAssignment {
  SessionPath path = SessionPath::kLive;
  std::uint32_t strategy_index = 0;

  auto operator<=>(const SessionAssignment&) const = default;
};

struct NodeSpec {
  std::string name;  // "<role>-<role_index>".
  Role role = Role::kJournal;
  std::uint32_t role_index = 0;
  SessionPath path = SessionPath::kLive;    // Hosts only.
  std::vector<SessionAssignment> sessions;  // Hosts only.

  bool holds_window = false;  // Engines keep the slices that it needs: a live host, or a gateway of `lomond serve`.

  std::vector<std::uint32_t> gateway_indices;  // Hosts only: the gateways that its workers may use.
  std::optional<NodeIndex> live_host;          // Gateways and publishers: the node whose machine it should share.
  double load = 1;                             // For placement; see load_model.h.
  bool is_added_for_move = false;              // Its first process replaces none that has failed.
  bool reserves_machine = false;               // See wide_strategies.h.
};

// Sets `field` only if it is 0.
void set_default(std::uint32_t& field, std::uint64_t value, std::uint64_t minimum = 1,
                 std::uint64_t maximum = UINT32_MAX);

std::uint32_t count_default_hosts(std::size_t strategy_count);
// Replaces each 0 in spec.cluster with a value for this tape and machine.
void apply_default_shape(RunSpec& spec);

std::string get_stream(const RunSpec& spec, SessionAssignment session);
// Returns the index of the strategy's host among the hosts of `path`, which is one of kHostPaths.
std::uint32_t get_host_index(const RunSpec& spec, SessionAssignment session);

// The sessions of one machine, which share their rounds.
struct JournalWriter {
  std::optional<std::uint32_t> local_group;  // A group with a replica on that machine.
  std::uint32_t index = 0;                   // Among the writers without one.
};

// Balances the remote_writer_count writers without a local group over the shared groups.
void assign_journal_groups(RunSpec& spec, std::uint32_t remote_writer_count,
                           const std::function<JournalWriter(SessionAssignment)>& get_writer);
// For a run on one machine, where the hosts with the same index are one writer.
void assign_journal_groups(RunSpec& spec);

// Nodes are ordered by role. Hosts are ordered by path, so host-0 is a `live` host.
std::vector<NodeSpec> build_topology(const RunSpec& spec, RunKind kind);
inline std::vector<NodeSpec> build_topology(const RunRecord& record) {
  return build_topology(record.spec, record.kind);
}
// Requires a role other than kPublisher.
NodeIndex get_node_index(const ClusterShape& shape, Role role, std::uint32_t role_index);

}  // namespace lomond
