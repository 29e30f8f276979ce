// pending-results/: each strategy's result, until the run is final. A repeated command that cannot compute one again,
// because the journal is unreachable for example, still reports it.
#pragma once

#include "parity/report/strategy_result.h"

namespace lomond {

// Any thread may call any member. An I/O error throws nothing, because no verdict depends on these files.
class SavedResults {
 public:
  explicit SavedResults(const RunArchive& archive);

  // Returns nullopt unless the file is intact, and from this run, program and [limits].
  std::optional<StrategyResult> read_result(std::size_t strategy_index) const;
  void write_result(std::size_t strategy_index, const StrategyResult& result) const;
  void remove_results() const;

 private:
  Path get_result_path(std::size_t strategy_index) const { return directory_ / std::to_string(strategy_index); }

  Path directory_;
  std::uint64_t checksum_seed_;
};

}  // namespace lomond
