// Starts children by forking a template: a process of this program that has one thread and runs nothing else.
//
// The children of one template skip exec and dynamic linking, and share their code's addresses, so that a core's branch
// predictor serves them all. Each template has its own random addresses. See journal/decisions/worker-template.md.
#pragma once

#include <deque>
#include <optional>

#include "io/process.h"

namespace lomond {

// A forked process that waits for its arguments and descriptors, and exits if the socket closes.
struct IdleChild {
  FileDescriptor socket;
  pid_t pid = 0;

  // For ChildProcess. The child has descriptors[i] as descriptor i, and shows `arguments` as its command line.
  pid_t start_child(const std::vector<std::string>& arguments, std::span<const int> descriptors) const;
};

class ProcessTemplate {
 public:
  // The command in `arguments` must call serve_process_template. A template that has ended or stalled is replaced.
  // Its children become those of this process, with ChildLifetime::kEndsWithDescendants.
  ProcessTemplate(EventLoop& loop, std::vector<std::string> arguments);
  ~ProcessTemplate();

  // Starts the template with `input` as its standard input, from which it prepares what its children share. One that
  // replaces it has no input.
  void prepare_template(Bytes input, Duration timeout);
  // Whether it has called report_template_prepared in time, and has not ended since.
  bool is_prepared() const { return template_ && is_prepared_; }
  // Calls `callback`, maybe at once, when the preparation has ended in any way. It reserves a child for each.
  void call_after_preparation(EventLoop::Callback callback);

  // Forks `count` children in advance, which is faster than one at a time while the first ones compete for the cores.
  void reserve_children(std::size_t count);
  // Starts an IdleChild.
  pid_t start_child(const std::vector<std::string>& arguments, std::span<const int> descriptors);

 private:
  void start_template(Bytes input = {});
  void end_preparation();
  bool fork_children(std::size_t count, Duration timeout);

  EventLoop& loop_;
  std::vector<std::string> arguments_;
  std::optional<ChildProcess> template_;
  FileDescriptor socket_;
  std::deque<IdleChild> idle_children_;
  bool is_preparing_ = false;
  bool is_prepared_ = false;
  std::vector<EventLoop::Callback> preparation_callbacks_;
  Timer preparation_timeout_{loop_, [this] { end_preparation(); }};
};

void report_template_prepared();
// Returns only in a started child.
void serve_process_template();
// Forks a template's child again, which must still have one thread. Returns nullopt in the new process once that has
// been started.
std::optional<IdleChild> fork_idle_child();

}  // namespace lomond
