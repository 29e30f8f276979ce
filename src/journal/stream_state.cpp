#include "journal/stream_state.h"

#include <algorithm>

#include "base/error.h"
#include "base/text.h"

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
  if (greatest.is_sealed) greatest.commit_length = greatest.get_length();

  std::uint64_t length = 0;
  for (StreamState* state : copies) {
    for (const StreamState* other : copies) merge_commit_length(*state, *other);
    length = std::max({length, state->commit_length, state->expected_length});
  }
  const bool is_sealed = greatest.is_sealed && greatest.get_length() == length;
  return {is_sealed ? length - 1 : length, is_sealed};
}

bool is_end_proven(const CommittedPrefix& prefix, std::span<const StreamState> final_copies, std::size_t copy_count) {
  const std::size_t ending_count = std::ranges::count_if(
      final_copies, [&](const StreamState& copy) { return copy.record_count <= prefix.record_count; });
  return prefix.is_sealed || copy_count - ending_count < 2;
}

void validate_stream_name(const std::string& stream) {
  constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_.-/";
  if (stream.empty() || stream.find_first_not_of(kAlphabet) != std::string::npos) {
    throw Error("stream name {} does not match [A-Za-z0-9_.-/]+", quote_text(stream));
  }
}

}  // namespace lomond::journal
