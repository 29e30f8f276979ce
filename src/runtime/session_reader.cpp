#include "runtime/session_reader.h"

namespace lomond {

std::string get_session_stream(std::string_view path, std::string_view strategy_name) {
  return fmt::format("{}/{}", path, strategy_name);
}

Bytes encode_session_header(const SessionHeader& header) { return encode_value(kSessionFormatVersion, header); }

std::optional<SessionHeader> read_session_header(RecordSource& source) {
  const auto record = source.read_record();
  if (!record) return std::nullopt;
  Decoder decoder(*record);
  if (const auto version = decoder.read<std::uint32_t>(); version == 0 || version > kSessionFormatVersion) {
    throw Error("the session stream has format version {}; this program reads 1 to {}", version, kSessionFormatVersion);
  }
  return decoder.read<SessionHeader>();
}

void encode_session_entry(const SessionEntry& entry, Bytes& record) { Encoder(record).write(entry); }

void decode_session_entry(Decoder& record, SessionEntry& entry) { record.read_into(entry); }

const SessionEntry* SessionReader::read_entry() {
  while (record_.is_at_end()) {
    const auto record = source_.read_record();
    if (!record) return nullptr;
    record_ = Decoder(*record);
  }
  decode_session_entry(record_, entry_);
  return &entry_;
}

}  // namespace lomond
