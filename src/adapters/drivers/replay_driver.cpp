#include "adapters/drivers/replay_driver.h"

#include "runtime/stream/halt_error.h"

namespace lomond {

void ReplayDriver::recover_entry(const SessionEntry& entry) {
  if (const auto* position = std::get_if<ReplayPosition>(&entry)) position_ = *position;
}

void ReplayDriver::drive_session() {
  const auto source = store_.open_source(original_stream_, 1, mode_);
  SessionDecoder session_decoder;
  // After a recovery, the consumed records are read again for their context, frontier and end.
  std::uint64_t record_index = 1;
  const auto is_consumed = [&] { return record_index < position_.record_count; };
  std::uint64_t frontier = 0;
  std::optional<SessionEnd> end;
  SessionEntry entry;
  const auto add_input = [&](const SessionEntry& input) {
    if (!is_consumed()) session_->add_entry(input);
  };
  for (; !end; ++record_index) {
    const auto record = source->read_record();
    if (!record) throw HaltError(HaltCause::kAdapter, "stream {} is unfinished", original_stream_);
    for (Decoder decoder(*record); !decoder.is_at_end();) {
      session_decoder.decode_entry(decoder, entry);
      std::visit(
          Overloaded{[&](const ReportInput&) { add_input(entry); }, [&](const DeliveryStamp&) { add_input(entry); },
                     [&](const Output& output) {
                       if (std::holds_alternative<TimerOutput>(output.command)) add_input(InheritedTimer{output});
                     },
                     [&](const Frontier& value) { frontier = value.input_count; },
                     [&](const SessionEnd& value) { end = value; }, [](const auto&) {}},
          entry);
    }
    if (!is_consumed()) session_->add_entry(position_ = {position_.record_count + 1});
    while (session_->deliver_inputs(kNever, frontier)) {
    }
  }
  if (end->halt) {
    const HaltError error(end->halt->cause, "{}", end->halt->reason);
    if (!end->halt->is_at_input) throw HaltError(error);
    session_->get_queue().take_input(kNever);  // The halt counts it if it is a report.
    throw InputHaltError(error);
  }
  if (session_->get_queue().take_input(kNever) != nullptr)
    throw HaltError(HaltCause::kMisdelivery, "stream {} ends before its last input", original_stream_);
}

}  // namespace lomond
