// A run spec after validation, with defaults applied and strategy lists expanded.
#pragma once

#include "io/file.h"
#include "journal/stream_groups.h"
#include "protocol/ouch_codec.h"
#include "runtime/stream/shared_inputs.h"

namespace lomond {

// [cluster]. No field changes a result. A 0 is replaced by a value that suits the machine and the tape.
struct ClusterShape {
  std::uint32_t engines = 0;
  std::uint32_t gateways = 0;
  std::uint32_t hosts = 0;  // Per path.
  std::uint32_t journal_groups = 0;
  std::uint32_t slice_messages = 0;
  std::uint32_t window_slices = 0;
  std::uint32_t checkpoint_slices = 0;       // Slices between checkpoints of books and strategies.
  bool is_unicast = false;                   // feed = "unicast" instead of "multicast".
  Duration failure_timeout = 10 * kSecond;   // A node that is silent for this long is replaced.
  Duration callback_timeout = 20 * kSecond;  // A strategy that spends this long in one call is halted.
  std::uint32_t strategy_memory_mib = 4096;
  std::uint32_t strategy_log_mib = 8;
  std::uint32_t batch_size = 0;  // The most strategies that run at once on one machine, in virtual time.
  // Predicted orders remove the commit from a step; see journal/decisions/predicted-orders.md. They suit a run that
  // waits for its busiest strategies. They are off by default, because a restart then assumes that a strategy is
  // deterministic, and because a predictor costs a backtest's CPU time and sees unsaved inputs.
  bool has_predictors = false;       // predictor
  std::string prediction_directory;  // --predict-from, as an absolute path. It takes precedence.

  // Not in the spec: the planner sets these, and the first two only when the run is created.
  std::vector<GroupAssignment> journal_assignments;
  std::uint32_t home_groups = 0;               // The last journal groups. Each stores the sessions of its own machines.
  std::uint32_t sim_hosts = 0;                 // Also of `replay`. With 0, `hosts` applies; otherwise only to `live`.
  std::uint32_t publishers = 0;                // If it is less than the number of `live` hosts, that applies.
  std::uint32_t idle_publishers = 0;           // The last publishers. Their machines have no `live` or `sim` host.
  std::vector<std::uint32_t> busy_publishers;  // Sorted. The run waits for their machines, so they forward no slices.

  std::uint32_t count_shared_groups() const { return journal_groups - home_groups; }
  StreamGroups get_stream_groups() const { return {journal_groups, journal_assignments, home_groups}; }
};

// Probabilities per feed packet and receiver.
struct PacketFaultRates {
  double loss = 0;                  // packet_loss
  double burst_loss = 0;            // packet_burst_loss: the probability that a burst starts.
  std::uint32_t burst_length = 20;  // packet_burst_length
  double duplication = 0;           // packet_duplication
  double reordering = 0;            // packet_reordering
};

enum class FaultAction : std::uint8_t {
  kKill,
  kKillWorker,  // Kills one worker of a host.
  kPause,
  kPartition,
  kBlockSend,     // A one-way partition.
  kBlockReceive,  // A one-way partition.
  kReset,
  kWipeDisk,  // This and the following apply to journal replicas only.
  kRollBackDisk,
  kSlowDisk,
  kPowerLoss,
  kStallDisk,
};

// [[faults.event]]
struct FaultEvent {
  FaultAction action = FaultAction::kKill;
  std::string node;             // A node name such as "engine-3", or a role, of which the seed selects one node.
  double progress = 0;          // The event fires when the live path has passed this share of the tape...
  Timestamp time = 0;           // ...and this tape time,
  Duration delay = 0;           // and this much wall time later.
  Duration duration = kSecond;  // Of a pause, partition or slow disk.
};

struct FaultConfig {
  PacketFaultRates packets;
  std::vector<FaultEvent> events;
  std::uint32_t random_events = 0;  // Further events that are drawn from `seed`.
  std::uint64_t seed = 0;           // Defaults to the run's seed.
};

// [wall]
struct WallClockConfig {
  double speed = 1;
  Timestamp start_time = 0;      // Strategies join at this tape time.
  Timestamp end_time = kNever;   // The tape ends before this time.
  Duration tick = kMillisecond;  // Real time between an engine's publications.
};

// [[session]]: an outside client of `lomond serve`.
struct OutsideSession {
  std::string username;
  std::string password_file;                     // Absolute path; empty if the password is generated.
  OuchVersion version = OuchVersion::kVersion4;  // protocol
};

struct SymbolLimit {
  Symbol symbol;
  Quantity limit = 0;

