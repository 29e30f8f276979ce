// Compares two lists of one order's fills share by share, because a real venue can split a fill differently.
#pragma once

#include <span>

#include "lomond/types.h"

namespace lomond {

struct ComparedFill {
  Timestamp time = 0;
  std::uint32_t price = 0;
  std::uint32_t shares = 0;
};

struct SharePairing {
  // Of the fills with the first share that differs in price or that one list lacks; the list's size if it has none.
  std::array<std::size_t, 2> indices{};
  Duration max_time_difference = 0;  // Of the shares before it.
};

inline SharePairing pair_shares(const std::array<std::span<const ComparedFill>, 2>& fills) {
  SharePairing pairing;
  std::array<std::uint32_t, 2> paired_shares{};
  for (auto& indices = pairing.indices; indices[0] < fills[0].size() && indices[1] < fills[1].size();) {
    const std::array pair{fills[0][indices[0]], fills[1][indices[1]]};
    if (pair[0].price != pair[1].price) break;
    pairing.max_time_difference = std::max(pairing.max_time_difference, std::abs(pair[0].time - pair[1].time));
    const std::uint32_t shares = std::min(pair[0].shares - paired_shares[0], pair[1].shares - paired_shares[1]);
    for (const std::size_t side : {0, 1}) {
      if ((paired_shares[side] += shares) < pair[side].shares) continue;
      ++indices[side];
      paired_shares[side] = 0;
    }
  }
  return pairing;
}

}  // namespace lomond
