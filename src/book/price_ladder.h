// The occupied price levels of one side of a book, in price order.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "book/book_order.h"

namespace lomond {

// Orders the prices of one side: a greater rank is a better price.
using PriceRank = std::uint32_t;

constexpr std::uint32_t get_side_index(Side side) { return static_cast<std::uint32_t>(side); }
constexpr PriceRank get_price_rank(Side side, std::uint32_t price) { return price ^ (0U - get_side_index(side)); }

// The best levels, where nearly all activity is, form a sorted array. The rest are in a tree, so that no operation is
// linear in the level count.
class PriceLadder {
 public:
  struct Insertion {
    LevelIndex level;  // If is_new, the next better level; otherwise the level that already has the rank.
    bool is_new;
  };

  // `sentinel` stands for a level that does not exist.
  explicit PriceLadder(LevelIndex sentinel) : sentinel_(sentinel), best_level_(sentinel) {}

  LevelIndex get_best_level() const { return best_level_; }
  std::span<const std::byte> get_memory() const { return std::as_bytes(std::span(near_)); }

  // Inserts new_level unless `rank` is occupied.
  Insertion insert_level(PriceRank rank, LevelIndex new_level) {
    if (is_far(rank)) [[unlikely]] {
      return insert_far_level(rank, new_level);
    }
    const auto position = find_lower_bound(rank);
    const Entry next = position == near_.end() ? Entry{~rank, sentinel_} : *position;
    if (next.rank == rank) return {next.level, false};
    near_.insert(position, {rank, new_level});
    if (near_.size() > kMaxNearLevelCount) spill_levels();
    best_level_ = near_.back().level;
    return {next.level, true};
  }

  // Requires that `rank` is occupied.
  void erase_level(PriceRank rank) {
    if (is_far(rank)) [[unlikely]] {
      far_.erase(rank);
      return;
    }
    near_.erase(find_lower_bound(rank));
    if (near_.empty()) refill_levels();
    best_level_ = near_.empty() ? sentinel_ : near_.back().level;
  }

 private:
  static constexpr std::size_t kMaxNearLevelCount = 1024;
  static constexpr std::size_t kTransferLevelCount = 256;

  struct Entry {
    PriceRank rank;
    LevelIndex level;
  };

  bool is_far(PriceRank rank) const { return !far_.empty() && rank < near_.front().rank; }

  std::vector<Entry>::iterator find_lower_bound(PriceRank rank) {
    constexpr std::ptrdiff_t kTopLevelCount = 8;
    if (std::ssize(near_) > kTopLevelCount && near_.end()[-kTopLevelCount].rank < rank) {
      return find_lower_bound(near_.end() - kTopLevelCount, kTopLevelCount, rank);
    }
    return near_.empty() ? near_.end() : find_lower_bound(near_.begin(), std::ssize(near_), rank);
  }

  // Unlike std::lower_bound, this has no branch that depends on the ranks. Requires count > 0.
  static std::vector<Entry>::iterator find_lower_bound(std::vector<Entry>::iterator first, std::size_t count,
                                                       PriceRank rank) {
    for (; count > 1; count -= count / 2) {
      const auto middle = first + static_cast<std::ptrdiff_t>(count / 2);
      first = middle->rank < rank ? middle : first;
    }
    return first + (first->rank < rank);
  }

  Insertion insert_far_level(PriceRank rank, LevelIndex new_level);
  void spill_levels();
  void refill_levels();

  std::vector<Entry> near_;              // Best last. Empty only if far_ is.
  std::map<PriceRank, LevelIndex> far_;  // All worse than those in near_.
  LevelIndex sentinel_;
  LevelIndex best_level_;
};

}  // namespace lomond
