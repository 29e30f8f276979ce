// Reads the times at which the gateway received a wall-clock session's orders, one at a time.
#pragma once

#include "parity/source/session_scan.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

class ArrivalStampReader {
 public:
  // A replay sends no orders, so it has the stamps of the session that it follows.
  explicit ArrivalStampReader(const SessionScan& session)
      : ArrivalStampReader(session.run->get_store().open_source(
            get_session_stream(session.header->is_replay ? "live" : session.path, session.strategy_name), 1,
            ReadMode::kCommitted)) {}
  // `source` is positioned after the header.
  explicit ArrivalStampReader(std::unique_ptr<RecordSource> source) : source_(std::move(source)), reader_(*source_) {}

  // Returns the next order's stamp, or nullopt after the last. Throws Error for a damaged stream.
  std::optional<Timestamp> read_stamp() {
    while (const SessionEntry* entry = is_at_end_ ? nullptr : reader_.read_entry()) {
      if (const auto* stamp = std::get_if<ArrivalStamp>(entry)) return stamp->time;
      if (const auto* stamp = std::get_if<DeliveryStamp>(entry)) last_time_ = std::max(last_time_, stamp->time);
      if (const auto* report = std::get_if<ReportInput>(entry)) {
        last_time_ = std::max(last_time_, report->get_delivery_time());
      }
    }
    is_at_end_ = true;
    return std::nullopt;
  }

  // Returns the next stamp, unless it precedes its cause. An order that was in flight at a halt has none. It arrives at
  // modelled_time, but after every input, because the session would otherwise appear to have lost its report.
  Timestamp read_arrival_time(Timestamp send_time, Timestamp modelled_time) {
    const std::optional<Timestamp> stamp = read_stamp();
    return stamp ? std::max(*stamp, send_time + 1) : std::max(modelled_time, last_time_ + 1);
  }

 private:
  std::unique_ptr<RecordSource> source_;
  SessionReader reader_;
  Timestamp last_time_ = 0;  // Of the inputs that have been read.
  bool is_at_end_ = false;
};

}  // namespace lomond
