// Child processes of this program, and memory shared with them.
#pragma once

#include <sys/wait.h>

#include <vector>

#include "io/event_loop.h"

namespace lomond {

// A zero-filled anonymous file.
FileDescriptor create_memory_file(std::size_t size);

inline constexpr std::size_t kHugePageSize = 2 << 20;

// Owns a shared mapping of a whole file.
class SharedMapping {
 public:
  SharedMapping(int descriptor, bool is_writable);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  template <typename Type = std::uint8_t>
  Type* get_data() const {
    return static_cast<Type*>(data_);
  }

  // Advises the kernel to back the memory file with a huge page at `offset`, a multiple of kHugePageSize. Every
  // process then maps it as one. Requires a writable mapping.
  void allocate_huge_page(std::size_t offset) const;

 private:
  std::size_t size_;
  void* data_;
};

// A child finds ChildOptions::descriptors[i] at this number + i.
inline constexpr int kFirstInheritedDescriptor = 3;

struct ChildOptions {
  std::vector<std::string> arguments;  // After the program name.
  Bytes input;                         // Its standard input, which keeps secrets off the command line.
  std::vector<int> descriptors;
  int log_descriptor = 2;        // Its standard output and error.
  bool is_group_leader = false;  // Signals then reach its children too, and the terminal's do not reach it.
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
  FileDescriptor memory_statistics_;  // /proc/PID/statm, once it has been read.
  ProcessUsage final_usage_;
};

// Returns "exit status 3" or "signal 11 (Segmentation fault)".
std::string describe_wait_status(int status);

// Blocks `signals` in this thread and those that it starts. Returns their set.
sigset_t block_signals(std::initializer_list<int> signals);
// Delivers `signals` to the loop. Call it before starting threads.
FileDescriptor watch_signals(EventLoop& loop, std::initializer_list<int> signals, EventLoop::Callback on_signal);

void raise_descriptor_limit();

}  // namespace lomond
