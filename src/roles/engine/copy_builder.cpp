#include "roles/engine/copy_builder.h"

#include "base/counters.h"
#include "feed/storage/book_restore.h"
#include "feed/storage/journal_chunk_source.h"
#include "roles/node/node_context.h"

namespace lomond {

void CopyBuilder::set_target(const Target& target) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(target_, target) == target) return;
  if ((target.partitions & ~started_partitions_).any()) restore_needed_.notify_one();
  if (!groups_.empty()) build_needed_.notify_one();
}

void CopyBuilder::restore_partitions() {
  set_thread_class(ThreadClass::kBulk);
  std::unique_ptr<JournalStore> store;
  Catalog catalog;
  for (std::unique_lock lock(mutex_);;) {
    restore_needed_.wait(lock, [this] { return (target_.partitions & ~started_partitions_).any(); });
    const PartitionSet partitions = target_.partitions & ~started_partitions_;
    started_partitions_ |= partitions;
    Group group{target_.first_slice, target_.generation};
    lock.unlock();

    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      if (partitions[partition]) group.normalizers.try_emplace(partition, SymbolSelection{.is_all = true}, true);
    }
    if (!store) store = directory_.open_journal();
    extend_catalog(catalog, *store, ReadMode::kFollow, group.next_slice);
    restore_books(*store, catalog, group.next_slice, partitions, get_bulk_thread_count(),
                  [&](PartitionId partition, ByteSpan chunk) { group.normalizers.at(partition).apply_chunk(chunk); });
    get_counter("partition_copies") += partitions.count();

    lock.lock();
    groups_.push_back(std::move(group));
    build_needed_.notify_one();
  }
}

void CopyBuilder::build_slices() {
  set_thread_class(ThreadClass::kBulk);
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
    const auto is_dropped = [&](const auto& entry) {
      return !(started_partitions_[entry.first] = target_.partitions[entry.first] && !needs_restore);
    };
    // A partition cannot return to a source that it has left.
    if (std::erase_if(group.normalizers, is_dropped) != 0) group.source.reset();
    if (group.normalizers.empty()) continue;
    if (previous != nullptr && previous->next_slice == group.next_slice) {
      previous->normalizers.merge(group.normalizers);
    } else {
      previous = &group;
    }
  }
  groups_.remove_if([](const Group& group) { return group.normalizers.empty(); });
  const auto group =
      std::ranges::find_if(groups_, [&](const Group& other) { return other.next_slice < target_.end_slice; });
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

  PartitionSet partitions;
  for (const auto& [partition, normalizer] : group.normalizers) {
    partitions.set(partition);
    if (slice.index >= first_slice) slice.images.push_back({partition});
  }
  const auto get_image = [&](PartitionId partition) -> CopiedImage& {
    return *std::ranges::lower_bound(slice.images, partition, {}, &CopiedImage::partition);
  };
  const ChunkArray chunks = group.source->read_chunks(partitions).chunks;
  run_chunk_tasks(chunks, partitions, get_bulk_thread_count(), [&](PartitionId partition) {
    PartitionNormalizer& normalizer = group.normalizers.at(partition);
    if (slice.images.empty()) return normalizer.apply_chunk(chunks[partition]);
    normalizer.normalize_chunk(chunks[partition], get_image(partition).buffer);
  });
  for (const ChunkInfo& chunk : manifest->chunks) {
    if (!slice.images.empty() && partitions[chunk.partition])
      get_image(chunk.partition).message_count = chunk.message_count;
  }
  return slice;
}

}  // namespace lomond
