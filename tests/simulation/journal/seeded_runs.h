// Runs a simulation with many seeds.
#pragma once

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "tests/simulation/journal/checked_clients.h"

namespace lomond::journal {

using SeededRun = std::function<void(std::uint64_t seed)>;

inline std::string reproduction_hint;

// Names the seed after an exception and after a failed check.
inline void simulate_seeds(const std::vector<std::uint64_t>& seeds, const SeededRun& simulate) {
  signal(SIGABRT, [](int) { std::ignore = write(STDERR_FILENO, reproduction_hint.data(), reproduction_hint.size()); });
  for (const std::uint64_t seed : seeds) {
    reproduction_hint = fmt::format("reproduce with LOMOND_FIRST_SEED={} LOMOND_SEED_COUNT=1\n", seed);
    EXPECT_NO_THROW(simulate(seed)) << reproduction_hint;
  }
  signal(SIGABRT, SIG_DFL);
}

// Only a wrong answer to a client counts. The product's own checks do not, and they stop only the child process.
inline bool violates_safety(std::uint64_t seed, const SeededRun& simulate) {
  constexpr int kViolationStatus = 42;
  const pid_t child_id = check_system_call(fork(), "fork");
  if (child_id == 0) {
    const rlimit core_size_limit{};
    setrlimit(RLIMIT_CORE, &core_size_limit);
    try {
      simulate(seed);
    } catch (const SafetyViolation& violation) {
      fmt::print(stderr, "seed {}: {}\n", seed, violation.what());
      _exit(kViolationStatus);
    } catch (const std::exception&) {
      _exit(EXIT_FAILURE);
    }
    _exit(EXIT_SUCCESS);
  }
  int status = 0;
  check_system_call(waitpid(child_id, &status, 0), "waitpid");
  return WIFEXITED(status) && WEXITSTATUS(status) == kViolationStatus;
}

inline std::optional<std::uint64_t> find_unsafe_seed(const SeededRun& simulate) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    if (violates_safety(seed, simulate)) return seed;
  }
  return std::nullopt;
}

}  // namespace lomond::journal
