#include "format/rule_versions.h"

#include <fmt/core.h>

#include <array>

namespace lomond {
namespace {

struct RuleDefinition {
  std::string_view name;
  std::uint32_t RuleVersions::* version;
};

// Indexed by Rule.
constexpr auto kRuleDefinitions = std::to_array<RuleDefinition>({
    {"matching", &RuleVersions::matching},
    {"normalization", &RuleVersions::normalization},
    {"delay", &RuleVersions::delay},
    {"digest", &RuleVersions::digest},
    {"valuation", &RuleVersions::valuation},
    {"allocation", &RuleVersions::allocation},
    {"files", &RuleVersions::files},
});
static_assert(kRuleDefinitions.size() * sizeof(std::uint32_t) == sizeof(RuleVersions));

}  // namespace

std::string describe_rule_differences(const RuleVersions& left, const RuleVersions& right) {
  std::vector<Rule> rules(kRuleDefinitions.size());
  for (std::size_t index = 0; index < rules.size(); ++index) rules[index] = static_cast<Rule>(index);
  return describe_rule_differences(left, right, rules);
}

std::string describe_rule_differences(const RuleVersions& left, const RuleVersions& right,
                                      const std::vector<Rule>& rules) {
  std::string text;
  for (const Rule rule : rules) {
    const auto& [name, version] = kRuleDefinitions.at(static_cast<std::size_t>(rule));
    if (left.*version == right.*version) continue;
    text += fmt::format("{}{} (version {} and {})", text.empty() ? "" : ", ", name, left.*version, right.*version);
  }
  return text;
}

}  // namespace lomond
