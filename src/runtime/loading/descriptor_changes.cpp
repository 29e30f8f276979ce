#include "runtime/loading/descriptor_changes.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>

#include "base/next_definition.h"
#include "io/owned_descriptors.h"
#include "runtime/loading/path_hook.h"
#include "runtime/strategy/allocation_failure.h"

namespace lomond {
namespace {

enum class DescriptorState : std::uint8_t { kIdle, kIgnored, kChanging };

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

// It calls no hook for a pipe or a socket, which a signal handler can use.
ChangeScope begin_descriptor_change(int descriptor) {
  const int flags = fcntl(descriptor, F_GETFL);
  struct stat status{};
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode))
    return ChangeScope::kNone;
  return begin_file_change(kDescriptorPath, descriptor);
}

[[maybe_unused]] auto write_descriptor(int descriptor, const auto& call) {
  std::atomic<DescriptorState>* state = find_descriptor_state(descriptor);
  if (state == nullptr || *state != DescriptorState::kIdle || !is_observed_process()) return call();
  const ChangeScope scope = begin_descriptor_change(descriptor);
  if (scope != ChangeScope::kCall) {
    *state = scope == ChangeScope::kNone ? DescriptorState::kIgnored : DescriptorState::kChanging;
    return call();
  }
  const auto result = call();
  end_file_change(kDescriptorPath, descriptor, false);
  return result;
}

// An idle descriptor counts too, because the kernel or a child process may have written to it.
void close_observed_descriptor(int descriptor) {
  std::atomic<DescriptorState>* state = find_descriptor_state(descriptor);
  if (state == nullptr || !is_observed_process()) return;
  const int saved_errno = errno;
  const DescriptorState earlier_state = state->exchange(DescriptorState::kIdle);
  if (earlier_state == DescriptorState::kChanging ||
      (earlier_state == DescriptorState::kIdle && begin_descriptor_change(descriptor) != ChangeScope::kNone))
    end_file_change(kDescriptorPath, descriptor, true);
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

int register_descriptor(int descriptor) {
  if (auto* state = find_descriptor_state(descriptor); state != nullptr && is_observed_process())
    *state = DescriptorState::kIdle;
  return descriptor;
}

// The C library writes a stream without calling `write`.
FILE* register_stream(FILE* stream) {
  if (auto* state = find_descriptor_state(stream != nullptr ? fileno(stream) : -1)) {
    const bool is_changing = begin_descriptor_change(fileno(stream)) != ChangeScope::kNone;
    *state = is_changing ? DescriptorState::kChanging : DescriptorState::kIgnored;
  }
  return stream;
}

}  // namespace lomond

#ifndef LOMOND_HAS_SANITIZER
extern "C" {

ssize_t write(int descriptor, const void* data, std::size_t size) {
  return lomond::write_descriptor(descriptor, [&] { return LOMOND_NEXT_DEFINITION(write)(descriptor, data, size); });
}

ssize_t writev(int descriptor, const iovec* buffers, int count) {
  return lomond::write_descriptor(descriptor,
                                  [&] { return LOMOND_NEXT_DEFINITION(writev)(descriptor, buffers, count); });
}

ssize_t pwrite(int descriptor, const void* data, std::size_t size, off_t offset) {
  return lomond::write_descriptor(descriptor,
                                  [&] { return LOMOND_NEXT_DEFINITION(pwrite)(descriptor, data, size, offset); });
}

ssize_t pwrite64(int descriptor, const void* data, std::size_t size, off64_t offset) {
  return lomond::write_descriptor(descriptor,
                                  [&] { return LOMOND_NEXT_DEFINITION(pwrite64)(descriptor, data, size, offset); });
}

int ftruncate(int descriptor, off_t size) noexcept {
  return lomond::write_descriptor(descriptor, [&] { return LOMOND_NEXT_DEFINITION(ftruncate)(descriptor, size); });
}

int ftruncate64(int descriptor, off64_t size) noexcept {
  return lomond::write_descriptor(descriptor, [&] { return LOMOND_NEXT_DEFINITION(ftruncate64)(descriptor, size); });
}

int fclose(FILE* stream) {
  return lomond::close_observed_stream(stream, [&] { return LOMOND_NEXT_DEFINITION(fclose)(stream); });
}

}  // extern "C"
#endif
