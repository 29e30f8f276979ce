// One seeded run: a workload under random faults, and then a phase without faults in which everything must finish.
#pragma once

#include <cstdint>

namespace lomond::journal {

// With kRelayed, clients send each round to two replicas, relays also write, disks stall and pairs of nodes are cut.
enum class AppendMode : std::uint8_t { kSingleRecords, kBatches, kRelayed };

// Returns a digest of the run. Throws SafetyViolation for a wrong answer, and another exception for a broken
// invariant or a lack of progress.
std::uint64_t simulate_random_run(std::uint64_t seed, AppendMode append_mode = AppendMode::kSingleRecords);

// The same faults, after which one replica stops for good. The other two must then keep every commit and finish the
// streams, under all faults except a restart, which needs both peers.
void simulate_permanent_replica_loss(std::uint64_t seed, AppendMode append_mode);

// As above, but for good one replica's disk stalls, or it is paused, or some of its links are cut.
void simulate_gray_failure(std::uint64_t seed);

}  // namespace lomond::journal
