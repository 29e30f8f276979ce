// Decodes the entries of a session stream, without the feed.
#pragma once

#include "base/codec.h"
#include "journal/store.h"
#include "runtime/stream/entry_context.h"

namespace lomond {

// `path` is sim, live or replay, or that of a check, such as audit-live.
std::string get_session_stream(std::string_view path, std::string_view strategy_name);

Bytes encode_session_header(const SessionHeader& header);
// Throws Error for an unknown format version or a malformed record.
SessionHeader decode_session_header(ByteSpan record);
// Reads record 0. Returns nullopt if the stream is empty.
std::optional<SessionHeader> read_session_header(RecordSource& source);
// These two use the form that needs no context, which is valid in any record. Streams need a SessionDecoder.
void encode_session_entry(const SessionEntry& entry, Bytes& record);
void decode_session_entry(Decoder& record, SessionEntry& entry);
// Returns the hash of the entry's context-free encoding without its index. The output digest chains it.
std::uint64_t hash_output(const Output& output);

// Decodes one stream's entries in order, from record 1 or from a record that follows a checkpoint of the session.
struct SessionDecoder {
  EntryContext context;

  // Throws Error for a malformed entry.
  void decode_entry(Decoder& record, SessionEntry& entry) {
    if (!context.read_entry(record, entry)) decode_session_entry(record, entry);
  }
};

class SessionReader {
 public:
  // `source` is positioned after the header.
  explicit SessionReader(RecordSource& source) : source_(source) {}

  // Returns the next entry, valid until the next call, or nullptr at the end. Throws Error for a damaged stream.
  const SessionEntry* read_entry();

 private:
  RecordSource& source_;
  Decoder record_;
  SessionDecoder decoder_;
  SessionEntry entry_;
};

}  // namespace lomond
