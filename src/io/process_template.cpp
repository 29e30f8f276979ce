#include "io/process_template.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.h"

namespace lomond {
namespace {

constexpr int kTemplateSocketDescriptor = kFirstInheritedDescriptor;
constexpr std::size_t kMaxPassedDescriptorCount = 128;  // Of one message; the kernel allows 253.
constexpr std::size_t kMaxCommandLineSize = 128;        // Of a child, without the program's name.
constexpr int kMaxTemplateAttemptCount = 3;
// One request takes about 20 ms of CPU time, but the template may share a core with a thousand processes.
constexpr Duration kTemplateTimeout = 60 * kSecond;

struct DescriptorMessage {
  std::string text;  // Empty if the peer has closed the socket.
  std::vector<int> descriptors;
};

struct alignas(cmsghdr) DescriptorBuffer {
  std::array<char, CMSG_SPACE(kMaxPassedDescriptorCount * sizeof(int))> bytes{};
};

// Returns false if the peer has closed the socket.
bool send_descriptors(int socket, std::string text, std::span<const int> descriptors) {
  iovec payload{text.data(), text.size()};
  DescriptorBuffer buffer;
  const msghdr message{.msg_iov = &payload,
                       .msg_iovlen = 1,
                       .msg_control = &buffer,
                       .msg_controllen = CMSG_SPACE(descriptors.size_bytes())};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(descriptors.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  if (TEMP_FAILURE_RETRY(sendmsg(socket, &message, MSG_NOSIGNAL)) >= 0) return true;
  if (errno != EPIPE && errno != ECONNRESET) throw_system_error("cannot pass descriptors to a child process");
  return false;
}

DescriptorMessage receive_descriptors(int socket) {
  DescriptorMessage result{std::string(kMaxCommandLineSize, '\0')};
  iovec payload{result.text.data(), result.text.size()};
  DescriptorBuffer buffer;
  msghdr message{.msg_iov = &payload, .msg_iovlen = 1, .msg_control = &buffer, .msg_controllen = sizeof(buffer)};
  result.text.resize(std::max<ssize_t>(TEMP_FAILURE_RETRY(recvmsg(socket, &message, 0)), 0));
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr && !result.text.empty()) {
    result.descriptors.resize((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(result.descriptors.data(), CMSG_DATA(header), result.descriptors.size() * sizeof(int));
  }
  return result;
}

// Overwrites the arguments after the program's name, which end at command_line_size. For `ps` and `pgrep`.
void replace_arguments(std::string_view text, std::size_t command_line_size) {
  const auto space =
      std::span(program_invocation_name, command_line_size).subspan(std::strlen(program_invocation_name) + 1);
  std::ranges::fill(space, 0);
  const std::size_t size = text.copy(space.data(), space.size() - 1);
  prctl(PR_SET_MM, PR_SET_MM_ARG_END, space.data() + size, 0, 0);  // Without the privilege, empty arguments follow.
}

// Returns the child's socket in each child, and nullopt in the template. The children are forked by an intermediate
// process, whose exit makes them children of the template's parent.
std::optional<int> fork_orphans(const std::vector<int>& sockets) {
  const pid_t intermediate = check_system_call(fork(), "fork");
  if (intermediate != 0) {
    TEMP_FAILURE_RETRY(waitpid(intermediate, nullptr, 0));
    return std::nullopt;
  }
  for (const int socket : sockets) {
    const pid_t pid = check_system_call(fork(), "fork");
    if (pid == 0) return socket;
    send(socket, &pid, sizeof(pid), MSG_NOSIGNAL);
    close(socket);
  }
  _exit(0);
}

}  // namespace

ProcessTemplate::ProcessTemplate(EventLoop& loop, std::vector<std::string> arguments)
    : loop_(loop), arguments_(std::move(arguments)) {
  arguments_.back().resize(kMaxCommandLineSize, ' ');
}

void ProcessTemplate::reserve_children(std::size_t count) {
  if (idle_children_.size() >= count) return;
  // Only meanwhile, because this process would not reap the orphans of its children.
  check_system_call(prctl(PR_SET_CHILD_SUBREAPER, 1), "PR_SET_CHILD_SUBREAPER");
  for (int failure_count = 0; idle_children_.size() < count;) {
    if (!template_) start_template();
    if (fork_children(std::min(count - idle_children_.size(), kMaxPassedDescriptorCount))) continue;
    template_.reset();
    if (++failure_count == kMaxTemplateAttemptCount) throw Error("{} template processes failed to fork", failure_count);
  }
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

pid_t ProcessTemplate::start_child(const std::vector<std::string>& arguments, std::span<const int> descriptors) {
  reserve_children(1);
  const IdleChild child = std::move(idle_children_.front());
  idle_children_.pop_front();
  std::string text;
  for (const std::string& argument : arguments) text += argument + '\0';
  send_descriptors(child.socket.get(), text, descriptors);  // If it has been killed, ChildProcess reports that.
  return child.pid;
}

void ProcessTemplate::start_template() {
  auto [own_end, template_end] = create_socket_pair(SOCK_SEQPACKET);
  socket_ = std::move(own_end);
  const ChildOptions options{
      .arguments = arguments_, .descriptors = {template_end.get()}, .lifetime = ChildLifetime::kEndsWithDescendants};
  template_.emplace(loop_, options, [this](int) { template_.reset(); });
}

bool ProcessTemplate::fork_children(std::size_t count) {
  std::vector<IdleChild> children(count);
  std::vector<FileDescriptor> child_ends(count);
  std::vector<int> descriptors;
  for (std::size_t index = 0; index < count; ++index) {
    std::tie(children[index].socket, child_ends[index]) = create_socket_pair(SOCK_SEQPACKET);
    descriptors.push_back(child_ends[index].get());
  }
  if (template_->is_stopped() || !send_descriptors(socket_.get(), "fork", descriptors)) return false;
  pollfd request{socket_.get(), POLLIN};
  TEMP_FAILURE_RETRY(poll(&request, 1, kTemplateTimeout / kMillisecond));
  if (char reply = 0; recv(socket_.get(), &reply, 1, MSG_DONTWAIT) != 1) return false;
  for (IdleChild& child : children) {
    if (recv(child.socket.get(), &child.pid, sizeof(child.pid), MSG_DONTWAIT) != sizeof(child.pid)) return false;
    idle_children_.push_back(std::move(child));
  }
  return true;
}

void serve_process_template() {
  const pid_t parent = getppid();
  const std::size_t command_line_size = read_file("/proc/self/cmdline").size();
  std::optional<int> child_socket;
  while (true) {
    const DescriptorMessage request = receive_descriptors(kTemplateSocketDescriptor);
    if (request.text.empty()) _exit(0);
    child_socket = fork_orphans(request.descriptors);
    if (child_socket) break;
    std::ranges::for_each(request.descriptors, close);
    send(kTemplateSocketDescriptor, "", 1, MSG_NOSIGNAL);
  }
  dup2(*child_socket, kTemplateSocketDescriptor);
  closefrom(kTemplateSocketDescriptor + 1);
  DescriptorMessage start = receive_descriptors(kTemplateSocketDescriptor);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (start.text.empty() || getppid() != parent) _exit(0);
  renumber_descriptors(start.descriptors);
  replace_arguments(start.text, command_line_size);
}

}  // namespace lomond
