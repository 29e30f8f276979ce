#include "adapters/checks/check_stream.h"

#include "journal/last_record.h"
#include "runtime/stream/entry_schema.h"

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

template <> struct Schema<ReplayFailure> : StructSchema<Positional{2},
    Field<1, &ReplayFailure::input_count>,
    Field<2, &ReplayFailure::reason>> {};

template <> struct Schema<RecordDigest> : StructSchema<Positional{2},
    Field<1, &RecordDigest::record_count>,
    Field<2, &RecordDigest::hash>> {};
// clang-format on

namespace {

constexpr std::uint32_t kCheckFormatVersion = 2;

struct CheckRecord {
  std::variant<Bytes, CheckResult> content;
  std::optional<RecordDigest> read_records;
};

Bytes encode_check_record(const CheckRecord& record) {
  Bytes encoding;
  PositionalEncoder(encoding).write(kCheckFormatVersion, *record.read_records, record.content);
  return encoding;
}

CheckRecord decode_check_record(ByteSpan encoding) {
  PositionalDecoder decoder(encoding);
  const auto version = decoder.read<std::uint32_t>();
  if (version == 0 || version > kCheckFormatVersion) {
    throw Error("a check's stream has format version {}; this program reads 1 to {}", version, kCheckFormatVersion);
  }
  CheckRecord record;
  if (version > 1) record.read_records = decoder.read<RecordDigest>();
  record.content = decoder.read_last<decltype(record.content)>();
  return record;
}

class DigestingSource final : public RecordSource {
 public:
  DigestingSource(std::unique_ptr<RecordSource> source, RecordDigest& digest)
      : source_(std::move(source)), digest_(digest) {}

  std::optional<ByteSpan> read_record() override {
    const std::optional<ByteSpan> record = source_->read_record();
    if (record) digest_.add_record(*record);
    return record;
  }

  bool is_sealed() const override { return source_->is_sealed(); }

 private:
  std::unique_ptr<RecordSource> source_;
  RecordDigest& digest_;
};

}  // namespace

CheckWriter::CheckWriter(JournalStore& store, const std::string& stream)
    : store_(store), sink_(store.open_sink(stream, StreamClass::kDependent)) {
  if (sink_->get_record_count() == 0) return;
  CheckRecord record = decode_check_record(read_last_record(store, stream, *sink_));
  if (std::holds_alternative<CheckResult>(record.content)) {
    sink_->seal_stream();
  } else if (record.read_records) {
    checkpoint_ = std::get<Bytes>(std::move(record.content));
    read_records_ = *record.read_records;
  }
}

std::unique_ptr<RecordSource> CheckWriter::open_session(const std::string& session_stream, ReadMode mode) {
  if (!checkpoint_.empty()) {
    RecordDigest digest;
    DigestingSource source(store_.open_source(session_stream, 0, ReadMode::kCommitted), digest);
    while (digest.record_count < read_records_.record_count && source.read_record()) {
    }
    if (digest != read_records_) {
      checkpoint_.clear();
      read_records_ = {};
    }
  }
  return std::make_unique<DigestingSource>(store_.open_source(session_stream, read_records_.record_count, mode),
                                           read_records_);
}

void CheckWriter::write_checkpoint(Bytes checkpoint) {
  sink_->append_record(encode_check_record({std::move(checkpoint), read_records_}));
}

void CheckWriter::write_result(const CheckResult& result) {
  sink_->append_record(encode_check_record({result, read_records_}));
  sink_->seal_stream();
}

std::optional<StoredCheck> read_check_result(JournalStore& store, const std::string& stream) {
  const auto source = store.open_source(stream, 0, ReadMode::kCommitted);
  while (const auto encoding = source->read_record()) {
    CheckRecord record = decode_check_record(*encoding);
    if (auto* result = std::get_if<CheckResult>(&record.content))
      return StoredCheck{std::move(*result), record.read_records};
  }
  return std::nullopt;
}

}  // namespace lomond
