// Everything besides the tape that determines the result of one strategy on one path.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "book/slice.h"
#include "venue/limits.h"

namespace lomond {

inline constexpr Duration kMaxDelay = 60 * kSecond;

// Identifies content that is stored once for the whole run; see shared_inputs.h.
struct SharedInput {
  std::uint64_t hash = 0;
  std::uint64_t size = 0;

  auto operator<=>(const SharedInput&) const = default;
};

struct DelayDistribution {
  enum class Kind : std::uint8_t { kConstant, kLogUniform, kEmpirical, kTimed };

  Kind kind = Kind::kConstant;
  // kConstant: the delay. kLogUniform: minimum (>= 1) and maximum. kEmpirical: equally likely samples, sorted.
  // kTimed: the sorted times of day of the samples, then their delays.
  std::vector<Duration> values{0};
  std::optional<SharedInput> shared_samples;  // Replaces `values` if they are many.

  static DelayDistribution make_constant(Duration delay) { return {Kind::kConstant, {delay}}; }
  bool operator==(const DelayDistribution&) const = default;
};

struct EnvironmentConfig {
  DelayDistribution order_delay = DelayDistribution::make_constant(25 * kMicrosecond);
  DelayDistribution report_delay = DelayDistribution::make_constant(25 * kMicrosecond);
  DelayDistribution feed_delay = DelayDistribution::make_constant(20 * kMicrosecond);
  double feed_loss = 0;
  DelayDistribution recovery_delay = DelayDistribution::make_constant(500 * kMicrosecond);
  DelayDistribution timer_delay;
  Duration clock_offset = 0;
  DelayDistribution compute_delay;

  bool has_compute_delay() const { return compute_delay != DelayDistribution(); }
  bool operator==(const EnvironmentConfig&) const = default;
};

struct Parameter {
  std::string name;
  std::variant<bool, std::int64_t, double, std::string> value;
  std::optional<std::string> file_content;  // Present if `name` ends in `_file`.
  std::optional<SharedInput> shared_file;   // Replaces file_content if that is large.

  bool operator==(const Parameter&) const = default;
};

enum class StrategyKind : std::uint8_t { kBundled, kLibrary, kPython };

// A Python package that a constructor imports from outside its build and the standard library.
struct InstalledPackage {
  std::string name;
  std::uint64_t hash = 0;  // Of its code.

  bool operator==(const InstalledPackage&) const = default;
};

struct StrategyConfig {
  std::string name;  // 1 to 64 characters of [A-Za-z0-9_.-], starting with a letter or digit.
  StrategyKind kind = StrategyKind::kBundled;
  // The bundled type, or the name of the archived file in the run's builds/ directory, which includes its hash.
  std::string build;
  SymbolSelection symbols;
  std::vector<Parameter> parameters;
  Timestamp start_time = 0;  // If positive, the strategy joins by snapshot after the messages up to this time.
  std::vector<StartingPosition> starting_positions;
  std::int64_t maker_fee = 0;  // Millionths of a dollar per share; negative for a rebate.
  std::int64_t taker_fee = 0;
  std::uint64_t seed = 0;   // Of StrategyContext::draw_random.
  std::string random_name;  // If not empty, it selects the numbers of draw_random instead of `name`.
  std::vector<InstalledPackage> installed_packages;
  std::string python_executable;  // An absolute path, or empty for the default.

  const std::string& get_random_name() const { return random_name.empty() ? name : random_name; }
  bool operator==(const StrategyConfig&) const = default;
};

enum class ClockMode : std::uint8_t { kVirtual, kWall };

struct SessionConfig {
  StrategyConfig strategy;
  VenueLimits limits;
  EnvironmentConfig environment;
  std::uint64_t environment_seed = 0;
  ClockMode clock = ClockMode::kVirtual;
  std::string delay_name;  // If not empty, it selects the random delays instead of the strategy's name.

  // Whether times that the stream records replace the environment's delays.
  bool has_stamps() const { return clock == ClockMode::kWall; }
  const std::string& get_delay_name() const { return delay_name.empty() ? strategy.name : delay_name; }
  bool operator==(const SessionConfig&) const = default;
};

}  // namespace lomond
