// The six verdicts. docs/reference/verdicts.md defines them.
#pragma once

#include <optional>

#include "lomond/types.h"

namespace lomond {

// In order of increasing severity.
enum class Verdict : std::uint8_t { kIdentical, kEnvironment, kIncomplete, kAdapter, kVenue, kStrategy };

inline constexpr std::array<std::string_view, 6> kVerdictNames{"identical", "environment", "incomplete",
                                                               "adapter",   "venue",       "strategy"};

constexpr std::string_view get_verdict_name(Verdict verdict) { return kVerdictNames[static_cast<int>(verdict)]; }
constexpr bool is_real_divergence(Verdict verdict) { return verdict > Verdict::kIncomplete; }

}  // namespace lomond
