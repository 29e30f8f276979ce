#include "feed/feed_config.h"

#include <charconv>
#include <cmath>

#include "base/error.h"
#include "protocol/wire.h"

namespace lomond {
namespace {

constexpr std::size_t kTagSize = 7;
constexpr std::size_t kSessionNameSize = 10;

wire::Text<kTagSize> pad_tag(std::string_view run_tag) { return wire::pad_left<kTagSize>(run_tag, '0'); }

}  // namespace

Duration PacingClock::get_delay(Timestamp tape_time) const {
  const double delay = std::ceil(static_cast<double>(tape_time - get_tape_time()) / speed);
  return static_cast<Duration>(std::clamp(delay, 0.0, 10.0 * kMillisecond));
}

std::string get_session_name(std::string_view run_tag, PartitionId partition) {
  return fmt::format("{}{:03}", std::string_view(pad_tag(run_tag).data(), kTagSize), partition);
}

std::optional<PartitionId> parse_session_name(std::string_view run_tag, std::string_view name) {
  if (name.size() != kSessionNameSize || !name.starts_with({pad_tag(run_tag).data(), kTagSize})) return std::nullopt;
  PartitionId partition = 0;
  const char* end = name.data() + name.size();
  const bool is_valid = std::from_chars(&name[kTagSize], end, partition).ptr == end && partition < kPartitionCount;
  return is_valid ? std::optional(partition) : std::nullopt;
}

PartitionSet get_engine_partitions(std::uint32_t engine_index, std::uint32_t engine_count) {
  PartitionSet partitions;
  for (std::size_t partition = engine_index; partition < kPartitionCount; partition += engine_count) {
    partitions.set(partition);
  }
  return partitions;
}

Endpoint get_engine_group(const MulticastConfig& multicast, std::uint32_t engine_index) {
  return {multicast.first_group.address + engine_index, multicast.first_group.port};
}

}  // namespace lomond
