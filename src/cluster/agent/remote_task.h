// A task is one internal command that `lomond node` runs for a launcher, in a child process.
#pragma once

#include "cluster/agent/agent.h"
#include "io/process.h"

namespace lomond {

// The machine has not answered for the timeout.
class MachineLossError : public Error {
 public:
  using Error::Error;
};

// Returns the task's output. Polls is_canceled several times a second, and once it returns true, kills the task and
// returns nullopt. Throws the task's InputError or Error. The task restarts if its connection does.
std::optional<Bytes> run_remote_task(const MachineSpec& machine, const SecretKey& secret, StartTask task,
                                     Duration loss_timeout, const std::function<bool()>& is_canceled);

// The machine's side. Destroying it kills the process. A process that stays stopped is killed, so its task fails.
class TaskProcess {
 public:
  TaskProcess(EventLoop& loop, const StartTask& task, const Path& run_directory,
              std::function<void(const TaskResult&)> on_result);

 private:
  FileDescriptor output_ = create_memory_file(0);
  ChildProcess process_;
  Timer stop_check_;
  bool was_stopped_ = false;
};

// The body of a task's command. run_directory is this machine's directory of StartTask::run_id.
void serve_task(const std::function<Bytes(ByteSpan input, const Path& run_directory)>& compute_output);

}  // namespace lomond
