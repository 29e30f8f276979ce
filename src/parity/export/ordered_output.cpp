#include "parity/export/ordered_output.h"

#include "io/file.h"

namespace lomond {
namespace {

constexpr std::size_t kWriteSize = 256 << 10;
// A part that is not current blocks at this size.
constexpr std::size_t kMaxPendingSize = 32 << 20;

}  // namespace

std::exception_ptr capture_exception(const std::function<void()>& function) {
  try {
    function();
    return nullptr;
  } catch (...) {
    return std::current_exception();
  }
}

void OrderedOutput::Part::write_text(std::string_view text) {
  output.flush_part(*this);
  write_all(output.descriptor_, to_bytes(text));
}

void OrderedOutput::write_part(std::size_t index, const std::function<void(Part&)>& produce_part) {
  if (const std::scoped_lock lock(mutex_); error_) std::rethrow_exception(error_);
  Part part{*this, index, {}, kWriteSize};
  const std::exception_ptr production_error = capture_exception([&] { produce_part(part); });
  const std::exception_ptr flush_error = capture_exception([&] { flush_part(part); });
  const std::scoped_lock lock(mutex_);
  if (!error_) error_ = flush_error ? flush_error : production_error;
  ++current_index_;
  part_finished_.notify_all();
  if (error_) std::rethrow_exception(error_);
}

void OrderedOutput::drain_part(Part& part) {
  std::unique_lock lock(mutex_);
  const bool would_block = part.index != current_index_ && !error_;
  lock.unlock();
  if (!would_block || part.buffer.size() >= kMaxPendingSize) flush_part(part);
  part.max_buffer_size = part.buffer.size() + kWriteSize;
}

void OrderedOutput::flush_part(Part& part) {
  std::unique_lock lock(mutex_);
  part_finished_.wait(lock, [&] { return part.index == current_index_ || error_; });
  if (error_) std::rethrow_exception(error_);
  lock.unlock();
  write_all(descriptor_, to_bytes(part.buffer));
  part.buffer.clear();
}

}  // namespace lomond
