// Keeps a core from halting while its threads wait briefly. In a virtual machine, an interrupt takes 30 to 80 us longer
// to reach a halted core. See journal/shared-disk.md.
#pragma once

#include <thread>

#include "io/futex.h"
#include "io/scheduling.h"

namespace lomond {

class IdleSpinner {
 public:
  // Starts a thread on `cores` that yields to all others.
  explicit IdleSpinner(const CoreList& cores);
  ~IdleSpinner();

  // Makes the thread spin for the next few milliseconds.
  void extend_spinning();

 private:
  enum class State : std::uint8_t { kSleeping, kSpinning, kExtended };

  void spin_on_request(const std::stop_token& stop_token);

  std::atomic<State> state_ = State::kSleeping;
  Futex request_signal_;
  std::jthread thread_;
};

}  // namespace lomond
