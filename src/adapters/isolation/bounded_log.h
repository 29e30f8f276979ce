// Copies the standard output and error of a strategy's processes to another descriptor, up to a limit.
#pragma once

#include "io/event_loop.h"

namespace lomond {

class BoundedLog {
 public:
  // on_overflow is called once, when the output first exceeds max_size bytes.
  BoundedLog(EventLoop& loop, int target_descriptor, std::size_t max_size, EventLoop::Callback on_overflow);
  BoundedLog(const BoundedLog&) = delete;
  BoundedLog& operator=(const BoundedLog&) = delete;
  ~BoundedLog();

  FileDescriptor open_write_end() const;
  // Call it when a process has ended. It also copies the last discarded bytes, which may explain a crash.
  // Returns MESSAGE if the output ends with the line "lomond: MESSAGE", and otherwise an empty string. With
  // has_lomond_error, other lines may follow it, such as those of the process's children.
  std::string flush_output(bool has_lomond_error);

 private:
  void copy_output();
  void write_text(std::string_view text) const;

  EventLoop& loop_;
  int target_descriptor_;
  std::size_t remaining_size_;
  EventLoop::Callback on_overflow_;
  FileDescriptor pipe_;  // Also open for writing, so that it reports no hang-up between two processes.
  bool has_overflowed_ = false;
  std::string tail_;
  std::size_t discarded_size_ = 0;  // Since the last flush_output.
};

}  // namespace lomond
