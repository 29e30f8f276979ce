#include "roles/engine/engine_copy.h"

#include <ranges>

#include "base/counters.h"
#include "roles/node/memory_budget.h"
#include "roles/node/node_context.h"

namespace lomond {
namespace {

// In slices, unless the memory budget lies between them.
constexpr SliceIndex kMinCopyWindowSize = 2;
constexpr SliceIndex kMaxCopyWindowSize = 256;

}  // namespace

EngineCopy::EngineCopy(const ClusterDirectory& directory)
    : memory_budget_(get_memory_budget().engine_copy),
      reloader_(directory),
      builder_(directory, std::bind_front(&EngineCopy::add_part, this)),
      policy_(directory.get_shape().slice_messages) {
  start_thread([this] { reloader_.serve_requests(); });
  start_thread([this] { builder_.restore_instruments(); });
  start_thread([this] { builder_.build_slices(); });
}

void EngineCopy::add_manifest(const SliceManifest& manifest) {
  const std::scoped_lock lock(mutex_);
  policy_.add_listings(manifest.new_listings);
  builder_.add_manifest(manifest);
}

void EngineCopy::add_demands(std::span<const CopyDemand> demands) {
  const std::scoped_lock lock(mutex_);
  policy_.add_demands(demands);
  update_target();
}

void EngineCopy::require_instruments(std::span<const Listing> listings) {
  const std::scoped_lock lock(mutex_);
  for (const Listing& listing : listings) policy_.require_instrument(listing.locate);
  update_target();
}

std::shared_ptr<const SharedSlice> EngineCopy::move_session(std::optional<VenuePosition> old_position,
                                                            std::optional<VenuePosition> new_position) {
  const std::scoped_lock lock(mutex_);
  window_.move_session(old_position, new_position,
                       std::clamp(memory_budget_ / (slice_size_ + 1), kMinCopyWindowSize, kMaxCopyWindowSize));
  if (window_.get_first_slice() < target_.first_slice) {
    ++target_.generation;
    slices_.clear();
  }
  slices_.erase(slices_.begin(), slices_.lower_bound(window_.get_first_slice()));
  policy_.advance_to_slice(window_.get_first_slice());
  update_target();
  serve_image_requests();
  return new_position && is_in_window(new_position->slice_index) ? find_or_add_slice(new_position->slice_index)
                                                                 : nullptr;
}

void EngineCopy::load_image(Locate locate, SliceIndex index, EventLoop& loop, std::function<void(ByteSpan)> on_load) {
  const std::scoped_lock lock(mutex_);
  if (is_in_window(index)) policy_.require_instrument(locate);
  update_target();
  image_requests_.push_back({locate, index, &loop, std::move(on_load)});
  serve_image_requests();
}

void EngineCopy::serve_image_requests() {
  std::erase_if(image_requests_, [this](const ImageRequest& request) {
    const auto& [locate, index, loop, on_load] = request;
    if (!is_in_window(index) || !target_.locates[locate] || locate >= find_or_add_slice(index)->entries_.size()) {
      reloader_.load_part(get_partition(locate), index, *loop,
                          [on_load = on_load](const SliceReloader::Part& part) { on_load(part.image.get_bytes()); });
      return true;
    }
    const std::shared_ptr<SharedSlice>& slice = find_or_add_slice(index);
    const ByteSpan image = slice->find_image(locate);
    if (!image.empty()) loop->post_callback([slice, image, on_load = on_load] { on_load(image); });
    return !image.empty();
  });
}

void EngineCopy::add_part(CopiedSlice part) {
  const std::scoped_lock lock(mutex_);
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

const std::shared_ptr<SharedSlice>& EngineCopy::find_or_add_slice(SliceIndex index) {
  std::shared_ptr<SharedSlice>& slice = slices_[index];
  if (!slice) slice = std::make_shared<SharedSlice>(policy_.get_locate_limit());
  return slice;
}

void EngineCopy::update_target() {
  target_ = {window_.get_first_slice(), window_.get_end_slice(), target_.generation, policy_.get_locates()};
  builder_.set_target(target_);
}

}  // namespace lomond
