// Receives the paths that a thread and its descendants pass to the kernel, by seccomp user notification. It needs no
// privilege. A process can have only one listener.
#pragma once

#include <linux/seccomp.h>
#include <sys/types.h>

#include <climits>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

namespace lomond {

enum class FileUse : char {
  kExamine = 'e',
  kList = 'l',
  kRead = 'r',
  kUpdate = 'u',   // It is opened for reading and writing.
  kAppend = 'a',   // It is opened only for writing, and keeps its content.
  kReplace = 'w',  // It is created, truncated, renamed or deleted.
};

inline bool is_write_use(FileUse use) {
  return use == FileUse::kUpdate || use == FileUse::kAppend || use == FileUse::kReplace;
}

// Sees a system call before the kernel executes it. To prevent the call, it ends the process.
class AccessGuard {
 public:
  virtual ~AccessGuard() = default;

  // The call can create, change or delete the absolute `path`.
  virtual void check_write(pid_t thread_id, const char* path) const = 0;
  // The call creates a socket that can reach another program, or binds or connects one.
  virtual void check_network_use(pid_t thread_id) const = 0;
};

// One path of a system call.
struct PathAccess {
  int argument_index = 0;
  FileUse use = FileUse::kExamine;
  std::optional<std::uint64_t> open_flags;  // Only for the calls that return a descriptor.
  std::string_view working_directory;       // Empty if the argument is absolute or relative to a descriptor.
  std::string_view path;                    // Absolute, not normalized, and followed by a null byte.
};

inline constexpr std::size_t kMaxAccessPathSize = 2 * PATH_MAX + 2;

// Copies from the address in an argument of the caller, up to the first unmapped page. Returns the size.
std::size_t read_caller_memory(const seccomp_notif& call, int argument_index, void* data, std::size_t size);

// The calling thread can hold a lock of the allocator or the dynamic linker while it waits, so a listener uses neither.
class PathListener {
 public:
  virtual ~PathListener() = default;

  // Starts a thread that serves `listener` for the rest of the process. Throws if the kernel refuses.
  static void start_listener(std::unique_ptr<PathListener> listener);

 protected:
  // With receives_attribute_calls, it also gets calls such as chmod. A `guard` requires that, and must never be
  // destroyed.
  explicit PathListener(bool receives_attribute_calls, const AccessGuard* guard = nullptr)
      : receives_attribute_calls_(receives_attribute_calls), guard_(guard) {}

  int get_descriptor() const { return descriptor_; }

 private:
  // Returns the call's result or negated errno, or nullopt if the kernel is to execute it. `accesses` lacks a path that
  // is empty or unreadable.
  virtual std::optional<long> handle_call(const seccomp_notif& call, std::span<const PathAccess> accesses) = 0;

  void serve_notifications();
  void check_access(const seccomp_notif& call, std::span<const PathAccess> accesses) const;

  bool receives_attribute_calls_;
  const AccessGuard* guard_;
  int descriptor_ = -1;
};

}  // namespace lomond
