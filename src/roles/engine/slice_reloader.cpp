#include "roles/engine/slice_reloader.h"

#include "feed/storage/book_restore.h"
#include "io/scheduling.h"
#include "roles/node/memory_budget.h"

namespace lomond {
namespace {

// Frees the books of a trailing window that has ended, but not those of one that is only slow.
constexpr Duration kCursorIdleTimeout = 20 * kSecond;

}  // namespace

SliceReloader::PartPointer SliceReloader::find_part(PartitionId partition, SliceIndex index) {
  const std::scoped_lock lock(mutex_);
  for (auto [entry, end] = cursors_.equal_range(partition); entry != end; ++entry) {
    Cursor& cursor = entry->second;
    const SliceIndex first_slice = cursor.next_slice - cursor.parts.size();
    if (index < first_slice || index >= cursor.next_slice) continue;
    cursor.last_use_time = get_monotonic_time();
    return cursor.parts[index - first_slice];
  }
  return nullptr;
}

void SliceReloader::load_part(PartitionId partition, SliceIndex index, EventLoop& loop,
                              std::function<void(const Part&)> on_load) {
  if (partition >= kPartitionCount) throw Error("partition {} does not exist", partition);
  const std::scoped_lock lock(mutex_);
  requests_.push_back({partition, index, &loop, std::move(on_load)});
  request_added_.notify_one();
}

void SliceReloader::serve_requests() {
  set_thread_class(ThreadClass::kNormal);
  for (;; evict_cursors()) {
    std::optional<Request> request = wait_for_request();
    if (!request) continue;
    PartPointer part = find_part(request->partition, request->index);
    if (!part) part = build_part(request->partition, request->index);
    request->loop->post_callback([part, on_load = std::move(request->on_load)] { on_load(*part); });
  }
}

// Returns nullopt after a timeout.
std::optional<SliceReloader::Request> SliceReloader::wait_for_request() {
  std::unique_lock lock(mutex_);
  const std::chrono::nanoseconds timeout(kCursorIdleTimeout);
  if (!request_added_.wait_for(lock, timeout, [this] { return !requests_.empty(); })) return std::nullopt;
  Request request = std::move(requests_.front());
  requests_.pop_front();
  return request;
}

SliceReloader::PartPointer SliceReloader::build_part(PartitionId partition, SliceIndex index) {
  // A host asks for a chunk one window before its sessions send match requests for that slice.
  const std::size_t max_part_count = directory_.get_shape().window_slices + 2;
  Cursor& cursor = find_or_add_cursor(partition, index);
  while (cursor.next_slice <= index) {
    cursor.source.require_manifest();
    const auto part = std::make_shared<Part>();
    part->chunk = std::move(cursor.source.read_chunks(PartitionSet().set(partition)).chunks[partition]);
    cursor.normalizer.normalize_chunk(part->chunk, part->image);
    ++get_counter("chunks_reloaded");

    const std::scoped_lock lock(mutex_);
    cursor.parts.push_back(part);
    if (cursor.parts.size() > max_part_count) cursor.parts.pop_front();
    ++cursor.next_slice;
    cursor.last_use_time = get_monotonic_time();
  }
  return cursor.parts.back();
}

// Returns a cursor with next_slice <= index.
SliceReloader::Cursor& SliceReloader::find_or_add_cursor(PartitionId partition, SliceIndex index) {
  Cursor* nearest = nullptr;
  for (auto [entry, end] = cursors_.equal_range(partition); entry != end; ++entry) {
    Cursor& cursor = entry->second;
    if (cursor.next_slice <= index && (nearest == nullptr || cursor.next_slice > nearest->next_slice))
      nearest = &cursor;
  }
  if (nearest != nullptr && index - nearest->next_slice <= directory_.get_shape().checkpoint_slices) return *nearest;

  if (!store_) store_ = directory_.open_journal();
  extend_catalog(catalog_, *store_, ReadMode::kFollow, index);
  std::unique_lock lock(mutex_);
  Cursor& cursor = cursors_.emplace(std::piecewise_construct, std::tie(partition), std::tie(*store_, index))->second;
  lock.unlock();
  restore_books(*store_, catalog_, index, PartitionSet().set(partition), 1,
                [&](PartitionId, ByteSpan chunk) { cursor.normalizer.apply_chunk(chunk); });
  return cursor;
}

// Removes the least recently used cursors while they are idle or the parts exceed their memory budget. The limit spares
// the last cursor, without which each request would restore the books again.
void SliceReloader::evict_cursors() {
  while (!cursors_.empty()) {
    std::size_t size = 0;
    for (const auto& [partition, cursor] : cursors_) {
      for (const PartPointer& part : cursor.parts) size += part->chunk.size() + part->image.get_bytes().size();
    }
    std::unique_lock lock(mutex_);
    const auto oldest =
        std::ranges::min_element(cursors_, {}, [](const auto& entry) { return entry.second.last_use_time; });
    const bool is_idle = get_monotonic_time() - oldest->second.last_use_time >= kCursorIdleTimeout;
    if (!is_idle && (size <= get_memory_budget(directory_).reloaded_slices || cursors_.size() == 1)) return;
    const auto evicted = cursors_.extract(oldest);
    lock.unlock();  // Freeing the books must not delay find_part.
  }
}

}  // namespace lomond
