#include "adapters/checks/check_stream.h"

#include "journal/last_record.h"
#include "runtime/entry_schema.h"

namespace lomond {

// clang-format off
template <> struct Schema<CheckPassed> : StructSchema<Positional{1},
    Field<1, &CheckPassed::profit>> {};

template <> struct Schema<OutputMismatch> : StructSchema<Positional{3},
    Field<1, &OutputMismatch::input_count>,
    Field<2, &OutputMismatch::output_index>,
    Field<3, &OutputMismatch::output>> {};

template <> struct Schema<InputMismatch> : StructSchema<Positional{2},
    Field<1, &InputMismatch::first_event_index>,
    Field<2, &InputMismatch::last_event_index>> {};

template <> struct Schema<ReportMismatch> : StructSchema<Positional{2},
    Field<1, &ReportMismatch::report_count>,
    Field<2, &ReportMismatch::reports>> {};

template <> struct Schema<CheckAborted> : StructSchema<Positional{1},
    Field<1, &CheckAborted::reason>> {};
// clang-format on

namespace {

constexpr std::uint32_t kCheckFormatVersion = 1;

using CheckRecord = std::variant<Bytes, CheckResult>;

Bytes encode_check_record(const CheckRecord& record) {
  Bytes encoding;
  PositionalEncoder(encoding).write(kCheckFormatVersion, record);
  return encoding;
}

CheckRecord decode_check_record(ByteSpan encoding) {
  PositionalDecoder decoder(encoding);
  if (const auto version = decoder.read<std::uint32_t>(); version != kCheckFormatVersion) {
    throw Error("a check's stream has format version {}; this program reads {}", version, kCheckFormatVersion);
  }
  return decoder.read_last<CheckRecord>();
}

}  // namespace

CheckWriter::CheckWriter(JournalStore& store, const std::string& stream)
    : sink_(store.open_sink(stream, StreamClass::kDependent)) {
  if (sink_->get_record_count() == 0) return;
  CheckRecord record = decode_check_record(read_last_record(store, stream, *sink_));
  if (auto* checkpoint = std::get_if<Bytes>(&record)) {
    checkpoint_ = std::move(*checkpoint);
  } else {
    sink_->seal_stream();
  }
}

void CheckWriter::write_checkpoint(Bytes checkpoint) {
  sink_->append_record(encode_check_record(std::move(checkpoint)));
}

void CheckWriter::write_result(const CheckResult& result) {
  sink_->append_record(encode_check_record(result));
  sink_->seal_stream();
}

std::optional<CheckResult> read_check_result(JournalStore& store, const std::string& stream) {
  const auto source = store.open_source(stream, 0, ReadMode::kCommitted);
  while (const auto encoding = source->read_record()) {
    CheckRecord record = decode_check_record(*encoding);
    if (auto* result = std::get_if<CheckResult>(&record)) return std::move(*result);
  }
  return std::nullopt;
}

}  // namespace lomond
