#include "journal/stream_state.h"

#include <algorithm>

#include "base/codec.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/text/text.h"

namespace lomond::journal {
namespace {

// The first byte of an encoded state.
constexpr std::uint8_t kBulkFlag = 1;
constexpr std::uint8_t kProposalFlag = 2;

std::uint64_t get_epoch_end(const StreamState& state, std::size_t history_index) {
  return history_index + 1 < state.history.size() ? state.history[history_index + 1].length : state.get_length();
}

bool is_vote(const StreamState& state) { return state.get_position().epoch == state.fence_epoch; }

// A writer that grants proposals appends a record only after it has saved the previous one.
bool is_proposal_confirmed(const StreamState& holder, const StreamState& state) {
  if (!holder.has_proposal() || state.record_count <= holder.record_count) return false;
  return state.record_count > holder.record_count + 1 ||
         state.digest == hash_bytes(holder.proposal.record, holder.digest);
}

}  // namespace

void StreamState::append_encoding(Bytes& output) const {
  const std::uint8_t flags = (is_bulk ? kBulkFlag : 0) | (has_proposal() ? kProposalFlag : 0);
  Encoder(output).write(flags, fence_epoch, history, record_count, digest, seal, commit_length, expected_length);
  if (has_proposal()) Encoder(output).write(proposal);
}

ByteSpan StreamState::read_encoding(ByteSpan input) {
  Decoder decoder(input);
  const auto flags = decoder.read<std::uint8_t>();
  if ((flags & ~(kBulkFlag | kProposalFlag)) != 0) throw Error("malformed stream state: flags={} is unknown", flags);
  is_bulk = (flags & kBulkFlag) != 0;
  decoder.read_into(fence_epoch, history, record_count, digest, seal, commit_length, expected_length);
  proposal = (flags & kProposalFlag) != 0 ? decoder.read<Proposal>() : Proposal();
  return decoder.get_remainder();
}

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
        state->commit_length = std::max(
            state->commit_length, get_common_length(*state, *other) + (is_proposal_confirmed(*other, *state) ? 1 : 0));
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
