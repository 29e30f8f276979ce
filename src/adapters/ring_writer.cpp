#include "adapters/ring_writer.h"

#include "base/codec.h"

namespace lomond {
namespace {
constexpr std::size_t align_size(std::size_t size) { return (size + 64) / 64 * 64; }
}  // namespace

RingWriter::RingWriter() : file_(create_memory_file(kRingSize)), mapping_(file_.get(), true) {
  free_ranges_[align_size(sizeof(RingHeader))] = kRingSize - align_size(sizeof(RingHeader));
}

std::span<std::uint8_t> RingWriter::allocate_memory(std::size_t size) {
  const std::size_t aligned_size = align_size(size);
  const std::scoped_lock lock(mutex_);
  const auto range =
      std::ranges::find_if(free_ranges_, [&](const auto& entry) { return entry.second >= aligned_size; });
  if (range == free_ranges_.end() || published_extents_.size() == kMaxRetainedSlices) {
    throw Error(
        "the {} slices that the strategies need at once do not fit in {} MiB; lower cluster.window_slices or the "
        "delays",
        published_extents_.size() + 1, kRingSize >> 20);
  }
  const auto [offset, free_size] = *range;
  free_ranges_.erase(range);
  if (free_size > aligned_size) free_ranges_[offset + aligned_size] = free_size - aligned_size;
  next_extents_.push_back(get_extent({mapping_.get_data() + offset, aligned_size}));
  return {mapping_.get_data() + offset, size};
}

void RingWriter::publish_slice(const BuiltSlice& slice) {
  RingHeader& header = get_header();
  const SliceView& view = slice.view;
  std::ranges::copy(view.listings.subspan(listing_count_), header.listings.begin() + listing_count_);
  listing_count_ = view.listings.size();
  SliceDescriptor descriptor{view.info, listing_count_, {}, store_bytes(encode_value(slice.failures))};
  std::ranges::transform(view.partitions, descriptor.images.begin(),
                         [this](ByteSpan image) { return get_extent(image); });
  header.descriptors[view.info.index % kMaxRetainedSlices] =
      store_bytes({reinterpret_cast<const std::uint8_t*>(&descriptor), sizeof(descriptor)});
  published_extents_.push_back(std::exchange(next_extents_, {}));
  header.published_end = view.info.index + 1;
  header.slice_signal.notify_all();
}

void RingWriter::release_oldest_slice() {
  for (const auto [offset, size] : published_extents_.front()) {
    auto range = free_ranges_.emplace(offset, size).first;
    if (range != free_ranges_.begin() && std::prev(range)->first + std::prev(range)->second == offset) --range;
    for (auto next = std::next(range); next != free_ranges_.end() && next->first == range->first + range->second;) {
      range->second += next->second;
      next = free_ranges_.erase(next);
    }
  }
  published_extents_.pop_front();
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

Extent RingWriter::store_bytes(ByteSpan bytes) {
  const auto memory = allocate_memory(bytes.size());
  std::ranges::copy(bytes, memory.begin());
  return get_extent(memory);
}

}  // namespace lomond
