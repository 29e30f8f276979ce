#include "roles/engine/copy_builder.h"

#include "base/counters.h"
#include "feed/storage/book_restore.h"
#include "feed/storage/journal_chunk_source.h"
#include "io/scheduling.h"

namespace lomond {

void CopyBuilder::set_target(const Target& target) {
  const std::scoped_lock lock(mutex_);
  target_ = target;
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
    Group group{target_.first_slice};
    lock.unlock();

    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      if (partitions[partition]) group.normalizers.try_emplace(partition, SymbolSelection{.is_all = true}, true);
    }
    if (!store) store = directory_.open_journal();
    extend_catalog(catalog, *store, ReadMode::kFollow, group.next_slice);
    restore_books(*store, catalog, group.next_slice, partitions, 1,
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
    const Target target = target_;
    lock.unlock();
    on_slice_(build_slice(*group, target));
  }
}

CopyBuilder::Group* CopyBuilder::select_group() {
  groups_.sort([](const Group& left, const Group& right) { return left.next_slice > right.next_slice; });
  Group* previous = nullptr;
  for (Group& group : groups_) {
    const bool needs_restore = group.next_slice + directory_.get_shape().checkpoint_slices < target_.first_slice;
    if (needs_restore) restore_needed_.notify_one();
    const auto is_dropped = [&](const auto& entry) {
      return !(started_partitions_[entry.first] = target_.partitions[entry.first] && !needs_restore);
    };
    // A partition cannot return to a source that it has left.
    if (std::erase_if(group.normalizers, is_dropped) != 0) group.source.reset();
    if (previous != nullptr && previous->next_slice == group.next_slice) {
      previous->normalizers.merge(group.normalizers);
    } else {
      previous = &group;
    }
  }
  groups_.remove_if([](const Group& group) { return group.normalizers.empty(); });
  const SliceIndex end_slice = std::min(target_.end_slice, slice_count_);
  const auto group = std::ranges::find_if(groups_, [&](const Group& other) { return other.next_slice < end_slice; });
  return group == groups_.end() ? nullptr : &*group;
}

std::shared_ptr<CopiedSlice> CopyBuilder::build_slice(Group& group, const Target& target) {
  if (!store_) store_ = directory_.open_journal();
  if (!group.source) group.source = directory_.open_feed(*store_, ReadMode::kFollow, group.next_slice);
  auto slice = std::make_shared<CopiedSlice>();
  slice->index = group.next_slice++;
  const SliceManifest* manifest = group.source->read_manifest();
  LOMOND_CHECK(manifest != nullptr, "the journalled feed ends before slice {}", slice->index);
  if (manifest->info.is_last) slice_count_ = group.next_slice;
  slice->is_current = group.next_slice >= std::min(target.end_slice, slice_count_);

  PartitionSet partitions;
  for (const auto& [partition, normalizer] : group.normalizers) partitions.set(partition);
  const ChunkArray chunks = group.source->read_chunks(partitions).chunks;
  for (auto& [partition, normalizer] : group.normalizers) {
    if (slice->index < target.first_slice) {
      normalizer.apply_chunk(chunks[partition]);
    } else {
      normalizer.normalize_chunk(chunks[partition], slice->images[partition]);
    }
  }
  return slice;
}

}  // namespace lomond
