#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace lomond {

// The kinds of work among which a machine divides its cores. All but kBulk are parts of a dependent step.
enum class Stage : std::uint8_t {
  kCommit,   // Relays, replicas and their log writes.
  kVenue,    // Gateways, and the engines' match threads.
  kSession,  // The workers of `live` and `sim`.
  kBulk,     // Everything else, including a stage that has no core of its own.
};

template <typename Value>
struct StageArray : std::array<Value, static_cast<std::size_t>(Stage::kBulk) + 1> {
  Value& operator[](Stage stage) { return this->at(static_cast<std::size_t>(stage)); }
  const Value& operator[](Stage stage) const { return this->at(static_cast<std::size_t>(stage)); }
};

inline constexpr std::array kServiceStages{Stage::kCommit, Stage::kVenue};
inline constexpr std::array kStepStages{Stage::kCommit, Stage::kVenue, Stage::kSession};
// With fewer cores, polling on some costs more than it saves.
inline constexpr std::size_t kMinScheduledCoreCount = 5;

}  // namespace lomond
