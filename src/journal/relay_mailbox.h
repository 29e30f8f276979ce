// The memory that a CommitRelay shares with the process that writes one stream. One request is in flight at most.
#pragma once

#include "io/futex.h"
#include "journal/stream_writer.h"

namespace lomond::journal {

// The relay answers kRecordPart at once, and the others when the stream is committed.
enum class RelayRequest : std::uint8_t { kNone, kOpen, kRecordPart, kRecordEnd, kSeal };

struct RelayMailbox {
  static constexpr int kNotWaiting = -1;

  std::atomic<RelayRequest> request;  // The writer sets it after the payload, and the relay clears it after the reply.
  std::atomic<bool> is_polled;        // The relay will find the next request without a wake-up.
  std::atomic<int> waiting_core;      // On which the writer sleeps until the reply, or kNotWaiting.
  Futex reply_signal;

  StreamWriter::Phase phase;
  bool is_sealed;
  std::uint64_t record_count;

  std::atomic<std::uint16_t> payload_size;
  std::array<std::uint8_t, UINT16_MAX> payload;
};

}  // namespace lomond::journal
