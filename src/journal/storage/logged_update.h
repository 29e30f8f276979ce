// The updates in a frame of the write-ahead log. Each is complete by itself, so it survives damage to any other frame.
#pragma once

#include "base/codec.h"
#include "journal/storage/stream_log.h"

namespace lomond::journal {

struct LoggedUpdateView {
  StreamUpdate update;
  ByteSpan records;
};

// Appends the state of `log`, and its records from first_index on.
void append_logged_update(Bytes& output, const StreamLog& log, std::uint64_t first_index);
// The result points into the decoder's input. Throws Error if that is malformed.
LoggedUpdateView read_logged_update(Decoder& decoder);

}  // namespace lomond::journal
