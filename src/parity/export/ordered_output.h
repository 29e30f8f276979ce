// Joins parts that threads produce concurrently into one output, in bounded memory.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <string>

#include "base/bytes.h"

namespace lomond {

// Returns what `function` throws, or null.
std::exception_ptr capture_exception(const std::function<void()>& function);

class OrderedOutput {
 public:
  // Produces a part by appending to `buffer` and calling limit_buffer, which may block and write it.
  struct Part {
    OrderedOutput& output;
    std::size_t index = 0;
    std::string buffer;
    std::size_t max_buffer_size = 0;

    void limit_buffer() {
      if (buffer.size() >= max_buffer_size) output.drain_part(*this);
    }
    // Waits for the earlier parts, and then writes `buffer` and `text`.
    void write_text(std::string_view text);
  };

  explicit OrderedOutput(int descriptor) : descriptor_(descriptor) {}

  // Returns when the part is written. Parts count from 0, and no call may wait for that of a later part.
  // If produce_part throws, the output ends with what it has appended, and this and all later parts rethrow.
  void write_part(std::size_t index, const std::function<void(Part&)>& produce_part);

 private:
  void drain_part(Part& part);
  void flush_part(Part& part);

  int descriptor_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable part_finished_;
  std::size_t current_index_ = 0;
  std::exception_ptr error_;
};

}  // namespace lomond
