// The structure of a synthetic day: its instruments, and the time span and message count of each segment.
#pragma once

#include <vector>

#include "protocol/itch.h"
#include "tape/generator/tape_generator.h"

namespace lomond::generator {

// Position of an instrument by expected message count; 0 is the busiest.
using Rank = std::uint16_t;

enum class Action : std::uint8_t {
  kOrderFlow,
  kAfterHoursFlow,
  kSweepStart,
  kSweepContinuation,
  kImbalance,
  kSystemEvent,
  kListing,
  kTradingAction,
  kCrossingOrder,
  kCross,
  kCrossExecution,
};

// Asks an instrument for exactly one message, so that message counts are known before any book is simulated.
struct Instruction {
  Rank rank = 0;
  Action action = Action::kOrderFlow;
  char code = ' ';  // System event code, trading state or cross type.
};

struct InstrumentPlan {
  Symbol symbol;
  itch::StockLocate locate = 0;
  std::uint64_t seed = 0;
  double near_order_count = 0;  // Mean number of live orders near the inside, per side.
  double deep_order_count = 0;  // Mean number of other live orders, per side.
};

// An instrument that draws `share` of a segment's flow, in addition to its own part of the rest.
struct Leader {
  Rank rank = 0;
  double share = 0;
};

// A few thousand consecutive messages, which can be scheduled independently of all others.
struct Segment {
  Timestamp start_time = 0;
  Timestamp end_time = 0;
  std::vector<Instruction> script;  // The first messages. The others are drawn at random.
  Action flow_action = Action::kOrderFlow;
  std::optional<char> imbalance_cross_type;  // Set while imbalance messages are published.
  std::optional<Leader> leader;
  std::uint64_t first_message_index = 0;
  std::uint64_t message_count = 0;  // Includes the script.
  std::size_t listed_count = 0;     // Ranks below this are listed once the script has ended.
  std::uint64_t seed = 0;
};

struct DayPlan {
  std::vector<InstrumentPlan> instruments;  // By rank.
  std::vector<double> cumulative_weights;   // By rank.
  std::vector<Segment> segments;
};

// Throws InputError on invalid options.
DayPlan plan_day(const TapeOptions& options);

}  // namespace lomond::generator
