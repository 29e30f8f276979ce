#include "journal/relay/stream_tail.h"

#include <cstring>

namespace lomond::journal {
namespace {
constexpr std::size_t kWakeupsPerRing = 4;
constexpr std::size_t kMaxTailReadSize = 64 << 10;
}  // namespace

StreamTail::StreamTail(const FileDescriptor& file, bool is_writable)
    : mapping_(file.get(), is_writable),
      header_(*mapping_.get_data<Header>()),
      ring_(std::span(mapping_.get_data(), mapping_.get_size()).subspan(sizeof(Header))) {}

void StreamTail::write_bytes(std::uint64_t offset, const void* source, std::size_t size) {
  const std::size_t start = offset % ring_.size();
  const std::size_t first_size = std::min(size, ring_.size() - start);
  std::memcpy(&ring_[start], source, first_size);
  std::memcpy(ring_.data(), static_cast<const std::uint8_t*>(source) + first_size, size - first_size);
}

void StreamTail::read_bytes(std::uint64_t offset, void* target, std::size_t size) const {
  const std::size_t start = offset % ring_.size();
  const std::size_t first_size = std::min(size, ring_.size() - start);
  std::memcpy(target, &ring_[start], first_size);
  std::memcpy(static_cast<std::uint8_t*>(target) + first_size, ring_.data(), size - first_size);
}

void StreamTail::publish_records(const RecordBatch& records, State state) {
  const std::uint64_t wakeup_size = ring_.size() / kWakeupsPerRing;
  const std::uint64_t wakeup_count = header_.end_offset / wakeup_size;
  if (state != State::kWithoutWriter) {
    const bool is_too_large = sizeof(Entry) + records.records.size() > ring_.size();
    if (is_too_large || records.first_index != header_.end_index) {
      header_.first_offset = header_.end_offset.load();
      header_.first_index = is_too_large ? records.end_index : records.first_index;
    }
    if (!is_too_large && !records.records.empty()) append_entry(records);
    header_.end_index.store(records.end_index, std::memory_order_release);
  }
  if (state == header_.state && wakeup_count == header_.end_offset / wakeup_size) return;
  header_.state = state;
  header_.signal.notify_all();
}

void StreamTail::append_entry(const RecordBatch& records) {
  const std::uint64_t offset = header_.end_offset;
  const std::uint64_t end_offset = offset + sizeof(Entry) + records.records.size();
  while (end_offset - header_.first_offset > ring_.size()) {
    Entry oldest{};
    read_bytes(header_.first_offset, &oldest, sizeof(oldest));
    header_.first_index.store(oldest.first_index + oldest.record_count, std::memory_order_relaxed);
    header_.first_offset.store(header_.first_offset + sizeof(oldest) + oldest.size, std::memory_order_relaxed);
  }
  std::atomic_thread_fence(std::memory_order_release);
  const Entry entry{records.first_index, records.first_digest, records.end_digest,
                    static_cast<std::uint32_t>(records.end_index - records.first_index),
                    static_cast<std::uint32_t>(records.records.size())};
  write_bytes(offset, &entry, sizeof(entry));
  write_bytes(offset + sizeof(entry), records.records.data(), entry.size);
  header_.end_offset.store(end_offset, std::memory_order_release);
}

bool StreamTail::is_recent(std::uint64_t index) const {
  const std::uint64_t first_index = header_.first_index;
  const std::uint64_t end_index = header_.end_index;
  if (index < first_index || index >= end_index) return index >= first_index;
  return (end_index - index) * (header_.end_offset - header_.first_offset) / (end_index - first_index) <=
         ring_.size() / 2;
}

bool StreamTail::is_retained(std::uint64_t offset) const {
  std::atomic_thread_fence(std::memory_order_acquire);
  return header_.first_offset <= offset;
}

std::optional<RecordBuffer> StreamTail::read_records(std::uint64_t first_index) {
  if (first_index < header_.first_index) return std::nullopt;
  std::optional<RecordBuffer> records;
  const std::uint64_t end_offset = header_.end_offset;
  while (!records || records->get_size() < kMaxTailReadSize) {
    if (!records) read_offset_ = std::max<std::uint64_t>(read_offset_, header_.first_offset);
    if (read_offset_ >= end_offset) break;
    Entry entry{};
    read_bytes(read_offset_, &entry, sizeof(entry));
    if (!is_retained(read_offset_) || entry.first_index > first_index) break;
    const std::uint64_t end_index = entry.first_index + entry.record_count;
    if (end_index > first_index) {
      if (records && entry.first_digest == 0) break;  // Each extent has its own hash chain.
      entry_records_.resize(entry.size);
      read_bytes(read_offset_ + sizeof(entry), entry_records_.data(), entry.size);
      if (!is_retained(read_offset_)) break;
      const RecordBatch batch{entry.first_index, end_index, entry.first_digest, entry.end_digest, entry_records_};
      verify_batch(batch);
      if (records) {
        records->append_batch(batch);
      } else {
        records.emplace(slice_batch(batch, first_index, end_index));
      }
      first_index = end_index;
    }
    read_offset_ += sizeof(entry) + entry.size;
  }
  return records;
}

void StreamTail::wait_for_records(Duration timeout) const {
  header_.signal.wait_for(timeout, [this] { return header_.state != State::kWriting; });
}

}  // namespace lomond::journal
