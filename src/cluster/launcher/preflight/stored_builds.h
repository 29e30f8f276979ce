// Compares the strategies of a repeated command with the builds of its run.
#pragma once

#include "spec/run_archive.h"
#include "strategy_package/build_change.h"

namespace lomond {

class StoredBuilds {
 public:
  // output_directory need not hold a run.
  explicit StoredBuilds(Path output_directory);

  // Returns the run's strategy with the same name, or null.
  const StrategySpec* find_strategy(const StrategySpec& strategy) const;

  // Throws InputError if a file has been edited that a constructor has read and no snapshot has.
  void check_unarchived_files() const;
  // Keeps the stored build if only the constructor's own writes have changed it. Otherwise says why the command will be
  // refused.
  void compare_build(StrategySpec& strategy);

 private:
  Path output_directory_;
  std::map<std::string, StrategySpec> strategies_;
  std::map<std::pair<std::string, std::string>, std::optional<Path>> edited_files_;  // By the stored and the new name.
};

}  // namespace lomond
