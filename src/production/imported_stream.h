// Writes an imported session as the stream of an outside client.
#pragma once

#include <deque>

#include "adapters/session/client_digests.h"
#include "journal/store.h"
#include "production/production_session.h"

namespace lomond {

// Takes orders and reports in the venue's time order.
class ImportedStream {
 public:
  ImportedStream(JournalStore& store, std::string_view path, const SessionConfig& config);

  void add_order(Timestamp arrival_time, const ProductionOrder& order);
  void add_report(const ReportInput& input);
  void seal_stream();

 private:
  void write_reports_before(Timestamp time);
  void write_entry(const SessionEntry& entry);
  void limit_record();

  std::unique_ptr<RecordSink> sink_;
  ClientDigests digests_{0};
  // An order arrives after the delivery of every report that precedes it in the stream, so the newest ones wait.
  std::deque<ReportInput> waiting_reports_;
  Bytes record_;
};

}  // namespace lomond
