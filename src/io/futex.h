#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <ctime>

#include "lomond/types.h"

namespace lomond {

// A condition signal in shared memory. Waiters need only read access.
class Futex {
 public:
  void notify_all() {
    count_change();
    wake_waiters(this);
  }

  // The two halves of notify_all. The second does not access `futex`, which may therefore have been unmapped.
  void count_change() { ++change_count_; }
  static void wake_waiters(const Futex* futex) { syscall(SYS_futex, futex, FUTEX_WAKE, INT_MAX); }
  std::uint32_t get_change_count() const { return change_count_; }
  // Wakes those that have slept longest.
  void wake_first_waiters(int max_count) const { syscall(SYS_futex, this, FUTEX_WAKE, max_count); }

  // Returns is_satisfied(), after sleeping for at most one notification or `timeout` if it was false.
  template <typename Predicate>
  bool wait_for(Duration timeout, Predicate is_satisfied) const {
    const std::uint32_t count = change_count_;
    if (is_satisfied()) return true;
    const timespec wait_time{timeout / kSecond, timeout % kSecond};
    syscall(SYS_futex, &change_count_, FUTEX_WAIT, count, timeout == kNever ? nullptr : &wait_time);
    return is_satisfied();
  }

  template <typename Predicate>
  void wait_until(Predicate is_satisfied) const {
    while (!wait_for(kNever, is_satisfied)) {
    }
  }

 private:
  std::atomic<std::uint32_t> change_count_;
};

}  // namespace lomond
