#include "runtime/delivery/input.h"

#include "base/codec.h"
#include "base/text/units.h"
#include "runtime/delivery/event_digest.h"

namespace lomond {
namespace {

template <typename... Fields>
std::uint64_t hash_fields(std::uint64_t digest, Fields... fields) {
  const std::array words{static_cast<std::uint64_t>(fields)...};
  return mix_bits(digest ^ hash_bytes({reinterpret_cast<const std::uint8_t*>(words.data()), sizeof(words)}));
}

}  // namespace

std::string describe_input(const Input& input) {
  const std::string time = format_time_of_day(input.delivery_time);
  if (input.source == InputSource::kTimer) return fmt::format("timer {} at {}", input.timer_id, time);
  if (input.source == InputSource::kReport) {
    return fmt::format("the report for order {} at {}", input.report->client_order_id, time);
  }
  return fmt::format("the feed message with timestamp {} and stock locate {}, delivered at {}",
                     format_time_of_day(input.event->get_exchange_timestamp()), input.event->instrument_id, time);
}

std::uint64_t extend_digest(std::uint64_t digest, const Report& report) {
  return hash_fields(digest, report.type, report.timestamp, report.token, report.previous_token,
                     report.symbol.get_bits(), report.side, report.shares, report.price, report.time_in_force,
                     report.display, report.code, report.reference);
}

std::uint64_t extend_digest(std::uint64_t digest, const TimedOrder& order) {
  const OrderMessage& message = order.message;
  return hash_fields(digest, order.arrival_time, message.action, message.token, message.existing_token,
                     message.symbol.get_bits(), message.side, message.shares, message.price, message.time_in_force,
                     message.display);
}

std::uint64_t extend_digest(std::uint64_t digest, const Input& input) {
  if (input.source == InputSource::kFeed) {
    return chain_event_hash(digest, hash_event_on_any_cpu(*input.event), input.delivery_time);
  }
  std::uint64_t hash = fold_words(static_cast<std::uint64_t>(input.source), input.timer_id << 2, input.delivery_time);
  if (input.source == InputSource::kReport) hash = extend_digest(hash, input.report->report);
  return mix_bits(digest ^ hash);
}

}  // namespace lomond
