#include "parity/source/event_reader.h"

namespace lomond {

SessionEvent make_input_event(const Input& input, RecordedSession& session) {
  SessionEvent event{TimerInput{input.timer_id}, input.delivery_time, session.get_input_count() - 1};
  if (input.source == InputSource::kFeed) {
    event.content = *input.event;
    event.feed_symbol = session.get_symbol(input.event->instrument_id);
  } else if (input.source == InputSource::kReport) {
    event.content = *input.report;
  }
  return event;
}

EventReader::EventReader(const SessionScan& session, const Mark& start, std::unique_ptr<SliceSource> slices)
    : source_(session.open_records()),
      slices_(slices ? std::move(slices) : session.run->open_slices(session.get_config().strategy.symbols)),
      session_(*session.header, *source_, *slices_, start),
      report_count_(start.position.report_count) {}

const SessionEvent* EventReader::convert_event(RecordedSession::Event event) {
  if (std::holds_alternative<std::monostate>(event)) return nullptr;
  if (const auto* input = std::get_if<const Input*>(&event)) {
    set_input(**input);
  } else {
    set_output(*std::get<const Output*>(event));
  }
  return &event_;
}

void EventReader::set_input(const Input& input) {
  event_ = make_input_event(input, session_);
  if (input.source == InputSource::kReport) event_.report_sequence = ++report_count_;
}

void EventReader::set_output(const Output& output) {
  // An output records when its cause was really delivered, which exposes a lost or repeated input before a digest does.
  if (output.input_count > 0 && output.time != event_.time) {
    throw DigestMismatchError(get_verified_count(), output.input_count);
  }
  event_ = {output, output.time, get_event_index(output)};
}

}  // namespace lomond
