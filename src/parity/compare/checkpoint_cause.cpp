#include "parity/compare/checkpoint_cause.h"

namespace lomond {
namespace {

// Returns the first event at which the session differs from two equal replays that start at on_start.
std::optional<std::uint64_t> find_resumed_difference(const SessionScan& session, const Replayer& replay_session) {
  const CheckResult result = replay_session(session, session);
  // The stream then holds the outputs from before the restart, which the resumed strategy did not repeat.
  if (const Halt* halt = session.get_halt(); halt != nullptr && halt->cause == HaltCause::kNondeterminism) {
    if (std::holds_alternative<CheckPassed>(result)) return halt->event_index;
  }
  const auto* first = std::get_if<OutputMismatch>(&result);
  if (first == nullptr || first->input_count == 0) return std::nullopt;
  const CheckResult second_result = replay_session(session, session);
  const auto* second = std::get_if<OutputMismatch>(&second_result);
  const bool is_repeatable = second != nullptr && first->input_count == second->input_count &&
                             first->output_index == second->output_index && first->output == second->output;
  return is_repeatable ? std::optional(first->input_count - 1) : std::nullopt;
}

}  // namespace

std::optional<std::string> explain_checkpoint(const SessionPair& sessions, std::uint64_t event_index,
                                              const Replayer& replay_session) {
  for (const SessionScan* session : sessions) {
    if (!session->is_resumed() || !session->run->is_from_this_build()) continue;
    const std::vector<std::uint64_t>& checkpoints = session->end->restored_event_indices;
    if (checkpoints.front() > event_index) continue;
    try {
      if (find_resumed_difference(*session, replay_session) != event_index) continue;
    } catch (const Error&) {
      continue;  // The divergence stands without this cause.
    }
    return fmt::format(
        "{} resumed from its checkpoint at event {}, and its outputs then differ from those that the same inputs "
        "produce from on_start. on_save and on_load do not carry the strategy's whole state.",
        session->label, *std::prev(std::ranges::upper_bound(checkpoints, event_index)));
  }
  return std::nullopt;
}

}  // namespace lomond
