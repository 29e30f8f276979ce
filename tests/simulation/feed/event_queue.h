// What the feed's simulations share: their clock, their events and their rules of the wire.
#pragma once

#include <map>

#include "base/hash.h"
#include "feed/moldudp64/feed_messages.h"

namespace lomond {

using BranchCounts = std::map<std::string, std::uint64_t>;

template <typename Type>
Type choose_value(Random& random, std::initializer_list<Type> values) {
  return std::data(values)[random.draw_below(values.size())];
}

// Throws Error if the packet exceeds a 1,500-byte MTU or its blocks disagree with its header.
inline Bytes encode_packet(const moldudp64::Header& header, ByteSpan blocks) {
  Bytes packet;
  moldudp64::append_header(packet, header);
  append_bytes(packet, blocks);
  if (packet.size() > 1472 || !moldudp64::parse_packet(packet))
    throw Error("invalid packet of {} bytes", packet.size());
  return packet;
}

inline Bytes encode_rerequest(const moldudp64::Header& request) {
  Bytes datagram;
  moldudp64::append_header(datagram, request);
  return datagram;
}

class EventQueue {
 protected:
  // A timer that keeps at most one useful event in the queue.
  struct Wakeup {
    Timestamp time = kNever;
  };

  explicit EventQueue(std::uint64_t seed) : random_(seed) {}

  void run_next_event() {
    if (events_.empty() || now_ > 600 * kSecond) throw Error("the consumers are stuck at time {}", now_);
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }

  Timestamp draw_arrival_time() { return now_ + 20 * kMicrosecond + draw_duration(200 * kMicrosecond); }
  Duration draw_duration(Duration bound) { return static_cast<Duration>(random_.draw_below(bound)); }

  void schedule_wakeup(Wakeup& wakeup, Timestamp time, const std::function<void()>& handler) {
    if (time >= wakeup.time) return;
    wakeup.time = std::max(time, now_);
    events_.emplace(wakeup.time, [this, &wakeup, handler] {
      if (wakeup.time != now_) return;
      wakeup.time = kNever;
      handler();
    });
  }

  Random random_;
  std::multimap<Timestamp, std::function<void()>> events_;
  Timestamp now_ = 0;
};

}  // namespace lomond
