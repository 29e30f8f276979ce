// A hash table from order references to the slots of live orders.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "book/book_order.h"

namespace lomond {

// Buckets hold one-byte tags that are compared all at once, so that a lookup has no unpredictable branch. The table
// stores no references: it reads them from `orders`, the book's orders by slot.
class ReferenceTable {
 public:
  static constexpr OrderSlot kNoSlot = 0;

  struct Position {
    OrderSlot slot = kNoSlot;
    int lane = 0;
    std::size_t bucket_index = 0;
  };

  explicit ReferenceTable(std::size_t bucket_count) { reset_buckets(bucket_count); }

  // Removes all orders. Requires a power of two above 1.
  void reset_buckets(std::size_t bucket_count) {
    buckets_.assign(bucket_count, {});
    shift_ = std::countl_zero(bucket_count) + 1;
  }

  std::size_t get_bucket_count() const { return buckets_.size(); }
  std::size_t get_capacity() const { return buckets_.size() * kMaxMeanBucketSize; }
  std::span<const std::byte> get_memory() const { return std::as_bytes(std::span(buckets_)); }
  // Returns the probable slot of `reference`, or kNoSlot, without a branch and without reading an order.
  OrderSlot predict_slot(std::uint64_t reference) const {
    const std::uint64_t hash = hash_reference(reference);
    const Bucket& bucket = buckets_[get_home_index(hash)];
    const std::uint64_t lanes = bucket.match_tag(get_tag(hash));
    return bucket.slots[get_first_lane(lanes | std::bit_floor(kLaneMask))] & -static_cast<OrderSlot>(lanes != 0);
  }

  // The result is valid until the next insertion.
  [[gnu::always_inline]] Position find_order(std::uint64_t reference, const BookOrder* orders) const {
    const std::uint64_t hash = hash_reference(reference);
    const std::size_t home_index = get_home_index(hash);
    for (std::size_t index = home_index;;) {
      const Bucket& bucket = buckets_[index];
      for (std::uint64_t lanes = bucket.match_tag(get_tag(hash)); lanes != 0; lanes &= lanes - 1) {
        const int lane = get_first_lane(lanes);
        if (orders[bucket.slots[lane]].reference == reference) [[likely]] {
          return {bucket.slots[lane], lane, index};
        }
      }
      index = get_next_index(index);
      if (bucket.control < kOverflowUnit || index == home_index) return {};
    }
  }

  // Makes room for an order in every slot. Required whenever `orders` has grown by one.
  void reserve_slots(std::span<const BookOrder> orders) {
    if (orders.size() > get_capacity())
      insert_orders(std::exchange(*this, ReferenceTable(2 * buckets_.size())), orders.data());
  }

  // Requires room, and that `reference` is absent.
  [[gnu::always_inline]] void insert_order(std::uint64_t reference, OrderSlot slot) {
    const std::uint64_t hash = hash_reference(reference);
    std::size_t index = get_home_index(hash);
    for (; (~buckets_[index].control & kLaneMask) == 0; index = get_next_index(index))
      buckets_[index].add_to_overflow_count(1);
    Bucket& bucket = buckets_[index];
    const int lane = get_first_lane(~bucket.control & kLaneMask);
    bucket.control |= get_tag(hash) << 8 * lane;
    bucket.slots[lane] = slot;
  }

  // As insert_order for each order of `other`. Separate loops without unpredictable branches overlap the cache misses.
  [[gnu::noinline]] void insert_orders(const ReferenceTable& other, const BookOrder* orders) {
    std::vector<std::pair<OrderSlot, std::uint64_t>> entries;
    entries.reserve(other.get_capacity());
    for (const Bucket& bucket : other.buckets_) {
      for (std::uint64_t lanes = bucket.control & kLaneMask; lanes != 0; lanes &= lanes - 1)
        entries.emplace_back(bucket.slots[get_first_lane(lanes)], 0);
    }
    for (auto& [slot, reference] : entries) reference = orders[slot].reference;
    for (const auto& [slot, reference] : entries) insert_order(reference, slot);
  }

  [[gnu::always_inline]] void erase_order(std::uint64_t reference, Position position) {
    buckets_[position.bucket_index].control &= ~(std::uint64_t{0xFF} << 8 * position.lane);
    for (std::size_t index = get_home_index(hash_reference(reference)); index != position.bucket_index;
         index = get_next_index(index)) {
      buckets_[index].add_to_overflow_count(-1);
    }
  }

 private:
  static constexpr int kLaneCount = 6;
  static constexpr std::size_t kMaxMeanBucketSize = 3;
  static constexpr std::uint64_t kLaneMask = 0x8080'8080'8080;  // A set of lanes is a subset of these bits.
  static constexpr std::uint64_t kOverflowUnit = std::uint64_t{1} << 8 * kLaneCount;

  struct alignas(32) Bucket {
    // Byte n is the tag of lane n, with its high bit set, or 0 if the lane is free. The two top bytes count the orders
    // that found this bucket full and are in a later one.
    std::uint64_t control;
    std::array<OrderSlot, kLaneCount> slots;

    // May include other occupied lanes.
    std::uint64_t match_tag(std::uint64_t tag) const {
      constexpr std::uint64_t kOnes = kLaneMask >> 7;
      const std::uint64_t difference = control ^ tag * kOnes;
      return (difference - kOnes) & ~difference & kLaneMask;
    }
    // A count that reaches its maximum stays there.
    void add_to_overflow_count(std::int64_t increment) {
      if (control < -kOverflowUnit) control += increment * kOverflowUnit;
    }
  };

  // Only the high bits are used, because the low bits of real references are constant within an instrument.
  static std::uint64_t hash_reference(std::uint64_t reference) {
    return (reference ^ reference >> 32) * 0x9E3779B97F4A7C15;
  }
  static int get_first_lane(std::uint64_t lanes) { return std::countr_zero(lanes) / 8; }
  std::size_t get_home_index(std::uint64_t hash) const { return hash >> shift_; }
  std::size_t get_next_index(std::size_t index) const { return (index + 1) & (buckets_.size() - 1); }
  std::uint64_t get_tag(std::uint64_t hash) const { return (hash >> (shift_ - 7) & 0x7F) | 0x80; }

  std::vector<Bucket> buckets_;
  int shift_ = 0;
};

}  // namespace lomond
