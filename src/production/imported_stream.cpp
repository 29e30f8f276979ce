#include "production/imported_stream.h"

#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

constexpr std::size_t kImportedRecordSize = 64 << 10;

}  // namespace

ImportedStream::ImportedStream(JournalStore& store, std::string_view path, const SessionConfig& config)
    : sink_(store.open_sink(get_session_stream(path, config.strategy.name), StreamClass::kDependent)) {
  sink_->append_record(encode_session_header({config}));
}

void ImportedStream::add_order(Timestamp arrival_time, const ProductionOrder& order) {
  write_reports_before(arrival_time);
  if (order.output.message.has_new_token()) {
    if (order.label.text != ouch::Attribution().label) write_entry(order.label);
    write_entry(order.token);
  }
  const Output output = digests_.make_output(order.output);
  digests_.add_order(output);
  write_entry(output);
  write_entry(ArrivalStamp{arrival_time});
  limit_record();
}

void ImportedStream::add_report(const ReportInput& input) {
  write_reports_before(input.report.timestamp);
  waiting_reports_.push_back(input);
}

void ImportedStream::seal_stream() {
  write_reports_before(kNever);
  write_entry(Frontier{digests_.get_report_count()});
  write_entry(digests_.make_end());
  sink_->append_record(record_);
  sink_->seal_stream();
}

void ImportedStream::write_reports_before(Timestamp time) {
  for (; !waiting_reports_.empty() && waiting_reports_.front().get_delivery_time() < time;
       waiting_reports_.pop_front()) {
    if (digests_.is_mark_due()) write_entry(digests_.get_mark());
    digests_.add_report(waiting_reports_.front());
    write_entry(waiting_reports_.front());
    limit_record();
  }
}

void ImportedStream::write_entry(const SessionEntry& entry) { encode_session_entry(entry, record_); }

void ImportedStream::limit_record() {
  if (record_.size() < kImportedRecordSize) return;
  write_entry(Frontier{digests_.get_report_count()});
  sink_->append_record(record_);
  record_.clear();
}

}  // namespace lomond
