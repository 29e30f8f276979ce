// One seeded run: a workload under random faults, and then a phase without faults in which everything must finish.
#pragma once

#include <cstdint>

namespace lomond::journal {

enum class AppendMode : std::uint8_t { kSingleRecords, kBatches };

// Returns a digest of the run. Throws SafetyViolation for a wrong answer, and another exception for a broken
// invariant or a lack of progress.
std::uint64_t simulate_random_run(std::uint64_t seed, AppendMode append_mode = AppendMode::kSingleRecords);

}  // namespace lomond::journal
