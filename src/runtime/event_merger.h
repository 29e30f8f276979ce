// Merges per-instrument event arrays by key, with a loser tree.
#pragma once

#include <span>
#include <vector>

#include "lomond/types.h"

namespace lomond {

class EventMerger {
 public:
  EventMerger() { reset_streams({}); }

  void reset_streams(std::vector<std::span<const MarketEvent>> streams) {
    streams_ = std::move(streams);
    // With all leaves at one depth, the loop of take_event has a predictable length.
    streams_.resize(std::bit_ceil(streams_.size()));
    loser_keys_.resize(streams_.size());
    loser_streams_.resize(streams_.size());
    winner_ = build_subtree(1);
  }

  // kMaxTapeKey when no event remains.
  TapeKey get_next_key() const { return winner_.key; }

  const MarketEvent* take_event() {
    auto& stream = streams_[winner_.stream_index];
    const MarketEvent* event = stream.data();
    __builtin_prefetch(event + kPrefetchDistance);
    stream = stream.subspan(1);
    auto [key, stream_index] = make_leaf(winner_.stream_index);
    for (std::size_t index = (stream_index + streams_.size()) / 2; index > 0; index /= 2) {
      // The comparison is unpredictable, so the swap uses a mask instead of a branch.
      const std::uint64_t mask = 0 - static_cast<std::uint64_t>(loser_keys_[index] < key);
      const TapeKey key_change = (loser_keys_[index] ^ key) & mask;
      const std::uint32_t stream_change = (loser_streams_[index] ^ stream_index) & mask;
      loser_keys_[index] ^= key_change;
      loser_streams_[index] ^= stream_change;
      key ^= key_change;
      stream_index ^= stream_change;
    }
    winner_ = {key, stream_index};
    return event;
  }

 private:
  static constexpr std::size_t kPrefetchDistance = 8;

  struct Candidate {
    TapeKey key;
    std::uint32_t stream_index;
  };

  Candidate make_leaf(std::uint32_t stream_index) const {
    return {streams_[stream_index].empty() ? kMaxTapeKey : streams_[stream_index].front().key, stream_index};
  }

  Candidate build_subtree(std::size_t index) {
    if (index >= streams_.size()) return make_leaf(index - streams_.size());
    Candidate winner = build_subtree(2 * index);
    Candidate loser = build_subtree(2 * index + 1);
    if (loser.key < winner.key) std::swap(winner, loser);
    loser_keys_[index] = loser.key;
    loser_streams_[index] = loser.stream_index;
    return winner;
  }

  std::vector<std::span<const MarketEvent>> streams_;
  // As one array of pairs, g++ moves the swap to vector registers, which lengthens its dependency chain.
  std::vector<TapeKey> loser_keys_;
  std::vector<std::uint32_t> loser_streams_;
  Candidate winner_{};
};

}  // namespace lomond
