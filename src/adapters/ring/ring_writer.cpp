#include "adapters/ring/ring_writer.h"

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

Error make_full_ring_error(std::size_t slice_count, std::size_t ring_size) {
  return Error(
      "the {} slices that the strategies need at once do not fit in {} MiB; lower cluster.window_slices or the "
      "delays{}",
      slice_count, ring_size >> 20,
      ring_size + kHugePageSize < kMaxRingSize ? ", or raise `ulimit -v` and `ulimit -f`" : "");
}

}  // namespace

RingWriter::RingWriter(std::size_t shard_count)
    : size_(compute_ring_size()),
      file_(create_memory_file(size_)),
      mapping_(file_.get(), true),
      shards_(shard_count),
      allocated_end_(align_size(sizeof(RingHeader), kHugePageSize)) {
  free_ranges_[allocated_end_] = size_ - allocated_end_;
}

std::span<std::uint8_t> RingWriter::allocate_memory(std::size_t shard_index, std::size_t size) {
  ShardMemory& shard = shards_[shard_index];
  const std::scoped_lock lock(shard.mutex);
  if (shard.used_size + size > shard.block.size()) {
    if (!shard.block.empty()) shard.full_blocks.push_back(get_extent(shard.block));
    shard.block = allocate_block(size);
    shard.used_size = 0;
  }
  return shard.block.subspan(std::exchange(shard.used_size, align_size(shard.used_size + size, kImageAlignment)), size);
}

std::span<std::uint8_t> RingWriter::allocate_block(std::size_t size) {
  const std::size_t aligned_size = align_size(size, kRingBlockSize);
  const std::scoped_lock lock(mutex_);
  const auto range =
      std::ranges::find_if(free_ranges_, [&](const auto& entry) { return entry.second >= aligned_size; });
  if (range == free_ranges_.end()) throw make_full_ring_error(slices_.size() + 1, size_);
  const auto [offset, free_size] = *range;
  free_ranges_.erase(range);
  if (free_size > aligned_size) free_ranges_[offset + aligned_size] = free_size - aligned_size;
  for (; allocated_end_ < offset + aligned_size; allocated_end_ += kHugePageSize) {
    mapping_.allocate_huge_page(allocated_end_);
  }
  return {mapping_.get_data() + offset, aligned_size};
}

bool RingWriter::publish_part(std::size_t shard_index, const BuiltSlice& part) {
  const SliceView& view = part.view;
  std::unique_lock lock(mutex_);
  StoredSlice& slice = slices_[view.info.index];
  if (slices_.size() > kMaxRetainedSlices) throw make_full_ring_error(slices_.size(), size_);
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    if (!view.partitions[partition].empty()) slice.images[partition] = get_extent(view.partitions[partition]);
  }
  std::ranges::copy(part.failures, std::back_inserter(slice.failures));
  std::ranges::copy(std::exchange(shards_[shard_index].full_blocks, {}), std::back_inserter(slice.blocks));
  if (++slice.part_count < shards_.size()) return false;
  lock.unlock();

  // No later slice completes without this shard, so only one thread runs the remainder at a time.
  RingHeader& header = get_header();
  std::ranges::copy(view.listings.subspan(listing_count_), header.listings.begin() + listing_count_);
  listing_count_ = view.listings.size();
  const SliceDescriptor descriptor{view.info, listing_count_, slice.images,
                                   store_bytes(shard_index, encode_value(slice.failures))};
  header.descriptors[view.info.index % kMaxRetainedSlices] =
      store_bytes(shard_index, {reinterpret_cast<const std::uint8_t*>(&descriptor), sizeof(descriptor)});
  header.published_end = view.info.index + 1;
  return true;
}

void RingWriter::release_oldest_slice() {
  const std::scoped_lock lock(mutex_);
  const auto slice = slices_.extract(slices_.begin());
  for (const auto [offset, size] : slice.mapped().blocks) {
    auto range = free_ranges_.emplace(offset, size).first;
    if (range != free_ranges_.begin() && std::prev(range)->first + std::prev(range)->second == offset) --range;
    for (auto next = std::next(range); next != free_ranges_.end() && next->first == range->first + range->second;) {
      range->second += next->second;
      next = free_ranges_.erase(next);
    }
  }
}

void RingWriter::add_catalog_entry(const SliceInfo& info) {
  if (info.index == kMaxSliceCount)
    throw InputError("the tape has more than {} slices; raise cluster.slice_messages", kMaxSliceCount);
  get_header().end_times[info.index] = info.is_last ? kNever : info.end_time;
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

Extent RingWriter::store_bytes(std::size_t shard_index, ByteSpan bytes) {
  const auto memory = allocate_memory(shard_index, bytes.size());
  std::ranges::copy(bytes, memory.begin());
  return get_extent(memory);
}

}  // namespace lomond
