#include "adapters/ring/ring_writer.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include "base/codec.h"

namespace lomond {
namespace {

// The small images of ticks share blocks. As all blocks are multiples of this size, the first free range usually fits.
constexpr std::size_t kRingBlockSize = 64 << 10;

constexpr std::size_t align_size(std::size_t size, std::size_t alignment) {
  return (size + alignment - 1) & -alignment;
}

// The ring is a file, so `ulimit -f` bounds it. A host maps it twice, and needs most of `ulimit -v` for its books.
std::size_t compute_ring_size() {
  constexpr std::size_t kMinRingSize = 2 * align_size(sizeof(RingHeader), kHugePageSize);
  constexpr std::size_t kAddressSpaceDivisor = 6;
  rlimit file_size{};
  rlimit address_space{};
  check_system_call(getrlimit(RLIMIT_FSIZE, &file_size), "getrlimit");
  check_system_call(getrlimit(RLIMIT_AS, &address_space), "getrlimit");
  const std::size_t size = std::min({kMaxRingSize, file_size.rlim_cur, address_space.rlim_cur / kAddressSpaceDivisor});
  if (size < kMinRingSize) {
    throw InputError("a host needs `ulimit -f` of at least {} MiB and `ulimit -v` of at least {} MiB",
                     kMinRingSize >> 20, kMinRingSize * kAddressSpaceDivisor >> 20);
  }
  return size - size % kHugePageSize;
}

Error make_full_ring_error(std::size_t ring_size) {
  return Error(
      "the slices that the strategies need at once do not fit in {} MiB; lower cluster.window_slices or the "
      "delays{}",
      ring_size >> 20, ring_size + kHugePageSize < kMaxRingSize ? ", or raise `ulimit -v` and `ulimit -f`" : "");
}

}  // namespace

RingWriter::RingWriter(std::function<std::size_t()> get_budget)
    : size_(compute_ring_size()),
      get_budget_(std::move(get_budget)),
      file_(create_memory_file(size_)),
      mapping_(file_.get(), true),
      allocated_end_(align_size(sizeof(RingHeader), kHugePageSize)) {
  free_ranges_[allocated_end_] = size_ - allocated_end_;
}

void RingWriter::reserve_memory(std::size_t size) {
  const std::scoped_lock lock(mutex_);
  allocate_pages(std::min(allocated_end_ + size, size_));
}

void RingWriter::allocate_pages(std::size_t end_offset) {
  if (allocated_end_ < end_offset) growth_budget_ = get_memory_budget();
  for (; allocated_end_ < end_offset; allocated_end_ += kHugePageSize) mapping_.allocate_huge_page(allocated_end_);
}

RingBlock RingWriter::allocate_block(std::size_t size) {
  const std::scoped_lock lock(mutex_);
  const auto range = std::ranges::find_if(free_ranges_, [&](const auto& entry) { return entry.second >= size; });
  if (range == free_ranges_.end()) throw make_full_ring_error(size_);
  const std::size_t offset = range->first;
  if (range->second > size) free_ranges_[offset + size] = range->second - size;
  free_ranges_.erase(range);
  used_size_ += size;
  allocate_pages(offset + size);
  return {mapping_.get_data() + offset, [=, this](std::uint8_t*) { free_range(offset, size); }};
}

void RingWriter::free_range(std::size_t offset, std::size_t size) {
  const std::scoped_lock lock(mutex_);
  used_size_ -= size;
  auto range = free_ranges_.emplace(offset, size).first;
  if (range != free_ranges_.begin() && std::prev(range)->first + std::prev(range)->second == offset) --range;
  for (auto next = std::next(range); next != free_ranges_.end() && next->first == range->first + range->second;) {
    range->second += next->second;
    next = free_ranges_.erase(next);
  }
  if (get_memory_budget() < growth_budget_) release_pages();
}

// Only after the budget has fallen. A ring that must exceed its budget would otherwise fault its pages in again and
// again.
void RingWriter::release_pages() {
  const auto [free_offset, free_size] = *free_ranges_.rbegin();
  const std::size_t end = align_size(std::max(free_offset, sizeof(RingHeader) + get_memory_budget()), kHugePageSize);
  if (free_offset + free_size != size_ || end >= allocated_end_) return;
  madvise(mapping_.get_data() + end, allocated_end_ - end, MADV_REMOVE);
  allocated_end_ = end;
}

void RingWriter::store_listings(std::span<const Listing> listings) {
  const std::scoped_lock lock(mutex_);
  for (; listing_count_ < listings.size(); ++listing_count_)
    get_header().listings[listing_count_] = listings[listing_count_];
}

void RingWriter::publish_slice(WindowIndex window_index, const RingSlice& slice, std::size_t retained_count) const {
  if (retained_count >= kMaxRetainedSlices) throw make_full_ring_error(size_);
  RingWindow& window = get_header().windows[window_index];
  window.descriptors[slice.index % kMaxRetainedSlices] = slice.descriptor;
  window.published_end = slice.index + 1;
}

void RingWriter::add_catalog_entry(const SliceInfo& info) {
  if (info.index == kMaxSliceCount)
    throw InputError("the tape has more than {} slices; raise cluster.slice_messages", kMaxSliceCount);
  get_header().end_times[info.index] = info.is_last ? kNever : info.end_time;
  get_header().catalog_end_time = info.end_time;
  get_header().catalog_size = info.index + 1;
  get_header().catalog_signal.notify_all();
}

void RingWriter::start_clock(const TapeClock& clock) {
  if (get_header().is_clock_started) return;
  get_header().clock = clock;
  get_header().is_clock_started = true;
  get_header().catalog_signal.notify_all();
}

Extent RingWriter::get_extent(ByteSpan bytes) const {
  if (bytes.empty()) return {};
  return {static_cast<std::uint32_t>(bytes.data() - mapping_.get_data()), static_cast<std::uint32_t>(bytes.size())};
}

std::span<std::uint8_t> SliceAssembler::allocate_memory(std::size_t shard_index, std::size_t size) {
  ShardMemory& shard = shards_[shard_index];
  const std::scoped_lock lock(shard.mutex);
  if (size > shard.free_bytes.size()) {
    const std::size_t block_size = align_size(size, kRingBlockSize);
    shard.free_bytes = {shard.blocks.emplace_back(ring_.allocate_block(block_size)).get(), block_size};
  }
  const std::span<std::uint8_t> memory = shard.free_bytes.first(size);
  shard.free_bytes = shard.free_bytes.subspan(align_size(size, kImageAlignment));
  return memory;
}

std::optional<RingSlice> SliceAssembler::add_part(std::size_t shard_index, const BuiltSlice& part) {
  const SliceView& view = part.view;
  std::unique_lock lock(mutex_);
  PartialSlice& partial = partial_slices_[view.info.index];
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (!view.partitions[partition].empty()) partial.images[partition] = ring_.get_extent(view.partitions[partition]);
  }
  std::ranges::copy(part.failures, std::back_inserter(partial.failures));
  take_blocks(shard_index, partial);
  if (++partial.part_count < shards_.size()) return std::nullopt;
  PartialSlice slice = std::move(partial_slices_.extract(view.info.index).mapped());
  lock.unlock();

