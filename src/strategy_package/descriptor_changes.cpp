#include "strategy_package/descriptor_changes.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "base/next_definition.h"
#include "io/owned_descriptors.h"
#include "runtime/strategy/allocation_failure.h"
#include "strategy_package/path_hook.h"

namespace lomond {
namespace {

enum class DescriptorState : std::uint8_t { kIdle, kChanging };

constinit std::array<std::atomic<DescriptorState>, 4096> descriptor_states{};
constinit std::atomic<pid_t> observed_pid = 0;

// As a path that is relative to a descriptor, it names that descriptor's file.
constexpr const char* kDescriptorPath = ".";

// Returns null if `descriptor` is not observed.
std::atomic<DescriptorState>* find_descriptor_state(int descriptor) {
  if (observed_pid == 0 || descriptor < 0 || descriptor >= std::ssize(descriptor_states)) return nullptr;
  return is_inside_path_hook() ? nullptr : &descriptor_states[descriptor];
}

// A child of vfork shares the states, but has its own descriptors.
bool is_observed_process() { return getpid() == observed_pid; }

ChangeScope begin_descriptor_change(int descriptor) {
  const int flags = fcntl(descriptor, F_GETFL);
  struct stat status{};
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode))
    return ChangeScope::kNone;
  return begin_file_change(kDescriptorPath, descriptor);
}

// A child, or a redirected standard stream, can write to the file after `descriptor` is closed.
bool may_have_other_writer(int descriptor) {
  siginfo_t child{};
  if (waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0) return true;
  struct stat status{};
  struct stat other_status{};
  for (const int other : {STDOUT_FILENO, STDERR_FILENO}) {
    if (fstat(descriptor, &status) == 0 && fstat(other, &other_status) == 0 && status.st_dev == other_status.st_dev &&
        status.st_ino == other_status.st_ino)
      return true;
  }
  return false;
}

void close_observed_descriptor(int descriptor) {
  std::atomic<DescriptorState>* state = find_descriptor_state(descriptor);
  if (state == nullptr || *state != DescriptorState::kChanging || !is_observed_process()) return;
  const int saved_errno = errno;
  *state = DescriptorState::kIdle;
  if (!may_have_other_writer(descriptor)) end_file_change(kDescriptorPath, descriptor, true);
  errno = saved_errno;
}

[[maybe_unused]] int close_observed_stream(FILE* stream, const auto& call) {
  const int descriptor = observed_pid != 0 && stream != nullptr ? fileno(stream) : -1;
  std::atomic<DescriptorState>* state = find_descriptor_state(descriptor);
  if (state == nullptr) return call();
  const bool is_writable = (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
  const int flush_status = is_writable ? fflush(stream) : 0;
  const int flush_error = errno;
  close_observed_descriptor(descriptor);
  const int close_status = call();
  if (flush_status != 0) errno = flush_error;
  return flush_status != 0 ? flush_status : close_status;
}

// The changes of a writable mapping are invisible, so they last until the process ends.
void register_file_mapping(int descriptor) {
  if (find_descriptor_state(descriptor) != nullptr) begin_descriptor_change(descriptor);
}

void adopt_forked_process() {
  observed_pid = getpid();
  for (std::atomic<DescriptorState>& state : descriptor_states) state = DescriptorState::kIdle;
}

}  // namespace

void observe_descriptor_changes() {
  if (observed_pid != 0) return;
  observed_pid = getpid();
  pthread_atfork(nullptr, nullptr, adopt_forked_process);
  set_close_observer(close_observed_descriptor);
  set_file_mapping_observer(register_file_mapping);
}

// The change lasts until the close. A wrapper of `write` could not call the hook, because a signal handler may write.
int register_descriptor(int descriptor) {
  if (auto* state = find_descriptor_state(descriptor); state != nullptr && is_observed_process()) {
    const bool is_changing = begin_descriptor_change(descriptor) != ChangeScope::kNone;
    *state = is_changing ? DescriptorState::kChanging : DescriptorState::kIdle;
  }
  return descriptor;
}

FILE* register_stream(FILE* stream) {
  if (stream != nullptr) register_descriptor(fileno(stream));
  return stream;
}

}  // namespace lomond

#ifndef LOMOND_HAS_SANITIZER
extern "C" {

int fclose(FILE* stream) {
  return lomond::close_observed_stream(stream, [&] { return LOMOND_NEXT_DEFINITION(fclose)(stream); });
}

}  // extern "C"
#endif
