// The versions of the rules that determine a run's results. Every run and every session records them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace lomond {

// Version 1 of each rule is that of the runs which did not record it.
struct RuleVersions {
  std::uint32_t matching = 1;       // The reports that the venue produces from a tape and a session's orders.
  std::uint32_t normalization = 1;  // The market events of a tape and of a snapshot, and their callbacks.
  std::uint32_t delay = 1;          // The delays and losses that an environment and its seed produce.
  std::uint32_t digest = 1;         // The digests of inputs and outputs.
  std::uint32_t valuation = 1;      // The prices at which P&L values positions.
  std::uint32_t allocation = 1;     // The order of the addresses of a strategy's heap blocks.
  std::uint32_t files = 1;          // The working directory of a strategy's process.

  bool operator==(const RuleVersions&) const = default;
};

// The rules of this program. Increment a rule in each release that changes its result for any input. Readers rebuild a
// stored session's inputs with its normalization, delay and digest rules, so keep the older versions of those three and
// select them by SessionHeader::rules.
inline constexpr RuleVersions kCurrentRules{
    .matching = 5,
    .normalization = 2,
    .delay = 1,
    .digest = 2,
    .valuation = 4,
    .allocation = 2,
    .files = 2,
};

// Covers the state that only a resumed run reads: checkpoints of sessions, trading contexts, bundled strategies and the
// venue. Increment it in each release that changes one of their layouts. A run with another version does not resume.
inline constexpr std::uint32_t kRecoveryStateVersion = 7;

enum class Rule : std::uint8_t { kMatching, kNormalization, kDelay, kDigest, kValuation, kAllocation, kFiles };

// Returns the rules whose versions differ, such as "matching (version 1 and 2), valuation (version 1 and 2)", or an
// empty string. Pass kCurrentRules to compare a run with this program.
std::string describe_rule_differences(const RuleVersions& left, const RuleVersions& right);
// Considers only `rules`.
std::string describe_rule_differences(const RuleVersions& left, const RuleVersions& right,
                                      const std::vector<Rule>& rules);

}  // namespace lomond
