// The journalled ITCH messages of some instruments, slice by slice.
#pragma once

#include "feed/storage/filtered_feed.h"
#include "parity/stored_run/run_reader.h"

namespace lomond {

class SelectedFeed : public FilteredFeed {
 public:
  SelectedFeed(const RunReader& run, const SymbolSelection& selection, std::size_t thread_count = 1)
      : FilteredFeed(run.get_store(), selection, thread_count) {}

  // Has only the selected listings.
  SliceManifest get_selected_manifest() const {
    SliceManifest manifest = get_manifest();
    std::erase_if(manifest.new_listings, [this](const Listing& listing) { return !is_selected(listing.locate); });
    return manifest;
  }
};

}  // namespace lomond
