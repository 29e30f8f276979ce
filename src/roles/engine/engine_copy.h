// The copy of the engines that runs in a gateway's process. It builds the partitions that the gateway's sessions trade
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
  // Returns nullptr if the partition is not built. Any thread may call it.
  const ByteSpan* find_image(PartitionId partition) const {
    return has_image_[partition].load(std::memory_order_acquire) ? &images_[partition] : nullptr;
  }

 private:
  friend class EngineCopy;

  std::array<std::atomic<bool>, kPartitionCount> has_image_{};
  std::array<ByteSpan, kPartitionCount> images_;
  std::vector<CopiedSlice> parts_;
};

// All members are thread-safe. It starts threads, so it must never be destroyed.
class EngineCopy {
 public:
  explicit EngineCopy(const ClusterDirectory& directory);

  // The journal has the slices below slice_count.
  void set_slice_count(SliceIndex slice_count);
  void add_demands(const PartitionDemands& demands);
  // As CopyWindow::move_session. Returns the slice at new_position, or nullptr if it is outside the window.
  std::shared_ptr<const SharedSlice> move_session(std::optional<VenuePosition> old_position,
                                                  std::optional<VenuePosition> new_position);
  // Builds the image at any cost, also outside the window, and calls on_load on the thread of `loop`.
  void load_image(PartitionId partition, SliceIndex index, EventLoop& loop, std::function<void(ByteSpan)> on_load);

 private:
  struct ImageRequest {
    PartitionId partition = 0;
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
  SliceIndex slice_count_ = 0;
  std::size_t slice_size_ = 0;  // A decaying maximum of the bytes of one slice's images.
  CopyBuilder::Target target_;
  std::map<SliceIndex, std::shared_ptr<SharedSlice>> slices_;
  std::vector<ImageRequest> image_requests_;  // At most one round of each session.
};

}  // namespace lomond
