// Decides which instruments and slices a gateway's engine copy builds, as state machines without I/O.
#pragma once

#include <map>

#include "feed/storage/manifest.h"

namespace lomond {

using LocateSet = std::bitset<1 << 16>;

// The CPU time that an instrument's copy has saved for one request, or would have saved.
struct CopyDemand {
  Locate locate = 0;
  Duration benefit = 0;
};

// An instrument earns credit from its match requests, and pays for the books of each slice. It is copied once its
// credit would pay for restoring its books, and dropped when the credit is used up.
class CopyPolicy {
 public:
  // A required copy is dropped after this many slices without a request. Its next request would wait for a restore.
  static constexpr SliceIndex kMaxIdleSliceCount = 256;

  explicit CopyPolicy(std::uint32_t slice_message_count) : slice_message_count_(slice_message_count) {}

  // Other locates are never copied.
  void add_listings(std::span<const Listing> listings);
  void add_demands(std::span<const CopyDemand> demands);
  // Copies the instrument at any cost.
  void require_instrument(Locate locate);
  // Corrects the cost of a copied instrument, which is that of a mean one until it has been built.
  void record_image(Locate locate, std::uint32_t message_count);
  // Charges for the slices up to `index`, before which the sessions need none.
  void advance_to_slice(SliceIndex index);

  const LocateSet& get_locates() const { return locates_; }
  // All listed locates are below it.
  std::size_t get_locate_limit() const { return accounts_.size(); }

 private:
  struct Account {
    Duration credit = 0;
    Duration slice_cost = 0;  // A moving average; 0 if the locate is not listed.
    SliceIndex required_slice_count = 0;
  };

  bool is_listed(Locate locate) const { return locate < accounts_.size() && accounts_[locate].slice_cost != 0; }

  const std::uint32_t slice_message_count_;
  std::uint32_t listing_count_ = 0;
  Duration mean_slice_cost_ = 0;
  std::vector<Account> accounts_;  // By locate.
  LocateSet locates_;
  SliceIndex slice_index_ = 0;
};

struct VenuePosition {
  SliceIndex slice_index = 0;
  std::uint32_t request_count = 0;  // In its previous slice.
};

// The slices that the copy holds. If the sessions are too far apart for all of them, it follows the busiest.
class CopyWindow {
 public:
  // Built ahead of the foremost session.
  static constexpr SliceIndex kLeadSliceCount = 2;

  // An absent position means that the session starts or ends. max_size is the number of slices that fit in memory.
  void move_session(std::optional<VenuePosition> old_position, std::optional<VenuePosition> new_position,
                    SliceIndex max_size);

  // It decreases only for much busier sessions, because all books must then be restored.
  SliceIndex get_first_slice() const { return first_slice_; }
  SliceIndex get_end_slice() const { return end_slice_; }

 private:
  struct Range {
    SliceIndex first_slice = 0;
    SliceIndex last_slice = 0;
    std::uint64_t weight = 0;
  };

  // Returns the earliest of the ranges with the greatest weight.
  Range find_best_range(SliceIndex min_slice, SliceIndex max_size) const;

  std::map<SliceIndex, std::uint64_t> weights_;  // Of the sessions in each slice that has any.
  SliceIndex first_slice_ = 0;
  SliceIndex end_slice_ = 0;
};

}  // namespace lomond
