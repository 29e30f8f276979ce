#include "production/capture/tcp_stream.h"

namespace lomond {
namespace {

constexpr std::size_t kWaitingSegmentOverhead = 128;

}  // namespace

std::int64_t TcpStream::get_position(std::uint32_t sequence) const {
  return next_ + static_cast<std::int32_t>(sequence - origin_.value_or(sequence) - static_cast<std::uint32_t>(next_));
}

void TcpStream::set_start(std::uint32_t sequence) {
  if (has_delivered_bytes()) return;
  origin_ = origin_.value_or(sequence);
  start_ = end_ = next_ = get_position(sequence);
}

void TcpStream::infer_start(std::uint32_t fallback_sequence) {
  set_start(waiting_.empty() ? fallback_sequence : *origin_ + static_cast<std::uint32_t>(waiting_.begin()->first));
}

bool TcpStream::covers_sequence(std::uint32_t sequence) const {
  return start_ && get_position(sequence) >= *start_ && get_position(sequence) <= next_;
}

void TcpStream::add_segment(std::uint32_t sequence, ByteSpan payload, std::size_t original_size, Timestamp time) {
  if (is_stopped_) return;
  origin_ = origin_.value_or(sequence);
  const std::int64_t position = get_position(sequence);
  end_ = std::max(end_, position + static_cast<std::int64_t>(original_size));
  if (payload.empty()) return;
  if (start_ && position <= next_) return deliver_bytes(position, payload, time);
  waiting_.emplace(position, WaitingSegment{{payload.begin(), payload.end()}, time});
  waiting_size_ += payload.size() + kWaitingSegmentOverhead;
}

bool TcpStream::deliver_waiting_segment() {
  if (!start_ || waiting_.empty() || waiting_.begin()->first > next_) return false;
  const auto node = waiting_.extract(waiting_.begin());
  waiting_size_ -= node.mapped().bytes.size() + kWaitingSegmentOverhead;
  deliver_bytes(node.key(), node.mapped().bytes, node.mapped().time);
  return true;
}

void TcpStream::deliver_bytes(std::int64_t position, ByteSpan bytes, Timestamp time) {
  if (position + std::ssize(bytes) <= next_) return;
  append_bytes(delivered_, bytes.subspan(next_ - position));
  next_ = position + std::ssize(bytes);
  delivery_time_ = std::max(delivery_time_, time);
}

std::optional<TcpStream::Hole> TcpStream::find_hole() const {
  if (is_stopped_ || !start_) return final_hole_;
  if (!waiting_.empty()) return Hole{next_ - *start_, waiting_.begin()->first - next_};
  // A FIN takes one sequence number. A missing last byte would leave an incomplete packet.
  if (end_ - next_ > (delivered_.empty() ? 1 : 0)) return Hole{next_ - *start_, end_ - next_};
  return std::nullopt;
}

void TcpStream::stop_delivery() {
  final_hole_ = find_hole();
  is_stopped_ = true;
  delivered_ = Bytes();
  waiting_.clear();
  waiting_size_ = 0;
}

}  // namespace lomond
