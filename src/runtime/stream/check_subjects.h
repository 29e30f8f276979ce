// Which checks a strategy made. A subject is an invariant's name, or the symbol of a position check.
#pragma once

#include <algorithm>
#include <optional>

#include "base/hash.h"
#include "lomond/types.h"

namespace lomond {

// A strategy may compute a new name for each call.
inline constexpr std::size_t kMaxCheckSubjectCount = 4096;

inline std::uint64_t hash_check_subject(std::string_view name, Symbol symbol) {
  // A recorded name is cut at 256 bytes, possibly inside a character, which summary.json replaces.
  constexpr std::size_t kStableNameSize = 253;
  return hash_bytes(to_bytes(name.substr(0, kStableNameSize)), symbol.get_bits());
}

// `subjects` holds hashes in ascending order.
inline void add_check_subject(std::vector<std::uint64_t>& subjects, std::string_view name, Symbol symbol) {
  if (subjects.size() == kMaxCheckSubjectCount) return;
  const std::uint64_t hash = hash_check_subject(name, symbol);
  const auto position = std::ranges::lower_bound(subjects, hash);
  if (position == subjects.end() || *position != hash) subjects.insert(position, hash);
}

// Returns nullopt if `subjects` is full and lacks this one.
inline std::optional<bool> has_check_subject(std::span<const std::uint64_t> subjects, std::string_view name,
                                             Symbol symbol) {
  if (std::ranges::binary_search(subjects, hash_check_subject(name, symbol))) return true;
  return subjects.size() < kMaxCheckSubjectCount ? std::optional(false) : std::nullopt;
}

}  // namespace lomond
