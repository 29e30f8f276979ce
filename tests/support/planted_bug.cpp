#include "base/planted_bug.h"

#include <sys/prctl.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <string>

namespace lomond {
namespace {

// Returns whether this process calls the venue only for the `sim` path or an audit.
bool is_reference_process() {
  std::ifstream command_line("/proc/self/cmdline");
  std::string subcommand;
  for (int index = 0; index < 2; ++index) std::getline(command_line, subcommand, '\0');
  return subcommand == "internal-worker" || subcommand == "internal-backtest" || subcommand == "internal-predictor" ||
         subcommand == "serve";
}

bool is_live_worker() {
  std::array<char, 16> thread_name{};
  prctl(PR_GET_NAME, thread_name.data());
  return std::string_view(thread_name.data()) == "lomond-live";
}

}  // namespace

bool is_bug_planted(std::string_view name) {
  const char* planted_name = std::getenv("LOMOND_PLANTED_BUG");
  if (planted_name == nullptr || name != planted_name) return false;
  if (name == "late_report" || name == "host_omits_fill") return is_live_worker();
  // A venue bug on both paths would be no divergence.
  const bool is_venue_bug = name == "wrong_fill_price" || name == "missing_fill" || name == "fill_twice";
  return !is_venue_bug || !is_reference_process();
}

}  // namespace lomond