  bool operator==(const SymbolLimit&) const = default;
};

// [limits]. A value beyond its limit fails the run.
struct DivergenceLimits {
  std::optional<Quantity> max_position_difference;
  std::optional<Money> max_pnl_difference;
  std::optional<Quantity> max_peak_position;
  std::optional<Quantity> max_peak_open_orders;
  std::optional<Quantity> max_peak_position_difference;
  std::vector<SymbolLimit> max_peak_positions;  // Each replaces max_peak_position for its symbol.
  std::optional<Money> max_peak_notional;
  std::optional<std::int64_t> max_rejects;
  std::optional<std::int64_t> min_order_messages;

  std::optional<Quantity> find_position_limit(Symbol symbol) const {
    const auto entry = std::ranges::find(max_peak_positions, symbol, &SymbolLimit::symbol);
    return entry == max_peak_positions.end() ? max_peak_position : entry->limit;
  }
  bool operator==(const DivergenceLimits&) const = default;
};

// [firm.limits]. They apply to the sums over all sessions.
struct FirmLimits {
  std::optional<Quantity> max_peak_position;
  std::optional<Money> max_peak_notional;
  std::optional<std::int64_t> max_self_crosses;

  bool operator==(const FirmLimits&) const = default;
};

struct StrategySpec {
  SessionConfig sim;
  SessionConfig live;
  DivergenceLimits limits;
  std::string build_path;  // Absolute path of the library or Python file.
  std::string location;    // "file:line" of the entry, for messages.
  std::string base_name;   // The name before the expansion of lists.

  // On a cluster of machines: among the hosts of `live`, and among those of `sim` and of `replay`.
  std::optional<std::uint32_t> host_index;
  std::optional<std::uint32_t> sim_host_index;

  // The results of the checks before the run.
  std::vector<std::string> loaded_paths;     // The LoadTrace of its constructor.
  std::string rejection;                     // If not empty, its sessions halt at their start with this reason.
  bool has_constructor_failed = false;       // It is the cause of the rejection.
  bool is_trace_partial = false;             // The constructor neither returned nor threw.
  std::vector<std::string> library_imports;  // See PythonScript.

  std::optional<std::uint64_t> previous_step_count;  // Of `live` in the run that --previous names.
};

struct RunSpec {
  std::string text;       // The spec file, for the archive.
  std::string tape_path;  // Absolute.
  std::uint64_t seed = 0;
  ClockMode clock = ClockMode::kVirtual;
  WallClockConfig wall;
  ClusterShape cluster;
  FaultConfig faults;
  VenueLimits venue;
  double feed_loss = 0;  // Of the run's live environment. The live path drops this share of packets too.
  std::vector<StrategySpec> strategies;
  std::vector<OutsideSession> sessions;
  DivergenceLimits session_limits;  // The spec's [limits], for each of `sessions`.
  FirmLimits firm_limits;

  // Returns `wall` if it applies to the run, and otherwise the defaults, which cover the whole tape.
  WallClockConfig get_clock_config() const { return clock == ClockMode::kWall ? wall : WallClockConfig(); }
};

SharedInputSet list_shared_inputs(const RunSpec& spec);

// Command-line values that replace the spec's.
struct SpecOverrides {
  std::optional<Path> tape;
  std::optional<std::uint64_t> seed;
  std::optional<std::uint32_t> engines;
  std::vector<std::string> strategies;  // If not empty, only the matches of these patterns are kept.
  bool is_strategy_required = true;     // False for `lomond serve`.
  bool is_local_tape_required = true;
};

// Throws InputError with the file, the line and the likely fix.
RunSpec load_run_spec(const Path& path, const SpecOverrides& overrides);

}  // namespace lomond
