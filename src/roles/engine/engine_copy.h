// The copy of the engines that runs in a gateway's process. It builds the instruments that the gateway's sessions trade
// often, from the journal's chunks, so that their requests are matched without a message.
// See journal/decisions/gateway-copies.md.
#pragma once

#include "roles/engine/window_images.h"

namespace lomond {

// All members are thread-safe. It starts threads, so it must never be destroyed.
class EngineCopy {
 public:
  explicit EngineCopy(const ClusterDirectory& directory);

  // Requires consecutive manifests from slice 0. A slice's manifest must precede any other call for that slice.
  void add_manifest(const SliceManifest& manifest);
  // Updates `membership` as assign_window does. Returns the slice at `position`, or nullptr if no window has it.
  std::shared_ptr<const SharedSlice> move_session(std::optional<WindowMembership>& membership,
                                                  std::optional<VenuePosition> position);
  // These two require a window that has had a session.
  void add_demands(std::size_t window_index, std::span<const CopyDemand> demands);
  void require_instruments(std::size_t window_index, std::span<const Listing> listings);
  // Builds the image at any cost, also outside the session's window.
  void load_image(const std::optional<WindowMembership>& membership, ImageRequest request);

 private:
  void divide_memory();

  const ClusterDirectory& directory_;
  SliceReloader reloader_;

  std::mutex mutex_;  // Guards the remaining members.
  Catalog catalog_;
  CopyWindows windows_;
  std::array<std::unique_ptr<WindowImages>, kMaxCopyWindowCount> copies_;  // Null until the window's first session.
};

}  // namespace lomond
