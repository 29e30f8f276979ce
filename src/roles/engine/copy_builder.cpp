#include "roles/engine/copy_builder.h"

#include "base/counters.h"
#include "base/parallel.h"
#include "feed/storage/book_restore.h"
#include "feed/storage/chunk_tasks.h"
#include "io/scheduler/bulk_pacer.h"
#include "roles/node/node_context.h"

namespace lomond {

void CopyBuilder::add_manifest(const SliceManifest& manifest) {
  const std::scoped_lock lock(mutex_);
  catalog_.add_manifest(manifest);
  if (!groups_.empty() && manifest.info.index < target_.end_slice) build_needed_.notify_one();
}

void CopyBuilder::set_target(const Target& target) {
  const std::scoped_lock lock(mutex_);
  if (target_ == target) return;
  target_ = target;
  if ((target.locates & ~started_locates_).any()) restore_needed_.notify_one();
  if (!groups_.empty()) build_needed_.notify_one();
}

void CopyBuilder::restore_instruments() {
  set_thread_class(ThreadClass::kBulk);
  for (std::unique_lock lock(mutex_);;) {
    restore_needed_.wait(lock, [this] { return (target_.locates & ~started_locates_).any(); });
    const LocateSet locates = target_.locates & ~started_locates_;
    started_locates_ |= locates;
    Group group{target_.first_slice, target_.generation};
    const Catalog catalog = catalog_;
    lock.unlock();

    for (std::size_t locate = 0; locate < locates.size(); ++locate) {
      if (locates[locate]) group.books.add_instrument(static_cast<Locate>(locate));
    }
    // The connections end with the restore, or the feed's replicas would have some to every gateway.
    const auto store = directory_.open_journal();
    restore_books(*store, catalog, group.next_slice, group.books.get_selection(), get_bulk_thread_count(),
                  std::bind_front(&InstrumentBooks::apply_chunk, &group.books), [&](SliceIndex index) {
                    return directory_.open_feed(*store, ReadMode::kFollow, index, get_bulk_thread_count());
                  });
    get_counter("instrument_copies") += locates.count();

    lock.lock();
    groups_.push_back(std::move(group));
    build_needed_.notify_one();
  }
}

void CopyBuilder::build_slices() {
  set_thread_class(ThreadClass::kBulk);
  const ThreadPoolScope thread_pool;
  for (;;) {
    std::unique_lock lock(mutex_);
    Group* group = nullptr;
    build_needed_.wait(lock, [&] { return (group = select_group()) != nullptr; });
    const SliceIndex first_slice = target_.first_slice;
    lock.unlock();
    on_slice_(build_slice(*group, first_slice));
  }
}

CopyBuilder::Group* CopyBuilder::select_group() {
  groups_.sort([](const Group& left, const Group& right) { return left.next_slice > right.next_slice; });
  Group* previous = nullptr;
  for (Group& group : groups_) {
    const bool needs_restore = group.generation != target_.generation ||
                               group.next_slice + directory_.get_shape().checkpoint_slices < target_.first_slice;
    if (needs_restore) restore_needed_.notify_one();
    const auto is_dropped = [&](Locate locate) {
      return !(started_locates_[locate] = target_.locates[locate] && !needs_restore);
    };
    // A partition cannot return to a source that it has left.
    if (group.books.remove_instruments(is_dropped)) group.source.reset();
    if (group.books.is_empty()) continue;
    if (previous != nullptr && previous->next_slice == group.next_slice) {
      previous->books.merge_books(group.books);
    } else {
      previous = &group;
    }
  }
  groups_.remove_if([](const Group& group) { return group.books.is_empty(); });
  const SliceIndex end_slice = std::min(target_.end_slice, catalog_.get_slice_count());
  const auto group = std::ranges::find_if(groups_, [&](const Group& other) { return other.next_slice < end_slice; });
  return group == groups_.end() ? nullptr : &*group;
}

// The slices below first_slice get no images.
CopiedSlice CopyBuilder::build_slice(Group& group, SliceIndex first_slice) {
  if (!store_) store_ = directory_.open_journal();
  if (!group.source)
    group.source = directory_.open_feed(*store_, ReadMode::kFollow, group.next_slice, get_bulk_thread_count());
  CopiedSlice slice{group.next_slice++};
  const SliceManifest* manifest = group.source->read_manifest();
  LOMOND_CHECK(manifest != nullptr, "the journalled feed ends before slice {}", slice.index);

  const ChunkSelection selection = group.books.get_selection();
  const ChunkArray chunks = group.source->read_chunks(selection).chunks;
  const BulkPacer pacer(slice.index, false);
  run_chunk_tasks(chunks, selection.get_partitions(), get_bulk_thread_count(), [&](PartitionId partition) {
    if (slice.index < first_slice) return group.books.apply_chunk(partition, chunks[partition]);
    group.books.normalize_chunk(partition, chunks[partition], slice.images[partition]);
  });
  return slice;
}

}  // namespace lomond
