#include "io/owned_descriptors.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <climits>
#include <ctime>

#include "base/next_definition.h"
#include "base/planted_bug.h"

namespace lomond {
namespace {

// A strategy's process has far fewer descriptors of Lomond.
constinit std::array<std::atomic<bool>, 4096> is_descriptor_owned{};
constinit std::atomic<void (*)()> foreign_close_handler = nullptr;
constinit std::array<std::atomic<bool>, is_descriptor_owned.size()> is_disabled_in_children{};

// It bypasses the wrappers, whose locks the forking thread may still hold.
void disable_inherited_descriptors() {
  const long placeholder = syscall(SYS_openat, AT_FDCWD, "/", O_PATH | O_CLOEXEC);
  for (std::size_t index = 0; index < is_disabled_in_children.size(); ++index) {
    if (is_disabled_in_children[index] && syscall(SYS_dup3, placeholder, index, O_CLOEXEC) < 0)
      syscall(SYS_close, index);
  }
  syscall(SYS_close, placeholder);
}

[[maybe_unused]] void check_closed_range(unsigned first, unsigned last) {
  const auto handler = foreign_close_handler.load();
  if (handler == nullptr) return;
  for (std::size_t index = first; index <= std::min<std::size_t>(last, is_descriptor_owned.size() - 1); ++index) {
    if (is_descriptor_owned[index]) return handler();
  }
}

}  // namespace

void set_descriptor_owned(int descriptor, bool is_owned) {
  if (descriptor < 0 || descriptor >= std::ssize(is_descriptor_owned)) return;
  is_descriptor_owned[descriptor] = is_owned;
  is_disabled_in_children[descriptor] = false;
}

void set_foreign_close_handler(void (*handler)()) { foreign_close_handler = handler; }

void disable_descriptor_in_children(int descriptor) {
  [[maybe_unused]] static const int status = pthread_atfork(nullptr, nullptr, disable_inherited_descriptors);
  if (descriptor < std::ssize(is_disabled_in_children)) is_disabled_in_children[descriptor] = true;
}

}  // namespace lomond

#ifndef LOMOND_HAS_SANITIZER
extern "C" {

int close(int descriptor) {
  lomond::check_closed_range(descriptor, descriptor);
  return LOMOND_NEXT_DEFINITION(close)(descriptor);
}

int close_range(unsigned first, unsigned last, int flags) noexcept {
  if ((flags & CLOSE_RANGE_CLOEXEC) == 0) lomond::check_closed_range(first, last);
  return LOMOND_NEXT_DEFINITION(close_range)(first, last, flags);
}

void closefrom(int first) noexcept {
  lomond::check_closed_range(first, UINT_MAX);
  LOMOND_NEXT_DEFINITION(closefrom)(first);
}

int dup2(int source, int target) noexcept {
  if (source != target) lomond::check_closed_range(target, target);
  return LOMOND_NEXT_DEFINITION(dup2)(source, target);
}

int dup3(int source, int target, int flags) noexcept {
  if (source != target) lomond::check_closed_range(target, target);
  if (lomond::is_bug_planted("invalid_time_address"))
    timespec_get(std::bit_cast<timespec*>(alignof(timespec)), TIME_UTC);
  return LOMOND_NEXT_DEFINITION(dup3)(source, target, flags);
}

}  // extern "C"
#endif
