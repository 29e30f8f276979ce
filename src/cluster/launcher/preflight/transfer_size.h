// The size of the builds and input files that each machine of a cluster receives in one frame.
#pragma once

#include <set>

#include "spec/run_spec.h"

namespace lomond {

// A file that several builds have counts once, as it does in the frame.
class TransferSize {
 public:
  explicit TransferSize(const RunSpec& spec);

  // `name` is that of the build in a run.
  void add_build(const StrategySpec& strategy, const Path& name, std::string_view content);
  // Throws InputError if the total exceeds what a cluster accepts.
  void check_limit() const;

 private:
  std::set<std::uint64_t> part_hashes_;
  std::size_t total_size_ = 0;
  std::pair<std::size_t, std::string> largest_build_;  // Its size and its strategy.
};

}  // namespace lomond
