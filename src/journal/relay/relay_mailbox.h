// The memory that a relay shares with the processes that write through it. A strategy can write anything to it, which
// may fence its own stream or delay the others, but changes none of their records.
#pragma once

#include <atomic>

#include "journal/client/stream_writer.h"

#include "base/experiment.h"
namespace lomond::journal {

using MailboxIndex = std::uint32_t;
inline constexpr MailboxIndex kMaxMailboxCount = 1 << 16;

// The relay answers kRecordPart at once, and the others when the stream is committed.
enum class RelayRequest : std::uint8_t { kNone, kOpen, kRecordPart, kRecordEnd, kSeal };

// Belongs to one stream. One request is in flight at most, and the first one, kOpen, is made by the relay itself.
struct RelayMailbox {
  std::atomic<RelayRequest> request;  // The writer sets it after the payload, and the relay clears it after the reply.
  // The writer has been given its core before the reply, and polls for that. The relay sets this, and clears it after
  // the reply. A writer that clears it first sleeps again, and needs another wake-up.
  std::atomic<bool> has_early_turn;
  std::atomic<std::uint16_t> payload_size;
  std::atomic<double> progress;  // See RoundPolicy.
  Timestamp x_wake, x_post; bool x_critical;
  StreamWriter::Status status;
  Timestamp round_time;   // With a reply: when the record left the relay,
  Timestamp commit_time;  // and when the relay learnt of its commit.
  std::array<std::uint8_t, UINT16_MAX> payload;

  ByteSpan get_payload() const { return ByteSpan(payload).first(payload_size); }

  void post_request(RelayRequest type, ByteSpan bytes, double writer_progress) {
    std::ranges::copy(bytes, payload.begin());
    payload_size.store(bytes.size(), std::memory_order_relaxed);
    progress.store(writer_progress, std::memory_order_relaxed);
    request.store(type, std::memory_order_release);
  }
};

// Tells a relay which mailboxes have a new request.
struct RelayDoorbell {
  static constexpr double kAwake = -std::numeric_limits<double>::infinity();

  // The relay will find a request with at least this progress in time, without a wake-up.
  std::atomic<double> quiet_progress;
  std::array<std::atomic<std::uint64_t>, kMaxMailboxCount / 64> request_bits;

  // Returns true if the caller must wake the relay.
  bool announce_request(MailboxIndex index, double progress) {
    request_bits[index / 64].fetch_or(std::uint64_t{1} << index % 64);
    return progress < quiet_progress && quiet_progress.exchange(kAwake) != kAwake;
  }
};

}  // namespace lomond::journal
