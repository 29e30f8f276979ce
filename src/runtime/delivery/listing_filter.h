#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "book/slice.h"

namespace lomond {

// Selects a strategy's symbols from the tape's growing list of listings.
class ListingFilter {
 public:
  explicit ListingFilter(const SymbolSelection& selection) : is_all_selected_(selection.is_all) {
    for (const Symbol symbol : selection.symbols) symbols_.insert(symbol.get_bits());
  }

  // Returns all listings that were selected so far, in key order.
  std::span<const Listing> select_listings(std::span<const Listing> listings) {
    for (; seen_count_ < listings.size(); ++seen_count_) {
      const Listing& listing = listings[seen_count_];
      if (is_all_selected_ || symbols_.contains(listing.symbol.get_bits())) selected_.push_back(listing);
    }
    return selected_;
  }

 private:
  bool is_all_selected_;
  boost::unordered_flat_set<std::uint64_t> symbols_;
  std::vector<Listing> selected_;
  std::size_t seen_count_ = 0;
};

}  // namespace lomond
