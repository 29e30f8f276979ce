#include "journal/stream_state.h"

#include <algorithm>

#include "base/error.h"
#include "base/text/text.h"

namespace lomond::journal {
namespace {

std::uint64_t get_epoch_end(const StreamState& state, std::size_t history_index) {
  return history_index + 1 < state.history.size() ? state.history[history_index + 1].length : state.get_length();
}

bool is_vote(const StreamState& state) { return state.get_position().epoch == state.fence_epoch; }

}  // namespace

// An epoch has one writer, so two logs that contain it are equal for as long as both stay in it.
std::uint64_t get_common_length(const StreamState& left, const StreamState& right) {
  for (std::size_t index = std::min(left.history.size(), right.history.size()); index-- > 0;) {
    if (left.history[index].epoch == right.history[index].epoch) {
      return std::min(get_epoch_end(left, index), get_epoch_end(right, index));
    }
  }
  return 0;
}

void merge_commit_length(StreamState& state, const StreamState& other) {
  if (other.commit_length <= state.commit_length) return;
  state.commit_length = std::max(state.commit_length, std::min(other.commit_length, get_common_length(state, other)));
}

CommittedPrefix prove_commits(std::span<StreamState* const> copies) {
  for (StreamState* state : copies) {
    for (const StreamState* other : copies) {
      if (other != state && is_vote(*state) && is_vote(*other) && state->fence_epoch == other->fence_epoch) {
        state->commit_length = std::max(state->commit_length, get_common_length(*state, *other));
      }
    }
  }
  // A writer seals only committed records.
  StreamState& greatest = **std::ranges::max_element(copies, {}, &StreamState::get_position);
  if (greatest.is_sealed()) greatest.commit_length = greatest.get_length();

  std::uint64_t length = 0;
  for (StreamState* state : copies) {
    for (const StreamState* other : copies) merge_commit_length(*state, *other);
    length = std::max({length, state->commit_length, state->expected_length});
  }
  if (greatest.is_sealed() && greatest.get_length() == length) return {greatest.record_count, greatest.seal};
  return {length};
}

bool is_end_proven(const CommittedPrefix& prefix, std::span<const FinalCopy> final_copies, std::size_t copy_count) {
  if (prefix.is_sealed() || copy_count == 1) return true;
  const auto is_ending = [&](const FinalCopy& copy) { return copy.state.record_count <= prefix.record_count; };
  for (const FinalCopy& copy : final_copies) {
    for (const FinalCopy& other : final_copies) {
      // If either were a backup, the two would be from different stops.
      if (&copy != &other && is_ending(copy) && is_ending(other) && copy.shutdown_incarnations &&
          copy.shutdown_incarnations == other.shutdown_incarnations)
        return true;
    }
  }
  // The greatest of all three logs has every commit, whichever one is old.
  const auto get_position = [](const FinalCopy& copy) { return copy.state.get_position(); };
  return final_copies.size() == copy_count && is_ending(*std::ranges::max_element(final_copies, {}, get_position));
}

void validate_stream_name(const std::string& stream) {
  constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-/";
  if (stream.empty() || stream.find_first_not_of(kAlphabet) != std::string::npos) {
    throw Error("stream name {} does not match [A-Za-z0-9_.-/]+", quote_text(stream));
  }
}

}  // namespace lomond::journal
