// Collects a session's entries into records.
#pragma once

#include "journal/store.h"
#include "runtime/stream/session_reader.h"
#include "runtime/stream/staged_record.h"

namespace lomond {

class SessionWriter {
 public:
  explicit SessionWriter(RecordSink& sink) : sink_(sink) { reset_context(); }

  void write_entry(const SessionEntry& entry) {
    if (!context_.write_entry(entry, record_)) encode_session_entry(entry, record_);
  }

  // Lets a reader start at the next record. Requires that the open record is empty.
  void reset_context() { context_.write_reset(record_); }

  bool is_record_full() const { return record_.size() >= kTargetRecordSize; }

  void write_frontier(std::uint64_t input_count, std::uint64_t input_digest) {
    write_entry(FrontierDigest{static_cast<std::uint32_t>(input_digest)});
    write_entry(Frontier{input_count});
  }

  // Ends the record with a frontier and starts replicating it.
  void append_record(std::uint64_t input_count, std::uint64_t input_digest) {
    write_frontier(input_count, input_digest);
    sink_.append_record(record_);
    record_.clear();
    staged_progress_ = {};
  }

  // Stores what append_record would append, and keeps the record open. Appends one that is too large for that.
  void stage_record(StagedRecord& staged_record, DeliveredReports delivered_reports, std::uint64_t input_count,
                    std::uint64_t input_digest) {
    const std::size_t open_size = record_.size();
    write_entry(delivered_reports);
    write_frontier(input_count, input_digest);
    const bool is_too_large = record_.size() > StagedRecord::kMaxSize;
    if (is_too_large) sink_.append_record(record_);
    sink_.wait_for_commit();
    if (is_too_large) {
      staged_progress_ = {};
    } else {
      staged_record.store_record(sink_.get_record_count(), record_, open_size, staged_progress_);
    }
    record_.resize(is_too_large ? 0 : open_size);
  }

  void seal_session(const SessionEnd& end) {
    write_entry(end);
    sink_.append_record(record_);
    sink_.seal_stream();
  }

 private:
  static constexpr std::size_t kTargetRecordSize = 8 << 10;  // About a thousand entries.

  RecordSink& sink_;
  Bytes record_;
  StagedRecord::Progress staged_progress_;
  EntryContext context_;
};

}  // namespace lomond
