#include "parity/compare/checkpoint_cause.h"

#include "parity/compare/halt_cause.h"

namespace lomond {
namespace {

// Replays of one path share its heap fill, so they repeat a read of uninitialized memory. Random outputs can agree by
// chance, however many rounds there are, so the explanation names both causes.
constexpr std::size_t kAgreeingReplayCount = 2 * kPathNames.size();

// Returns the event at which a replay first differs from the session.
std::optional<std::uint64_t> get_mismatch_index(const CheckResult& result, const SessionScan& session) {
  if (const auto* outputs = std::get_if<OutputMismatch>(&result))
    return outputs->input_count - (outputs->input_count > 0);
  if (const auto* failure = std::get_if<ReplayFailure>(&result)) return failure->input_count;
  return std::holds_alternative<CheckPassed>(result) ? std::optional(session.input_count) : std::nullopt;
}

bool is_checkpoint_the_cause(const SessionScan& session, std::uint64_t event_index, const Replayer& replay_session) {
  // The stream then holds the outputs from before the restart, which the resumed strategy did not repeat.
  const bool is_in_recovery = has_diverged_in_recovery(session) && session.get_halt()->event_index == event_index;
  if (!is_in_recovery && (event_index >= session.input_count || is_reproduced_in_run(session))) return false;
  Bytes first_result;
  for (std::size_t index = 0; index < kAgreeingReplayCount; ++index) {
    const CheckResult result = replay_session(session, session, kPathNames[index % kPathNames.size()]);
    if (index == 0) first_result = encode_value(result);
    const std::optional<std::uint64_t> mismatch_index = get_mismatch_index(result, session);
    const bool agrees = is_in_recovery ? mismatch_index > event_index
                                       : mismatch_index == event_index && encode_value(result) == first_result;
    if (!agrees) return false;
  }
  return true;
}

}  // namespace

std::optional<CheckpointCause> explain_checkpoint(const SessionPair& sessions, std::uint64_t event_index,
                                                  const Replayer& replay_session) {
  for (const SessionScan* session : sessions) {
    if (!session->is_resumed() || !session->run->is_from_this_build()) continue;
    const std::vector<std::uint64_t>& checkpoints = session->end->restored_event_indices;
    if (checkpoints.front() > event_index) continue;
    try {
      if (!is_checkpoint_the_cause(*session, event_index, replay_session)) continue;
    } catch (const Error&) {
      continue;  // The divergence stands without this cause.
    }
    return CheckpointCause{
        session,
        fmt::format(
            "{} resumed from its checkpoint at event {}, and its outputs then differ from those of {} replays of the "
            "same inputs from on_start, which agree. "
            "Either on_save and on_load lose some of the strategy's state, or the strategy is nondeterministic.",
            session->label, *std::prev(std::ranges::upper_bound(checkpoints, event_index)), kAgreeingReplayCount)};
  }
  return std::nullopt;
}

}  // namespace lomond
