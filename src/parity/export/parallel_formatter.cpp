#include "parity/export/parallel_formatter.h"

#include <utility>

namespace lomond {
namespace {

constexpr std::size_t kEventsPerBlock = 4096;
constexpr std::size_t kReservedRowSize = 768;  // Above that of a JSON row.

}  // namespace

void ParallelFormatter::add_event(const SessionEvent& event) {
  events_.reserve(kEventsPerBlock);
  events_.push_back(event);
  if (events_.size() == kEventsPerBlock) start_block();
}

void ParallelFormatter::flush_events() {
  if (!events_.empty()) start_block();
  if (!blocks_.empty()) blocks_.back().get();
  blocks_.clear();
}

void ParallelFormatter::start_block() {
  for (; blocks_.size() > thread_count_; blocks_.pop_front()) blocks_.front().get();
  // The arguments end with the task, so that a block does not keep all earlier ones alive.
  const auto write_block = [this](std::vector<SessionEvent> events, std::shared_future<void> previous_block) {
    std::string text;
    text.reserve(events.size() * kReservedRowSize);
    format_block_(std::exchange(events, {}), text);
    if (previous_block.valid()) std::exchange(previous_block, {}).get();
    part_.write_text(text);
  };
  blocks_.push_back(std::async(std::launch::async, write_block, std::exchange(events_, {}),
                               blocks_.empty() ? std::shared_future<void>() : blocks_.back()));
}

}  // namespace lomond
