// The stream of a check that follows a session during a run: any checkpoints, and then the result.
#pragma once

#include "adapters/checks/check_result.h"
#include "journal/store.h"

namespace lomond {

class CheckWriter {
 public:
  // Takes over `stream`, and seals it if an earlier writer saved the result.
  CheckWriter(JournalStore& store, const std::string& stream);

  bool has_result() const { return sink_->is_sealed(); }
  // The last checkpoint of an earlier writer; empty if there is none.
  ByteSpan get_checkpoint() const { return checkpoint_; }
  void write_checkpoint(Bytes checkpoint);
  void write_result(const CheckResult& result);

 private:
  std::unique_ptr<RecordSink> sink_;
  Bytes checkpoint_;
};

// Returns nullopt unless the check has ended. Throws Error for a damaged stream.
std::optional<CheckResult> read_check_result(JournalStore& store, const std::string& stream);

}  // namespace lomond
