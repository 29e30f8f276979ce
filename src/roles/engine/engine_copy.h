// The copy of the engines that runs in a gateway's process. It builds the instruments that the gateway's sessions trade
// often, from the journal's chunks, so that their requests are matched without a message.
// See journal/decisions/gateway-copies.md.
#pragma once

#include "roles/engine/copy_builder.h"
#include "roles/engine/copy_policy.h"
#include "roles/engine/slice_reloader.h"

namespace lomond {

// The images of one slice. An image may be added at any time, and then stays.
class SharedSlice {
 public:
  explicit SharedSlice(std::size_t locate_limit) : entries_(locate_limit) {}

  // Returns an empty span if the instrument is not built. Any thread may call it.
  ByteSpan find_image(Locate locate) const {
    const std::size_t size = locate < entries_.size() ? entries_[locate].size.load(std::memory_order_acquire) : 0;
    return {size == 0 ? nullptr : entries_[locate].data, size};
  }

 private:
  friend class EngineCopy;

  struct Entry {
    const std::uint8_t* data = nullptr;
    std::atomic<std::size_t> size = 0;
  };

  std::vector<Entry> entries_;  // By locate.
  std::vector<ImageBuffer> buffers_;
  std::size_t byte_count_ = 0;
};

// All members are thread-safe. It starts threads, so it must never be destroyed.
class EngineCopy {
 public:
  explicit EngineCopy(const ClusterDirectory& directory);

  // Requires consecutive manifests from slice 0. A slice's manifest must precede any other call for that slice.
  void add_manifest(const SliceManifest& manifest);
  void add_demands(std::span<const CopyDemand> demands);
  void require_instruments(std::span<const Listing> listings);
  // As CopyWindow::move_session. Returns the slice at new_position, or nullptr if it is outside the window.
  std::shared_ptr<const SharedSlice> move_session(std::optional<VenuePosition> old_position,
                                                  std::optional<VenuePosition> new_position);
  // Builds the image at any cost, also outside the window, and calls on_load on the thread of `loop`.
  void load_image(Locate locate, SliceIndex index, EventLoop& loop, std::function<void(ByteSpan)> on_load);

 private:
  struct ImageRequest {
    Locate locate = 0;
    SliceIndex index = 0;
    EventLoop* loop = nullptr;
    std::function<void(ByteSpan)> on_load;
  };

  void add_part(CopiedSlice part);
  // These require the lock.
  const std::shared_ptr<SharedSlice>& find_or_add_slice(SliceIndex index);
  void update_target();
  bool is_in_window(SliceIndex index) const {
    return index >= window_.get_first_slice() && index < window_.get_end_slice();
  }
  void serve_image_requests();

  const std::size_t memory_budget_;
  SliceReloader reloader_;
  CopyBuilder builder_;

  std::mutex mutex_;  // Guards the remaining members.
  CopyPolicy policy_;
  CopyWindow window_;
  std::size_t slice_size_ = 0;  // A decaying maximum of the bytes of one slice's images.
  CopyBuilder::Target target_;
  std::map<SliceIndex, std::shared_ptr<SharedSlice>> slices_;
  std::vector<ImageRequest> image_requests_;  // At most one round of each session.
};

}  // namespace lomond
