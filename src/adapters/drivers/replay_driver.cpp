#include "adapters/drivers/replay_driver.h"

#include "runtime/stream/halt_error.h"

namespace lomond {

void ReplayDriver::recover_entry(const SessionEntry& entry) { ++recovered_counts_[entry.index()]; }

void ReplayDriver::drive_session() {
  const auto source = store_.open_source(original_stream_, 1, mode_);
  SessionDecoder session_decoder;
  std::uint64_t frontier = 0;
  std::optional<SessionEnd> end;
  SessionEntry entry;
  const auto add_input = [&](const SessionEntry& input) {
    if (std::uint64_t& count = recovered_counts_[input.index()]; count > 0) {
      --count;
    } else {
      session_->add_entry(input);
    }
  };
  while (!end) {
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
