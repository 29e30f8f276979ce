// What a replica knows about a stream, apart from the records. To a replica, each extent is a stream.
#pragma once

#include <boost/container/small_vector.hpp>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "journal/extent.h"

namespace lomond::journal {

inline constexpr int kReplicaCount = 3;

struct Epoch {
  std::uint64_t number = 0;
  std::uint64_t owner_id = 0;  // Random, so that no two writers share an epoch. Odd for writers, even for readers.

  auto operator<=>(const Epoch&) const = default;
};

// The owner of `epoch` adopted a log of this length, and wrote what follows.
struct EpochStart {
  Epoch epoch;
  std::uint64_t length = 0;
};

// The end of a log. In any quorum, the log with the greatest position contains every commit.
struct LogPosition {
  Epoch epoch;
  std::uint64_t length = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// A length counts the records and the seal.
struct StreamState {
  bool is_bulk = false;
  Epoch fence_epoch;  // Lower epochs are fenced.
  boost::container::small_vector<EpochStart, 1> history;
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;
  Seal seal = kNoSeal;
  std::uint64_t commit_length = 0;    // This prefix of this log is known to be committed.
  std::uint64_t expected_length = 0;  // Was committed before the last restart. Exceeds a log that lost records.

  bool is_sealed() const { return seal != kNoSeal; }
  std::uint64_t get_length() const { return record_count + (is_sealed() ? 1 : 0); }
  LogPosition get_position() const { return {history.empty() ? Epoch{} : history.back().epoch, get_length()}; }
  std::uint64_t get_committed_record_count() const { return std::min(commit_length, record_count); }
  bool is_seal_committed() const { return commit_length > record_count; }
  bool is_created() const { return fence_epoch != Epoch{}; }
};

// Returns the length of the common prefix of two logs.
std::uint64_t get_common_length(const StreamState& left, const StreamState& right);
// Raises state.commit_length to cover the committed prefix that it shares with `other`.
void merge_commit_length(StreamState& state, const StreamState& other);

struct CommittedPrefix {
  std::uint64_t record_count = 0;
  Seal seal = kNoSeal;

  bool is_sealed() const { return seal != kNoSeal; }
};

// Raises the commit_length of each stored copy to what all of them prove together. Returns what is provably committed,
// whether or not a copy still holds it.
CommittedPrefix prove_commits(std::span<StreamState* const> copies);

// The copy of a replica that has stopped, and shows no sign of lost records. It may still be an old backup.
struct FinalCopy {
  StreamState state;
  std::optional<std::string> shutdown_incarnations;  // Set if it was shut down; see read_shutdown_incarnations.
};

// Returns whether no record after `prefix` can have been committed, even if one copy is an old backup. Those of the
// copy_count replicas that are not in final_copies may have any records.
bool is_end_proven(const CommittedPrefix& prefix, std::span<const FinalCopy> final_copies, std::size_t copy_count);

// Throws Error unless `stream` is a valid name.
void validate_stream_name(const std::string& stream);

}  // namespace lomond::journal
