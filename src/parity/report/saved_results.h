// results.bin: the results of a run that is not final. A repeated command that cannot compute them again, because the
// journal is unreachable for example, still reports them.
#pragma once

#include "parity/report/run_verdicts.h"

namespace lomond {

// In the order of the spec.
using OptionalResults = std::vector<std::optional<StrategyResult>>;

class SavedResults {
 public:
  // `previous` may be null.
  SavedResults(const RunArchive& archive, const StoredOutcome* previous);

  // Every element is empty unless the file is intact, and from this run, program, [limits] and previous run.
  OptionalResults read_results() const;
  void write_results(const OptionalResults& results) const;
  void remove_results() const { std::filesystem::remove(path_); }

 private:
  Path path_;
  std::size_t strategy_count_;
  std::uint64_t checksum_seed_;
};

}  // namespace lomond
