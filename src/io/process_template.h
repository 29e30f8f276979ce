// Starts children by forking a template: a process of this program that has one thread and runs nothing else.
//
// The children of one template skip exec and dynamic linking, and share their code's addresses, so that a core's branch
// predictor serves them all. Each template has its own random addresses. See journal/decisions/worker-template.md.
#pragma once

#include <deque>
#include <optional>

#include "io/process.h"

namespace lomond {

class ProcessTemplate {
 public:
  // The command in `arguments` must call serve_process_template. A template that has ended or stalled is replaced.
  // Its children become those of this process, with ChildLifetime::kEndsWithDescendants.
  ProcessTemplate(EventLoop& loop, std::vector<std::string> arguments);

  // Forks `count` children in advance, which is faster than one at a time while the first ones compete for the cores.
  void reserve_children(std::size_t count);
  // For ChildProcess. The child has descriptors[i] as descriptor i, and shows `arguments` as its command line.
  pid_t start_child(const std::vector<std::string>& arguments, std::span<const int> descriptors);

 private:
  // It waits for its arguments and descriptors, and exits if the socket closes.
  struct IdleChild {
    FileDescriptor socket;
    pid_t pid = 0;
  };

  void start_template();
  bool fork_children(std::size_t count, Duration timeout);

  EventLoop& loop_;
  std::vector<std::string> arguments_;
  std::optional<ChildProcess> template_;
  FileDescriptor socket_;
  std::deque<IdleChild> idle_children_;
};

// Returns only in a started child.
void serve_process_template();

}  // namespace lomond
