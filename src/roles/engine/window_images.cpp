#include "roles/engine/window_images.h"

#include <ranges>

#include "base/counters.h"
#include "roles/node/node_context.h"

namespace lomond {

void ImageRequest::reload_image(SliceReloader& reloader) const {
  reloader.load_part(get_partition(locate), index, *loop,
                     [on_load = on_load](const SliceReloader::Part& part) { on_load(part.image.get_bytes()); });
}

WindowImages::WindowImages(const ClusterDirectory& directory, const Catalog& catalog, const CopyWindow& window,
                           SliceReloader& reloader, std::mutex& mutex)
    : window_(window),
      reloader_(reloader),
      builder_(directory, catalog,
               [this, &mutex](CopiedSlice part) {
                 const std::scoped_lock lock(mutex);
                 add_part(std::move(part));
               }),
      policy_(directory.get_shape().slice_messages) {
  policy_.add_listings(catalog.get_listings());
  start_thread([this] { builder_.restore_instruments(); });
  start_thread([this] { builder_.build_slices(); });
}

void WindowImages::add_manifest(const SliceManifest& manifest) {
  policy_.add_listings(manifest.new_listings);
  builder_.add_manifest(manifest);
}

void WindowImages::add_demands(std::span<const CopyDemand> demands) {
  policy_.add_demands(demands);
  update_target();
}

void WindowImages::require_instruments(std::span<const Listing> listings) {
  for (const Listing& listing : listings) policy_.require_instrument(listing.locate);
  update_target();
}

void WindowImages::follow_window() {
  if (std::exchange(generation_, window_.get_generation()) != window_.get_generation()) {
    slices_.clear();
    policy_.drop_copies();
  }
  slices_.erase(slices_.begin(), slices_.lower_bound(window_.get_first_slice()));
  policy_.advance_to_slice(window_.get_first_slice());
  update_target();
  serve_image_requests();
}

std::shared_ptr<SharedSlice> WindowImages::find_slice(SliceIndex index) {
  return window_.has_slice(index) ? find_or_add_slice(index) : nullptr;
}

void WindowImages::load_image(ImageRequest request) {
  if (window_.has_slice(request.index)) policy_.require_instrument(request.locate);
  update_target();
  image_requests_.push_back(std::move(request));
  serve_image_requests();
}

void WindowImages::serve_image_requests() {
  std::erase_if(image_requests_, [this](const ImageRequest& request) {
    const std::shared_ptr<SharedSlice> slice = find_slice(request.index);
    if (!slice || !policy_.get_locates()[request.locate] || request.locate >= slice->entries_.size()) {
      request.reload_image(reloader_);
      return true;
    }
    const ByteSpan image = slice->find_image(request.locate);
    if (!image.empty()) request.loop->post_callback([slice, image, on_load = request.on_load] { on_load(image); });
    return !image.empty();
  });
}

void WindowImages::add_part(CopiedSlice part) {
  if (part.index < window_.get_first_slice()) return;
  SharedSlice& slice = *find_or_add_slice(part.index);
  Counter& message_count = get_counter("messages_copied");
  for (InstrumentImage& image : part.images | std::views::join) {
    message_count += image.message_count;
    policy_.record_image(image.locate, image.message_count);
    // An instrument that is listed in a later slice has no entry.
    if (image.locate >= slice.entries_.size() || !slice.find_image(image.locate).empty()) continue;
    const ByteSpan bytes = slice.buffers_.emplace_back(std::move(image.buffer)).get_bytes();
    slice.entries_[image.locate].data = bytes.data();
    slice.entries_[image.locate].size.store(bytes.size(), std::memory_order_release);
    slice.byte_count_ += bytes.size();
  }
  slice_size_ = std::max(slice.byte_count_, slice_size_ - slice_size_ / 8);
  serve_image_requests();
}

const std::shared_ptr<SharedSlice>& WindowImages::find_or_add_slice(SliceIndex index) {
  std::shared_ptr<SharedSlice>& slice = slices_[index];
  if (!slice) slice = std::make_shared<SharedSlice>(policy_.get_locate_limit());
  return slice;
}

void WindowImages::update_target() {
  builder_.set_target({window_.get_first_slice(), window_.get_end_slice(), generation_, policy_.get_locates()});
}

}  // namespace lomond
