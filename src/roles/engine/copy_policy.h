// Decides which instruments a window of a gateway's engine copy builds, as a state machine without I/O.
#pragma once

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
  void drop_copies();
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

}  // namespace lomond