  ring_.store_listings(view.listings);
  const SliceDescriptor descriptor{view.info, view.listings.size(), slice.images,
                                   store_bytes(shard_index, encode_value(slice.failures)), view.has_book_index};
  const Extent extent =
      store_bytes(shard_index, {reinterpret_cast<const std::uint8_t*>(&descriptor), sizeof(descriptor)});
  take_blocks(shard_index, slice);
  std::size_t size = extent.size;
  for (const Extent image : slice.images) size += image.size;
  return RingSlice{view.info.index, extent, std::move(slice.blocks), size};
}

Extent SliceAssembler::store_bytes(std::size_t shard_index, ByteSpan bytes) {
  const auto memory = allocate_memory(shard_index, bytes.size());
  std::ranges::copy(bytes, memory.begin());
  return ring_.get_extent(memory);
}

// The shard keeps a reference to the last block, which its next part shares.
void SliceAssembler::take_blocks(std::size_t shard_index, PartialSlice& slice) {
  ShardMemory& shard = shards_[shard_index];
  const std::scoped_lock lock(shard.mutex);
  std::ranges::copy(shard.blocks, std::back_inserter(slice.blocks));
  if (!shard.blocks.empty()) shard.blocks.erase(shard.blocks.begin(), shard.blocks.end() - 1);
}

}  // namespace lomond
