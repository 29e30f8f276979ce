// Attributes a difference to the strategy, the venue or an adapter.
#pragma once

#include "parity/difference/first_difference.h"
#include "parity/difference/verdict.h"

namespace lomond {

// A real divergence.
struct Finding {
  // In order of decreasing detail.
  enum class Source : std::uint8_t { kEvent, kHalt, kResult };

  Verdict verdict = Verdict::kStrategy;
  std::string explanation;
  Difference difference;
  std::vector<Rule> rules;  // Another version of one of these could also produce the difference.
  Source source = Source::kEvent;
};

// Returns the first divergence that the two streams prove by their events. Unless is_same_environment, a difference
// that delays or a clock offset could explain proves nothing.
std::optional<Finding> explain_alignment(const SessionPair& sessions, const Alignment& alignment,
                                         bool is_same_environment);
// `profits` are what the two strategies make of the events of sessions[side], which has finished. Returns a divergence
// if they or the positions differ.
std::optional<Finding> explain_results(const SessionPair& sessions, std::size_t side, const Sides<Money>& profits);

// These take a difference of the named kind. `sessions` supplies the two sides' settings.
Finding explain_outputs(const SessionPair& sessions, Difference difference);
// `observation` is a sentence without its full stop.
Finding explain_strategy(const SessionPair& sessions, Difference difference, std::string observation);
Finding explain_feeds(const SessionPair& sessions, Difference difference);
Finding explain_misdelivery(const SessionScan& session, Difference difference, std::size_t side);

}  // namespace lomond
