// Asks the journal whether streams are sealed. A worker's word is no proof: its strategy can overwrite any of its
// memory.
#pragma once

#include <thread>

#include "io/event_loop.h"
#include "journal/store.h"

namespace lomond {

class SealChecker {
 public:
  // Reads block, so `store` is used on another thread.
  SealChecker(EventLoop& loop, std::unique_ptr<JournalStore> store);
  ~SealChecker();

  // on_result runs on the caller's loop.
  void check_stream(std::string stream, std::function<void(bool is_sealed)> on_result);

 private:
  EventLoop& caller_loop_;
  std::unique_ptr<JournalStore> store_;
  EventLoop loop_;
  bool is_stopped_ = false;  // Only for thread_.
  std::jthread thread_;
};

}  // namespace lomond
