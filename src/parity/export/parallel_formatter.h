// Formats the events of one reader on several threads, because a row costs several times as much as reading its event.
#pragma once

#include <deque>
#include <future>

#include "parity/export/ordered_output.h"
#include "parity/source/session_event.h"

namespace lomond {

class ParallelFormatter {
 public:
  // Appends the events' rows to the text. Several threads call it at once.
  using BlockFormatter = std::function<void(std::span<const SessionEvent>, std::string&)>;

  // Until flush_events returns, nothing else may use `part`.
  ParallelFormatter(OrderedOutput::Part& part, std::size_t thread_count, BlockFormatter format_block)
      : part_(part), thread_count_(thread_count), format_block_(std::move(format_block)) {}

  // Both throw the error of an earlier write.
  void add_event(const SessionEvent& event);
  void flush_events();

 private:
  void start_block();

  OrderedOutput::Part& part_;
  const std::size_t thread_count_;
  const BlockFormatter format_block_;
  std::vector<SessionEvent> events_;
  std::deque<std::shared_future<void>> blocks_;  // Each writes its text after the one before it.
};

}  // namespace lomond
