// Imposes seeded loss, duplication and reordering on received packets.
#pragma once

#include "base/counters.h"
#include "base/hash.h"
#include "feed/feed_config.h"

namespace lomond {

class PacketFaultInjector {
 public:
  // Injectors with different stream_index values draw independently.
  PacketFaultInjector(const PacketFaultConfig& config, std::uint64_t stream_index)
      : config_(config), random_(draw_random(config.seed, stream_index)) {}

  // Calls deliver_packet any number of times. A reordered packet follows the next one that is delivered.
  template <typename Handler>
  void pass_packet(ByteSpan packet, const Handler& deliver_packet) {
    if (burst_remainder_ == 0 && random_.draw_boolean(config_.burst_loss)) burst_remainder_ = config_.burst_length;
    if (burst_remainder_ > 0 || random_.draw_boolean(config_.loss)) {
      if (burst_remainder_ > 0) --burst_remainder_;
      ++packets_dropped_;
    } else if (delayed_packet_.empty() && random_.draw_boolean(config_.reordering)) {
      append_bytes(delayed_packet_, packet);
    } else {
      deliver_packet(packet);
      if (random_.draw_boolean(config_.duplication)) deliver_packet(packet);
      if (!delayed_packet_.empty()) deliver_packet(ByteSpan(delayed_packet_));
      delayed_packet_.clear();
    }
  }

 private:
  PacketFaultConfig config_;
  Random random_;
  std::uint32_t burst_remainder_ = 0;
  Bytes delayed_packet_;
  Counter& packets_dropped_ = get_counter("packets_dropped");
};

}  // namespace lomond
