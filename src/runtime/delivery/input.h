// One input of a strategy, and the digests over inputs and outputs.
#pragma once

#include "base/hash.h"
#include "runtime/stream/session_entries.h"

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
  bool ends_snapshot = false;    // `event` is the last of a late joiner's snapshot.
  Timestamp timer_due_time = 0;  // On the wall clock, it precedes delivery_time.
  bool is_periodic_timer = false;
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
// Each step is a bijection of `digest`, so a difference is never lost in later inputs.
std::uint64_t extend_digest(std::uint64_t digest, const Input& input);

}  // namespace lomond
