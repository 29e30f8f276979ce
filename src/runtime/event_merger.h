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
    losers_.resize(streams_.size());
    winner_ = build_subtree(1);
  }

  // kMaxTapeKey when no event remains.
  TapeKey get_next_key() const { return winner_.key; }

  const MarketEvent* take_event() {
    auto& stream = streams_[winner_.stream_index];
    const MarketEvent* event = stream.data();
    __builtin_prefetch(event + 3);
    stream = stream.subspan(1);
    auto [key, stream_index] = make_leaf(winner_.stream_index);
    for (std::size_t index = (stream_index + streams_.size()) / 2; index > 0; index /= 2) {
      // The comparison is unpredictable, so the swap uses a mask instead of a branch.
      Node& loser = losers_[index];
      const std::uint64_t mask = 0 - static_cast<std::uint64_t>(loser.key < key);
      const Node change{(loser.key ^ key) & mask, (loser.stream_index ^ stream_index) & mask};
      loser = {loser.key ^ change.key, loser.stream_index ^ change.stream_index};
      key ^= change.key;
      stream_index ^= change.stream_index;
    }
    winner_ = {key, stream_index};
    return event;
  }

 private:
  struct Node {
    TapeKey key;
    std::size_t stream_index;
  };

  Node make_leaf(std::size_t stream_index) const {
    return {streams_[stream_index].empty() ? kMaxTapeKey : streams_[stream_index].front().key, stream_index};
  }

  Node build_subtree(std::size_t index) {
    if (index >= streams_.size()) return make_leaf(index - streams_.size());
    const Node left = build_subtree(2 * index);
    const Node right = build_subtree(2 * index + 1);
    losers_[index] = left.key < right.key ? right : left;
    return left.key < right.key ? left : right;
  }

  std::vector<std::span<const MarketEvent>> streams_;
  std::vector<Node> losers_;
  Node winner_{};
};

}  // namespace lomond
