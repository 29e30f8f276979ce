// The books and images of one window of a gateway's engine copy.
#pragma once

#include "roles/engine/copy_builder.h"
#include "roles/engine/copy_windows.h"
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
  friend class WindowImages;

  struct Entry {
    const std::uint8_t* data = nullptr;
    std::atomic<std::size_t> size = 0;
  };

  std::vector<Entry> entries_;  // By locate.
  std::vector<ImageBuffer> buffers_;
  std::size_t byte_count_ = 0;
};

struct ImageRequest {
  Locate locate = 0;
  SliceIndex index = 0;
  EventLoop* loop = nullptr;
  std::function<void(ByteSpan)> on_load;  // Called on the thread of `loop`.

  // Serves it without a window.
  void reload_image(SliceReloader& reloader) const;
};

// All members require the lock of `mutex`, which also guards `window`. It starts threads, so it must never be
// destroyed.
class WindowImages {
 public:
  WindowImages(const ClusterDirectory& directory, const Catalog& catalog, const CopyWindow& window,
               SliceReloader& reloader, std::mutex& mutex);

  void add_manifest(const SliceManifest& manifest);
  void add_demands(std::span<const CopyDemand> demands);
  void require_instruments(std::span<const Listing> listings);
  // Call it after each change of the window.
  void follow_window();
  // Returns nullptr outside the window.
  std::shared_ptr<SharedSlice> find_slice(SliceIndex index);
  void load_image(ImageRequest request);
  // A decaying maximum of the bytes of one slice's images.
  std::size_t get_slice_size() const { return slice_size_; }

 private:
  void add_part(CopiedSlice part);
  const std::shared_ptr<SharedSlice>& find_or_add_slice(SliceIndex index);
  void update_target();
  void serve_image_requests();

  const CopyWindow& window_;
  SliceReloader& reloader_;
  CopyBuilder builder_;
  CopyPolicy policy_;
  std::uint32_t generation_ = 0;
  std::size_t slice_size_ = 0;
  std::map<SliceIndex, std::shared_ptr<SharedSlice>> slices_;
  std::vector<ImageRequest> image_requests_;  // At most one round of each session.
};

}  // namespace lomond
