// One input of a strategy, and the digests over inputs and outputs.
#pragma once

#include "base/hash.h"
#include "runtime/session_entries.h"

namespace lomond {

// Inputs with equal delivery times are delivered in this order.
enum class InputSource : std::uint8_t { kFeed, kReport, kTimer };

// The pointers are valid until the next input is taken.
struct Input {
  InputSource source = InputSource::kFeed;
  Timestamp delivery_time = 0;
  const MarketEvent* event = nullptr;  // Its instrument_id is the stock locate.
  const ReportInput* report = nullptr;
  TimerId timer_id = 0;
  bool ends_snapshot = false;  // `event` is the last of a late joiner's snapshot.
};

constexpr bool is_end_of_day(const Report& report) { return report.type == ReportType::kSystem && report.code == 'E'; }

// Returns one line for error messages.
std::string describe_input(const Input& input);

constexpr std::uint64_t fold_words(std::uint64_t digest, std::uint64_t first, std::uint64_t second) {
  const __uint128_t product =
      static_cast<__uint128_t>(first ^ digest ^ 0xA0761D6478BD642F) * (second ^ 0xE7037ED1A0B428DB);
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

std::uint64_t extend_digest(std::uint64_t digest, const Report& report);
std::uint64_t extend_digest(std::uint64_t digest, const TimedOrder& order);

// The fields of an event that the input digest covers. The compiler merges the parts of each word into one load.
[[gnu::always_inline]] inline std::array<std::uint64_t, 8> get_digest_words(const MarketEvent& event) {
  using Word = std::uint64_t;
  return {event.key,
          event.order_key,
          event.order_reference,
          event.price | Word{event.quantity} << 32,
          event.order_price | Word{event.removed_quantity} << 32,
          event.level_quantity | Word{event.bid_price} << 32,
          event.ask_price | Word{event.bid_quantity} << 32,
          event.ask_quantity | Word{event.instrument_id} << 32 | static_cast<Word>(event.type) << 48 |
              static_cast<Word>(event.side) << 56};
}

// Each step is a bijection of `digest`, so a difference is never lost in later inputs.
[[gnu::always_inline]] inline std::uint64_t extend_digest(std::uint64_t digest, const Input& input) {
  std::uint64_t hash = fold_words(static_cast<std::uint64_t>(input.source), input.timer_id << 2, input.delivery_time);
  if (input.source == InputSource::kFeed) {
    const auto words = get_digest_words(*input.event);
    hash = fold_words(fold_words(hash, words[0], words[1]), words[2], words[3]);
    hash += fold_words(fold_words(1, words[4], words[5]), words[6], words[7]);
  } else if (input.source == InputSource::kReport) {
    hash = extend_digest(hash, input.report->report);
  }
  return mix_bits(digest ^ hash);
}

}  // namespace lomond
