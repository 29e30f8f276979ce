#include "io/process_template.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "io/io_intervals.h"
#include "io/local_socket.h"

namespace lomond {
namespace {

constexpr int kTemplateSocketDescriptor = kFirstInheritedDescriptor;
constexpr std::size_t kMaxCommandLineSize = 128;  // Of a child, without the program's name.
constexpr int kMaxTemplateAttemptCount = 3;

std::size_t command_line_size = 0;  // The template's.

// Overwrites the arguments after the program's name. For `ps` and `pgrep`.
void replace_arguments(std::string_view text) {
  const auto space =
      std::span(program_invocation_name, command_line_size).subspan(std::strlen(program_invocation_name) + 1);
  std::ranges::fill(space, 0);
  const std::size_t size = text.copy(space.data(), space.size() - 1);
  prctl(PR_SET_MM, PR_SET_MM_ARG_END, space.data() + size, 0, 0);  // Without the privilege, empty arguments follow.
}

// Returns true in each child, whose socket has then replaced that of the template. The children are forked by an
// intermediate process, whose exit makes them children of the template's parent.
bool fork_orphans(std::vector<FileDescriptor> sockets) {
  const pid_t intermediate = check_system_call(fork(), "fork");
  if (intermediate != 0) {
    TEMP_FAILURE_RETRY(waitpid(intermediate, nullptr, 0));
    return false;
  }
  for (FileDescriptor& socket : sockets) {
    const pid_t pid = check_system_call(fork(), "fork");
    if (pid == 0) {
      dup2(socket.get(), kTemplateSocketDescriptor);
      return true;
    }
    send(socket.get(), &pid, sizeof(pid), MSG_NOSIGNAL);
    socket = {};
  }
  _exit(0);
}

// The template and its idle children exit when their sockets close.
LocalMessage receive_request(const FileDescriptor& socket) {
  std::optional<LocalMessage> request = receive_local_message(socket);
  if (!request) _exit(0);
  return std::move(*request);
}

// The life of an IdleChild until its start.
void wait_for_start(FileDescriptor socket, pid_t parent) {
  LocalMessage request = receive_request(socket);
  std::vector<int> descriptors;
  for (const FileDescriptor& descriptor : request.descriptors) descriptors.push_back(dup(descriptor.get()));
  request.descriptors.clear();
  socket = {};
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(0);
  renumber_descriptors(descriptors);
  replace_arguments(to_text(request.bytes));
}

}  // namespace

pid_t IdleChild::start_child(const std::vector<std::string>& arguments, std::span<const int> descriptors) const {
  std::string text;
  for (const std::string& argument : arguments) text += argument + '\0';
  send_local_message(socket, to_bytes(text), descriptors);  // If it has been killed, ChildProcess reports that.
  return pid;
}

ProcessTemplate::ProcessTemplate(EventLoop& loop, std::vector<std::string> arguments)
    : loop_(loop), arguments_(std::move(arguments)) {
  arguments_.back().resize(kMaxCommandLineSize, ' ');
}

ProcessTemplate::~ProcessTemplate() {
  if (is_preparing_) loop_.unwatch_descriptor(socket_.get());
}

void ProcessTemplate::prepare_template(Bytes input, Duration timeout) {
  start_template(std::move(input));
  is_preparing_ = true;
  preparation_timeout_.schedule_once(timeout);
  loop_.watch_descriptor(socket_.get(), EPOLLIN, [this](std::uint32_t) {
    char reply = 0;
    const ssize_t size = recv(socket_.get(), &reply, 1, MSG_DONTWAIT);
    is_prepared_ = size == 1;
    if (size >= 0 || errno != EAGAIN) end_preparation();
  });
}

void ProcessTemplate::call_after_preparation(EventLoop::Callback callback) {
  is_preparing_ ? preparation_callbacks_.push_back(std::move(callback)) : callback();
}

void ProcessTemplate::end_preparation() {
  if (!std::exchange(is_preparing_, false)) return;
  loop_.unwatch_descriptor(socket_.get());
  if (!is_prepared_) template_.reset();
  if (is_prepared()) reserve_children(preparation_callbacks_.size());
  for (const EventLoop::Callback& callback : std::exchange(preparation_callbacks_, {})) callback();
}

void ProcessTemplate::reserve_children(std::size_t count) {
  if (idle_children_.size() >= count) return;
  // Only meanwhile, because this process would not reap the orphans of its children.
  check_system_call(prctl(PR_SET_CHILD_SUBREAPER, 1), "PR_SET_CHILD_SUBREAPER");
  for (int failure_count = 0; idle_children_.size() < count;) {
    const Duration timeout = template_ && failure_count == 0 ? kFirstTemplateTimeout : kTemplateTimeout;
    if (!template_) start_template();
    if (fork_children(std::min(count - idle_children_.size(), kMaxPassedDescriptorCount), timeout)) continue;
    template_.reset();
    if (++failure_count == kMaxTemplateAttemptCount) throw Error("{} template processes failed to fork", failure_count);
  }
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

pid_t ProcessTemplate::start_child(const std::vector<std::string>& arguments, std::span<const int> descriptors) {
  reserve_children(1);
  const IdleChild child = std::move(idle_children_.front());
  idle_children_.pop_front();
  return child.start_child(arguments, descriptors);
}

void ProcessTemplate::start_template(Bytes input) {
  auto [own_end, template_end] = create_socket_pair(SOCK_SEQPACKET);
  socket_ = std::move(own_end);
  const ChildOptions options{.arguments = arguments_,
                             .input = std::move(input),
                             .descriptors = {template_end.get()},
                             .lifetime = ChildLifetime::kEndsWithDescendants};
  template_.emplace(loop_, options, [this](int) { template_.reset(); });
}

bool ProcessTemplate::fork_children(std::size_t count, Duration timeout) {
  std::vector<IdleChild> children(count);
  std::vector<FileDescriptor> child_ends(count);
  std::vector<int> descriptors;
  for (std::size_t index = 0; index < count; ++index) {
    std::tie(children[index].socket, child_ends[index]) = create_socket_pair(SOCK_SEQPACKET);
    descriptors.push_back(child_ends[index].get());
  }
  if (template_->is_stopped() || !send_local_message(socket_, Bytes(1), descriptors)) return false;
  pollfd request{socket_.get(), POLLIN};
  TEMP_FAILURE_RETRY(poll(&request, 1, timeout / kMillisecond));
  if (char reply = 0; recv(socket_.get(), &reply, 1, MSG_DONTWAIT) != 1) return false;
  for (IdleChild& child : children) {
    if (recv(child.socket.get(), &child.pid, sizeof(child.pid), MSG_DONTWAIT) != sizeof(child.pid)) return false;
    idle_children_.push_back(std::move(child));
  }
  return true;
}

void report_template_prepared() {
  const char reply = 0;
  check_system_call(send(kTemplateSocketDescriptor, &reply, 1, MSG_NOSIGNAL), "send");
}

void serve_process_template() {
  const pid_t parent = getppid();
  command_line_size = read_file("/proc/self/cmdline").size();
  FileDescriptor socket(kTemplateSocketDescriptor);
  while (!fork_orphans(receive_request(socket).descriptors)) send_local_message(socket, Bytes(1));
  wait_for_start(std::move(socket), parent);
}

std::optional<IdleChild> fork_idle_child() {
  const pid_t parent = getpid();
  auto [own_end, child_end] = create_socket_pair(SOCK_SEQPACKET);
  if (const pid_t pid = check_system_call(fork(), "fork"); pid != 0) return IdleChild{std::move(own_end), pid};
  own_end = {};
  wait_for_start(std::move(child_end), parent);
  return std::nullopt;
}

}  // namespace lomond
