#include "adapters/isolation/bounded_log.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>

#include "base/error.h"

namespace lomond {
namespace {

constexpr std::size_t kLogPipeCapacity = 64 << 10;
constexpr std::size_t kMaxLogTailSize = 2 << 10;

}  // namespace

BoundedLog::BoundedLog(EventLoop& loop, int target_descriptor, std::size_t max_size, EventLoop::Callback on_overflow)
    : loop_(loop),
      target_descriptor_(target_descriptor),
      remaining_size_(max_size),
      on_overflow_(std::move(on_overflow)) {
  std::array<int, 2> descriptors{};
  check_system_call(pipe2(descriptors.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  pipe_ = reopen_file(read_end.get(), O_RDWR | O_NONBLOCK);
  loop_.watch_descriptor(pipe_.get(), EPOLLIN, [this](std::uint32_t) { copy_output(); });
}

BoundedLog::~BoundedLog() { loop_.unwatch_descriptor(pipe_.get()); }

FileDescriptor BoundedLog::open_write_end() const { return reopen_file(pipe_.get(), O_WRONLY); }

std::string BoundedLog::flush_output(bool has_lomond_error) {
  constexpr std::string_view kErrorPrefix = "lomond: ";
  copy_output();
  const std::string tail = std::exchange(tail_, {});
  if (const std::size_t size = std::min(std::exchange(discarded_size_, 0), tail.size()); size > 0) {
    write_text(tail.substr(tail.size() - size) + (tail.ends_with('\n') ? "" : "\n"));
  }
  const std::size_t index = tail.rfind(kErrorPrefix);
  const std::size_t end = tail.find('\n', index);
  if (end == tail.npos || (end != tail.size() - 1 && !has_lomond_error)) return "";
  return tail.substr(index + kErrorPrefix.size(), end - index - kErrorPrefix.size());
}

void BoundedLog::copy_output() {
  std::array<char, kLogPipeCapacity> buffer;
  const ssize_t read_size = read(pipe_.get(), buffer.data(), buffer.size());
  if (read_size <= 0) return;
  const std::string_view text(buffer.data(), read_size);
  const std::size_t copied_size = std::min(text.size(), remaining_size_);
  write_text(text.substr(0, copied_size));
  remaining_size_ -= copied_size;
  discarded_size_ += text.size() - copied_size;
  tail_ += text;
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kMaxLogTailSize));
  if (discarded_size_ == 0 || has_overflowed_) return;
  has_overflowed_ = true;
  write_text("\n");
  on_overflow_();
}

void BoundedLog::write_text(std::string_view text) const {
  try {
    write_all(target_descriptor_, to_bytes(text));
  } catch (const Error&) {
    // A log that cannot be written is no reason to stop.
  }
}

}  // namespace lomond
