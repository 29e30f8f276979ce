#include "roles/host/slice_sharing.h"

#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "base/counters.h"
#include "base/hash.h"
#include "roles/host/host_intervals.h"

namespace lomond {
namespace {

struct SliceLocation {
  std::string ring_path;
  Extent descriptor;
  SliceManifest manifest;
};

BuiltSlice copy_slice(const SharedMapping& ring, const SliceLocation& location, const SliceAllocator& allocate_image) {
  const auto& descriptor = *reinterpret_cast<const SliceDescriptor*>(ring.get_data() + location.descriptor.offset);
  BuiltSlice slice{{descriptor.info, std::span(ring.get_data<RingHeader>()->listings).first(descriptor.listing_count)},
                   location.manifest};
  slice.view.has_book_index = descriptor.has_book_index;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    const auto [offset, size] = descriptor.images[partition];
    if (size == 0) continue;
    const std::span<std::uint8_t> image = allocate_image(partition, size);
    std::memcpy(image.data(), ring.get_data() + offset, size);
    slice.view.partitions[partition] = image;
  }
  return slice;
}

}  // namespace

// Only the children of one supervisor are sure to see each other's descriptors.
std::string get_sharing_socket_name(const SecretKey& key, std::span<const SessionAssignment> sessions) {
  std::set<std::uint32_t> indices;
  for (const SessionAssignment& session : sessions) indices.insert(session.strategy_index);
  const SecretKey digest = derive_key(key, encode_value(getppid(), std::vector(indices.begin(), indices.end())));
  return fmt::format("lomond-slices-{:016x}", hash_bytes(digest));
}

SliceExporter::SliceExporter(EventLoop& loop, const std::string& socket_name, const SecretKey& key,
                             const RingWriter& ring, std::size_t max_size)
    : loop_(loop),
      ring_(ring),
      max_size_(max_size),
      channels_(
          loop, listen_local(socket_name), key,
          [this](auto channel_id, ByteSpan frame) {
            importer_id_ = channel_id;
            request_ = decode_value<SliceImportRequest>(frame);
            pinned_slices_.erase(channel_id);
            update_slices();
          },
          [this](auto channel_id) { pinned_slices_.erase(channel_id); }) {}

void SliceExporter::add_slice(const RingSlice& memory, const BuiltSlice& slice) {
  ExportedSlice exported{memory, slice.manifest, slice.view.has_book_index};
  exported.manifest.chunks = {};
  exported.manifest.ticks = {};
  loop_.post_callback([this, exported] {
    size_ += slices_.emplace_back(exported).memory.size;
    end_index_ = exported.memory.index + 1;
    update_slices();
  });
}

void SliceExporter::wait_for_importer(const std::function<bool()>& can_wait, Duration timeout) {
  has_timed_out_ = has_timed_out_ && is_full_;
  for (const Timestamp deadline = get_monotonic_time() + timeout; is_full_ && !has_timed_out_ && can_wait();
       has_timed_out_ = get_monotonic_time() >= deadline)
    sleep_for(kImporterPollInterval);
}

void SliceExporter::update_slices() {
  const auto is_first_slice_needed = [this] {
    return slices_.front().memory.index >= request_.index &&
           size_ / slices_.size() * (end_index_ - request_.index) <= max_size_;
  };
  for (; !slices_.empty() && !is_first_slice_needed(); slices_.pop_front()) size_ -= slices_.front().memory.size;

  Channel* channel = channels_.find_channel(importer_id_);
  has_importer_ = channel != nullptr && (!slices_.empty() || request_.index >= end_index_);
  // One slice may be on its way to this loop, and the mean size may grow.
  constexpr SliceIndex kSpareSliceCount = 3;
  is_full_ = channel != nullptr && slices_.size() > kSpareSliceCount &&
             size_ / slices_.size() * (end_index_ - request_.index + kSpareSliceCount) > max_size_;
  if (channel == nullptr || !request_.needs_reply || (request_.can_wait && request_.index >= end_index_)) return;
  request_.needs_reply = false;
  std::optional<SliceLocation> location;
  if (!slices_.empty() && slices_.front().memory.index == request_.index &&
      (slices_.front().has_book_index || !request_.needs_book_index)) {
    const ExportedSlice& slice = slices_.front();
    pinned_slices_[importer_id_] = slice.memory;
    location = {fmt::format("/proc/{}/fd/{}", getpid(), ring_.get_descriptor()), slice.memory.descriptor,
                slice.manifest};
  }
  channel->send_message(location);
}

void SliceImporter::send_request(const SliceImportRequest& request) {
  if (!channel_) {
    exporter_ring_.reset();
    channel_.emplace(
        loop_, connect_local(socket_name_), key_, false,
        [this](ByteSpan frame) { reply_frame_.assign(frame.begin(), frame.end()); },
        [this](const auto&) { channel_.reset(); });
  }
  channel_->send_message(request);
}

void SliceImporter::skip_slice(SliceIndex index) {
  send_request({index + 1});
  loop_.run_once(0);
}

std::optional<BuiltSlice> SliceImporter::import_slice(SliceIndex index, bool can_wait, bool needs_book_index,
                                                      const SliceAllocator& allocate_image) {
  const Timestamp deadline = get_monotonic_time() + timeout_;
  reply_frame_.clear();
  for (;; sleep_for(kExporterRetryInterval)) {
    send_request({index, true, can_wait, needs_book_index});
    while (channel_ && reply_frame_.empty() && get_monotonic_time() < deadline) {
      loop_.run_once(deadline - get_monotonic_time());
    }
    if (!reply_frame_.empty()) break;
    channel_.reset();
    if (!can_wait || get_monotonic_time() >= deadline) return std::nullopt;
  }
  const auto location = decode_value<std::optional<SliceLocation>>(reply_frame_);
  if (!location) return std::nullopt;
  if (!exporter_ring_) {
    const FileDescriptor file(open(location->ring_path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open()) return std::nullopt;  // The exporter has just ended.
    exporter_ring_.emplace(file.get(), false);
  }
  ++get_counter("slices_shared");
  return copy_slice(*exporter_ring_, *location, allocate_image);
}

}  // namespace lomond
