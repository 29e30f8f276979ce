// Child processes of this program, and memory shared with them.
#pragma once

#include <sys/wait.h>

#include <vector>

#include "io/event_loop.h"

namespace lomond {

// A zero-filled anonymous file. No process can shrink it under the mapping of another.
FileDescriptor create_memory_file(std::size_t size);

// `type` is as for socket(2).
std::pair<FileDescriptor, FileDescriptor> create_socket_pair(int type);

inline constexpr std::size_t kHugePageSize = 2 << 20;

// Owns a shared mapping of a whole file, or of a range that starts at a page boundary.
class SharedMapping {
 public:
  SharedMapping(int descriptor, bool is_writable);
  SharedMapping(int descriptor, bool is_writable, std::size_t offset, std::size_t size);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  template <typename Type = std::uint8_t>
  Type* get_data() const {
    return static_cast<Type*>(data_);
  }
  std::size_t get_size() const { return size_; }

  // Advises the kernel to back the memory file with a huge page at `offset`, a multiple of kHugePageSize. Every
  // process then maps it as one. Requires a writable mapping.
  void allocate_huge_page(std::size_t offset) const;

 private:
  std::size_t size_;
  void* data_;
};

// A child finds ChildOptions::descriptors[i] at this number + i.
inline constexpr int kFirstInheritedDescriptor = 3;

enum class ChildLifetime : std::uint8_t {
  kEndsWithParent,
  kEndsWithDescendants,  // Its descendants also end with the parent; see descendant_reaper.h.
  kOutlivesParent,
};

class ProcessTemplate;
struct IdleChild;

struct ChildOptions {
  std::vector<std::string> arguments;  // After the program name.
  Bytes input;                         // Its standard input, which keeps secrets off the command line.
  std::vector<int> descriptors;
  int log_descriptor = 2;        // Its standard output and error.
  bool is_group_leader = false;  // Signals then reach its children too, and the terminal's do not reach it.
  ChildLifetime lifetime = ChildLifetime::kEndsWithParent;
  ProcessTemplate* process_template = nullptr;  // If set, it forks the child, which is no group leader.
  const IdleChild* idle_child = nullptr;        // If set, it becomes the child, likewise.
};

struct ProcessUsage {
  Duration cpu_time = 0;
  std::size_t memory_size = 0;          // Resident bytes; for a process that has ended, their peak or 0.
  std::size_t private_memory_size = 0;  // Resident bytes that belong to no file or shared mapping.
};

// Of this process. Unlike ru_maxrss, it excludes the memory of the process that started it.
std::size_t read_peak_memory_size();
// Returns ProcessUsage::private_memory_size of this process.
std::size_t read_private_memory_size();

// Runs this program again. Destroying the object kills and reaps the child.
class ChildProcess {
 public:
  // on_exit receives the wait status, and may destroy the object.
  ChildProcess(EventLoop& loop, const ChildOptions& options, std::function<void(int status)> on_exit);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal) const;
  bool is_stopped() const { return has_state(WSTOPPED); }
  ProcessUsage read_usage();

 private:
  bool has_state(int wait_flag) const;
  int reap_child();

  EventLoop& loop_;
  bool is_group_leader_;
  pid_t pid_ = 0;
  FileDescriptor pid_descriptor_;
  clockid_t cpu_clock_ = 0;
  Duration next_memory_read_cpu_time_ = 0;
  ProcessUsage usage_;  // As of the last read, or the exit.
};

// Makes descriptors[i] descriptor i of this process, and closes all others.
void renumber_descriptors(std::span<int> descriptors);

// Returns "exit status 3" or "signal 11 (Segmentation fault)".
std::string describe_wait_status(int status);

// Blocks `signals` in this thread and those that it starts. Returns their set.
sigset_t block_signals(std::initializer_list<int> signals);
// Delivers `signals` to the loop. Call it before starting threads.
FileDescriptor watch_signals(EventLoop& loop, std::initializer_list<int> signals, EventLoop::Callback on_signal);

void raise_descriptor_limit();
// Returns the hard limit on open files.
std::size_t get_max_descriptor_count();

}  // namespace lomond
