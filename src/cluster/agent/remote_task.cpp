#include "cluster/agent/remote_task.h"

#include <unistd.h>

#include <csignal>

#include "cluster/agent/remote_machine.h"
#include "cluster/supervisor/control_intervals.h"

namespace lomond {

std::optional<Bytes> run_remote_task(const MachineSpec& machine, const SecretKey& secret, StartTask task,
                                     Duration loss_timeout, const std::function<bool()>& is_canceled) {
  EventLoop loop;
  std::optional<TaskResult> result;
  bool is_lost = false;
  const AgentRequest request = std::move(task);
  RemoteMachine::Handlers handlers{
      .on_connect = [] {},
      .on_event = [](const MachineEvent&) {},
      .on_refusal = [&](const std::string& reason) { result = TaskResult{.error = reason, .is_input_error = true}; },
      .on_loss = [&] { is_lost = true; },
      .on_task_result = [&](const TaskResult& reply) { result = reply; }};
  RemoteMachine connection(loop, machine, secret, request, loss_timeout, std::move(handlers));
  while (!result) {
    if (is_lost) throw MachineLossError("machine {} does not answer", machine.name);
    if (is_canceled()) return std::nullopt;
    loop.run_once();
  }
  if (result->is_input_error) throw InputError("machine {}: {}", machine.name, result->error);
  if (!result->output) throw Error("machine {}: {}", machine.name, result->error);
  return std::move(result->output);
}

TaskProcess::TaskProcess(EventLoop& loop, const StartTask& task, const Path& run_directory,
                         std::function<void(const TaskResult&)> on_result)
    : process_(loop, {{task.command}, encode_value(run_directory.string(), task.input), {output_.get()}},
               [this, on_result = std::move(on_result)](int status) {
                 if (status != 0) return on_result({.error = "the task ended with " + describe_wait_status(status)});
                 lseek(output_.get(), 0, SEEK_SET);
                 on_result(decode_value<TaskResult>(to_bytes(read_all(output_.get()))));
               }),
      stop_check_(loop, [this] {
        if (std::exchange(was_stopped_, process_.is_stopped()) && was_stopped_) process_.send_signal(SIGKILL);
      }) {
  stop_check_.schedule_periodic(kStoppedTaskCheckPeriod);
}

void serve_task(const std::function<Bytes(ByteSpan input, const Path& run_directory)>& compute_output) {
  const std::string request = read_all(STDIN_FILENO);
  std::string run_directory;
  ByteSpan input;
  Decoder(to_bytes(request)).read_into(run_directory, input);
  TaskResult result;
  try {
    result.output = compute_output(input, run_directory);
  } catch (const std::exception& error) {
    result = {.error = error.what(), .is_input_error = dynamic_cast<const InputError*>(&error) != nullptr};
  }
  write_all(kFirstInheritedDescriptor, encode_value(result));
}

}  // namespace lomond
