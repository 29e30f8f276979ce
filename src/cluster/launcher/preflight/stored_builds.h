// Compares the strategies of a repeated command with the builds of its run.
#pragma once

#include "spec/run_archive.h"
#include "strategy_package/build_change.h"

namespace lomond {

class StoredBuilds {
 public:
  // output_directory need not hold a run. cluster_file is empty for a local command.
  StoredBuilds(Path output_directory, Path cluster_file);

  // Returns the run's strategy with the same name, or null.
  const StrategySpec* find_strategy(const StrategySpec& strategy) const;

  // Throws InputError if a file has been edited that a constructor reads from the real file system.
  void check_unarchived_files();
  // What this command's constructors have left in the run's own files is no edit either.
  void record_constructor_writes(const RunSpec& spec);
  // Keeps the stored build if only the run's own writes have changed it. Otherwise says why the command will be
  // refused.
  void compare_build(StrategySpec& strategy);

 private:
  BuildChange find_change(const StrategySpec& strategy, const std::string& stored_name);
  // Returns false for a local run.
  bool fetch_remote_writes();

  Path output_directory_;
  Path cluster_file_;
  std::uint64_t run_id_ = 0;
  std::map<std::string, StrategySpec> strategies_;
  WrittenFiles written_files_;
  bool has_remote_writes_ = false;
  std::map<std::pair<std::string, std::string>, BuildChange> changes_;  // By the stored and the new name.
};

}  // namespace lomond
