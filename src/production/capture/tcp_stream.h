// Reassembles one direction of a captured TCP connection; see journal/decisions/production-import.md.
#pragma once

#include <map>
#include <optional>

#include "base/bytes.h"
#include "lomond/types.h"

namespace lomond {

class TcpStream {
 public:
  // Bytes that were sent, but that the capture lacks.
  struct Hole {
    std::int64_t offset = 0;  // From the start of the stream.
    std::int64_t size = 0;
  };

  // Makes `sequence` that of the first byte. It has no effect once a byte has been delivered.
  void set_start(std::uint32_t sequence);
  // For a capture without the handshake: starts at the first byte so far, or else at fallback_sequence.
  void infer_start(std::uint32_t fallback_sequence);
  bool has_start() const { return start_.has_value(); }
  bool has_delivered_bytes() const { return start_ && next_ > *start_; }
  // Whether `sequence` is that of a delivered byte or the next one.
  bool covers_sequence(std::uint32_t sequence) const;

  // original_size exceeds that of `payload` if the snapshot length has truncated it.
  void add_segment(std::uint32_t sequence, ByteSpan payload, std::size_t original_size, Timestamp time);
  void add_acknowledgement(std::uint32_t sequence) { add_segment(sequence, {}, 0, 0); }

  // Moves the next segment that waited for the start or for a retransmission to the delivered bytes. Returns false if
  // there is none.
  bool deliver_waiting_segment();
  ByteSpan get_delivered_bytes() const { return delivered_; }
  void consume_bytes(std::size_t size) { delivered_.erase(delivered_.begin(), delivered_.begin() + size); }
  // When the last delivered byte could be read.
  Timestamp get_delivery_time() const { return delivery_time_; }

  std::size_t get_buffered_size() const { return delivered_.size() + waiting_size_; }
  std::optional<Hole> find_hole() const;
  // Frees the buffers. Later segments are ignored.
  void stop_delivery();

 private:
  struct WaitingSegment {
    Bytes bytes;
    Timestamp time = 0;
  };

  // Positions count bytes from the first sequence number that was seen, and do not wrap.
  std::int64_t get_position(std::uint32_t sequence) const;
  void deliver_bytes(std::int64_t position, ByteSpan bytes, Timestamp time);

  std::optional<std::uint32_t> origin_;
  std::optional<std::int64_t> start_;
  std::int64_t next_ = 0;
  std::int64_t end_ = 0;  // As far as either side has shown.
  std::optional<Hole> final_hole_;
  bool is_stopped_ = false;
  Bytes delivered_;
  Timestamp delivery_time_ = 0;
  std::multimap<std::int64_t, WaitingSegment> waiting_;
  std::size_t waiting_size_ = 0;
};

}  // namespace lomond
