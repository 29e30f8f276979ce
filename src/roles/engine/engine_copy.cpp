#include "roles/engine/engine_copy.h"

#include "roles/node/memory_budget.h"
#include "roles/node/node_context.h"

namespace lomond {
namespace {

// In slices, unless the memory budget lies between them.
constexpr SliceIndex kMinCopyWindowSize = 2;
constexpr SliceIndex kMaxCopyWindowSize = 256;

}  // namespace

EngineCopy::EngineCopy(const ClusterDirectory& directory) : directory_(directory), reloader_(directory) {
  start_thread([this] { reloader_.serve_requests(); });
}

void EngineCopy::add_manifest(const SliceManifest& manifest) {
  const std::scoped_lock lock(mutex_);
  catalog_.add_manifest(manifest);
  for (const auto& copy : copies_) {
    if (copy) copy->add_manifest(manifest);
  }
}

std::shared_ptr<const SharedSlice> EngineCopy::move_session(std::optional<WindowMembership>& membership,
                                                            std::optional<VenuePosition> position) {
  const std::scoped_lock lock(mutex_);
  divide_memory();
  const auto previous = std::exchange(membership, assign_window(windows_, membership, position));
  if (previous && (!membership || membership->window_index != previous->window_index))
    copies_[previous->window_index]->follow_window();
  if (!membership) return nullptr;
  std::unique_ptr<WindowImages>& copy = copies_[membership->window_index];
  if (!copy)
    copy = std::make_unique<WindowImages>(directory_, catalog_, windows_[membership->window_index], reloader_, mutex_);
  copy->follow_window();
  return copy->find_slice(membership->position.slice_index);
}

void EngineCopy::divide_memory() {
  const std::size_t used_count = std::ranges::count_if(windows_, &CopyWindow::get_session_count);
  const std::size_t budget = get_memory_budget(directory_).engine_copy / std::max<std::size_t>(used_count, 1);
  for (std::size_t index = 0; index < windows_.size(); ++index) {
    const std::size_t slice_size = copies_[index] ? copies_[index]->get_slice_size() : 0;
    windows_[index].set_max_size(std::clamp(budget / (slice_size + 1), kMinCopyWindowSize, kMaxCopyWindowSize));
  }
}

void EngineCopy::add_demands(std::size_t window_index, std::span<const CopyDemand> demands) {
  const std::scoped_lock lock(mutex_);
  copies_[window_index]->add_demands(demands);
}

void EngineCopy::require_instruments(std::size_t window_index, std::span<const Listing> listings) {
  const std::scoped_lock lock(mutex_);
  copies_[window_index]->require_instruments(listings);
}

void EngineCopy::load_image(const std::optional<WindowMembership>& membership, ImageRequest request) {
  if (!membership) return request.reload_image(reloader_);
  const std::scoped_lock lock(mutex_);
  copies_[membership->window_index]->load_image(std::move(request));
}

}  // namespace lomond
