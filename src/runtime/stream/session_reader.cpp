#include "runtime/stream/session_reader.h"

#include "base/hash.h"
#include "format/tagged_codec.h"
#include "runtime/stream/entry_schema.h"
#include "runtime/stream/shared_inputs.h"

namespace lomond {
namespace {

constexpr std::uint32_t kSessionFormatVersion = 7;
constexpr std::uint32_t kLastPositionalHeaderVersion = 2;

template <std::uint8_t kEntryIndex, typename Type>
struct PositionalEntry {
  static constexpr std::uint8_t kIndex = kEntryIndex;

  static void encode_entry(const Type& value, Bytes& record) { PositionalEncoder(record).write(kIndex, value); }
  static void decode_entry(PositionalDecoder& record, SessionEntry& entry) { record.read_into(entry.emplace<Type>()); }
};

template <std::uint8_t kEntryIndex, typename Type>
struct TaggedEntry {
  static constexpr std::uint8_t kIndex = kEntryIndex;

  static void encode_entry(const Type& value, Bytes& record) { Encoder(record).write(kIndex, encode_tagged(value)); }
  static void decode_entry(PositionalDecoder& record, SessionEntry& entry) {
    entry = decode_tagged<Type>(record.read<ByteSpan>());
  }
};

// A positional entry that only earlier format versions contain.
template <std::uint8_t kEntryIndex, typename Type>
struct ReadOnlyEntry : PositionalEntry<kEntryIndex, Type> {
  static void encode_entry() = delete;
};

template <typename... Entries>
struct EntryTable : Entries... {
  using Entries::encode_entry...;

  static void decode_entry(PositionalDecoder& record, SessionEntry& entry) {
    const auto index = record.read<std::uint8_t>();
    const bool is_known = ((index == Entries::kIndex && (Entries::decode_entry(record, entry), true)) || ...);
    if (!is_known) throw Error("malformed record: entry index {} is unknown", index);
  }
};

// The byte that precedes each entry. Never renumber or reuse an index; entry_context.cpp has further ones.
// clang-format off
using StoredEntries = EntryTable<
    PositionalEntry<0, Frontier>,
    PositionalEntry<1, Output>,
    PositionalEntry<2, ReportInput>,
    PositionalEntry<3, InheritedTimer>,
    PositionalEntry<4, DeliveryStamp>,
    PositionalEntry<5, ArrivalStamp>,
    PositionalEntry<6, Mark>,
    PositionalEntry<7, VenueCheckpoint>,
    PositionalEntry<8, ReplayPosition>,
    ReadOnlyEntry<9, SessionEnd>,
    PositionalEntry<10, ClientToken>,
    PositionalEntry<11, FrontierDigest>,
    PositionalEntry<12, SavedForecast>,
    TaggedEntry<13, SessionEnd>,
    PositionalEntry<14, SavedPrediction>,
    PositionalEntry<15, DeliveredReports>,
    PositionalEntry<16, PredictionMode>,
    PositionalEntry<30, ClientOrderLabel>,
    PositionalEntry<31, AccountQueryResponse>,
    PositionalEntry<40, CheckpointDigest>>;
// clang-format on

}  // namespace

std::string get_session_stream(std::string_view path, std::string_view strategy_name) {
  return fmt::format("{}/{}", path, strategy_name);
}

Bytes encode_session_header(const SessionHeader& header) {
  Bytes record = encode_value(kSessionFormatVersion);
  append_bytes(record, encode_tagged(header));
  return record;
}

SessionHeader decode_session_header(ByteSpan record) {
  Decoder decoder(record);
  const auto version = decoder.read<std::uint32_t>();
  if (version == 0 || version > kSessionFormatVersion) {
    throw Error("the session stream has format version {}; this program reads 1 to {}", version, kSessionFormatVersion);
  }
  const bool is_tagged = version > kLastPositionalHeaderVersion;
  const ByteSpan body = decoder.get_remainder();
  SessionHeader header = is_tagged ? decode_tagged<SessionHeader>(body) : decode_positional<SessionHeader>(body);
  if (!is_tagged) header.rules = RuleVersions();
  share_large_inputs(header.config);
  return header;
}

std::optional<SessionHeader> read_session_header(RecordSource& source) {
  const auto record = source.read_record();
  if (!record) return std::nullopt;
  return decode_session_header(*record);
}

void encode_session_entry(const SessionEntry& entry, Bytes& record) {
  std::visit([&](const auto& value) { StoredEntries::encode_entry(value, record); }, entry);
}

void decode_session_entry(Decoder& record, SessionEntry& entry) {
  PositionalDecoder decoder(record.get_remainder());
  StoredEntries::decode_entry(decoder, entry);
  record = Decoder(decoder.get_remainder());
}

std::uint64_t hash_output(const Output& output) {
  thread_local Bytes encoding;  // Keeps its capacity.
  encoding.clear();
  PositionalEncoder(encoding).write(output);
  return hash_bytes(encoding);
}

const SessionEntry* SessionReader::read_entry() {
  while (record_.is_at_end()) {
    const auto record = source_.read_record();
    if (!record) return nullptr;
    record_ = Decoder(*record);
  }
  decoder_.decode_entry(record_, entry_);
  return &entry_;
}

}  // namespace lomond
