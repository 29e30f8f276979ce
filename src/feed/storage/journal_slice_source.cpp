#include "feed/storage/journal_slice_source.h"

#include "feed/storage/book_restore.h"

namespace lomond {

struct JournalSliceSource::OwnedSlice {
  SliceView view;
  ImageMemory memory;
};

JournalSliceSource::JournalSliceSource(JournalStore& store, ReadMode mode, SymbolSelection selection,
                                       bool build_book_index, std::size_t thread_count)
    : store_(store),
      mode_(mode),
      config_{.selection = std::move(selection), .build_book_index = build_book_index, .thread_count = thread_count},
      catalog_source_(store, mode) {}

JournalSliceSource::~JournalSliceSource() = default;

const SliceView& JournalSliceSource::get_slice(SliceIndex index) {
  LOMOND_CHECK(index >= first_index_, "slice {} is released; first_index={}", index, first_index_);
  if (!builder_) {
    config_.first_slice = first_index_;
    builder_.emplace(store_, chunk_source_.emplace(store_, mode_, first_index_, config_.thread_count), config_);
  }
  while (index - first_index_ >= slices_.size()) build_next_slice();
  return slices_[index - first_index_]->view;
}

void JournalSliceSource::build_next_slice() {
  // After an error the builder has lost a slice, so it must not build a later one.
  if (build_error_) std::rethrow_exception(build_error_);
  try {
    std::unique_ptr<OwnedSlice> slice = spare_slice_ ? std::move(spare_slice_) : std::make_unique<OwnedSlice>();
    const std::optional<BuiltSlice> built = builder_->build_slice(slice->memory.get_allocator());
    if (!built) throw Error("the journalled feed ends before slice {}", first_index_ + slices_.size());
    slice->view = built->view;
    if (slice->view.info.index >= first_index_) slices_.push_back(std::move(slice));
  } catch (const Error&) {
    build_error_ = std::current_exception();
    throw;
  }
}

void JournalSliceSource::release_slices(SliceIndex index) {
  for (; !slices_.empty() && slices_.front()->view.info.index < index; slices_.pop_front()) {
    spare_slice_ = std::move(slices_.front());
  }
  first_index_ = std::max(first_index_, index);
}

SliceIndex JournalSliceSource::find_slice(Timestamp time) {
  while (!catalog_.find_slice(time)) catalog_.add_manifest(catalog_source_.require_manifest());
  return *catalog_.find_slice(time);
}

Bytes JournalSliceSource::fetch_snapshot(PartitionId partition, Timestamp time) {
  find_slice(time);  // Extends the catalog to that time.
  return restore_snapshot(store_, catalog_, config_.selection, partition, time);
}

}  // namespace lomond
