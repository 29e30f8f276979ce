// The stream of a check that follows a session during a run: any checkpoints, and then the result.
#pragma once

#include "adapters/checks/check_result.h"
#include "adapters/checks/record_digest.h"
#include "journal/store.h"

namespace lomond {

class CheckWriter {
 public:
  // Takes over `stream`, and seals it if an earlier writer saved the result.
  CheckWriter(JournalStore& store, const std::string& stream);

  bool has_result() const { return sink_->is_sealed(); }
  // The last checkpoint of an earlier writer; empty if there is none. Requires open_session.
  ByteSpan get_checkpoint() const { return checkpoint_; }
  // Opens the checked session's stream after the records that the checkpoint covers. It first discards the checkpoint
  // if those records have been lost or recomputed. Each later checkpoint, and the
  // result, stores the digest of the records that were read up to then. The writer outlives the source.
  std::unique_ptr<RecordSource> open_session(const std::string& session_stream, ReadMode mode);
  void write_checkpoint(Bytes checkpoint);
  void write_result(const CheckResult& result);

 private:
  JournalStore& store_;
  std::unique_ptr<RecordSink> sink_;
  Bytes checkpoint_;
  RecordDigest read_records_;
};

struct StoredCheck {
  CheckResult result;
  std::optional<RecordDigest> read_records;  // Format version 1 lacks it.
};

// Returns nullopt unless the check has ended. Throws Error for a damaged stream.
std::optional<StoredCheck> read_check_result(JournalStore& store, const std::string& stream);

}  // namespace lomond
