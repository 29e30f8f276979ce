#include "io/local_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/error.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxLocalMessageSize = 4096;

struct alignas(cmsghdr) ControlBuffer : std::array<char, CMSG_SPACE(kMaxPassedDescriptorCount * sizeof(int))> {};

// Returns the socket if `attach`, which is bind or connect, succeeds, and a closed descriptor after expected_error.
FileDescriptor attach_local_socket(const std::string& name, int type, int (*attach)(int, const sockaddr*, socklen_t),
                                   int expected_error) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t size =
      offsetof(sockaddr_un, sun_path) + 1 + name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  FileDescriptor result(check_system_call(socket(AF_UNIX, type | SOCK_CLOEXEC, 0), "socket"));
  if (TEMP_FAILURE_RETRY(attach(result.get(), reinterpret_cast<const sockaddr*>(&address), size)) == 0) return result;
  if (errno != expected_error) throw_system_error("cannot use the local socket " + name);
  return {};
}

ucred get_peer_credentials(const FileDescriptor& socket) {
  ucred peer{.uid = static_cast<uid_t>(-1)};
  socklen_t size = sizeof(peer);
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

FileDescriptor reject_other_user(FileDescriptor socket) {
  return get_peer_credentials(socket).uid == geteuid() ? std::move(socket) : FileDescriptor();
}

}  // namespace

FileDescriptor listen_local(const std::string& name, int type) {
  FileDescriptor listener = attach_local_socket(name, type | SOCK_NONBLOCK, bind, EADDRINUSE);
  if (listener.is_open()) check_system_call(listen(listener.get(), SOMAXCONN), "listen");
  return listener;
}

FileDescriptor accept_local(const FileDescriptor& listener) {
  FileDescriptor socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open() && (errno == EMFILE || errno == ENFILE)) throw_system_error("cannot accept a local connection");
  return reject_other_user(std::move(socket));
}

FileDescriptor connect_local(const std::string& name, int type) {
  return reject_other_user(attach_local_socket(name, type, connect, ECONNREFUSED));
}

bool send_local_message(const FileDescriptor& socket, ByteSpan bytes, std::span<const int> descriptors) {
  LOMOND_CHECK(bytes.size() <= kMaxLocalMessageSize && descriptors.size() <= kMaxPassedDescriptorCount,
               "a local message cannot have {} bytes and {} descriptors", bytes.size(), descriptors.size());
  iovec data{const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  ControlBuffer control{};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  if (!descriptors.empty()) {
    message.msg_control = control.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  return TEMP_FAILURE_RETRY(sendmsg(socket.get(), &message, MSG_NOSIGNAL)) >= 0;
}

std::optional<LocalMessage> receive_local_message(const FileDescriptor& socket) {
  LocalMessage result{Bytes(kMaxLocalMessageSize)};
  iovec data{result.bytes.data(), result.bytes.size()};
  ControlBuffer control{};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket.get(), &message, MSG_CMSG_CLOEXEC));
  if (size < 0 && errno == EAGAIN) return LocalMessage();
  if (size <= 0) return std::nullopt;
  result.bytes.resize(size);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    std::vector<int> descriptors((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(descriptors.data(), CMSG_DATA(header), descriptors.size() * sizeof(int));
    for (const int descriptor : descriptors) result.descriptors.emplace_back(descriptor);
  }
  return result;
}

pid_t get_peer_process_id(const FileDescriptor& socket) { return get_peer_credentials(socket).pid; }

bool is_closed_by_peer(const FileDescriptor& socket) {
  pollfd request{.fd = socket.get()};
  return !socket.is_open() || poll(&request, 1, 0) > 0;
}

}  // namespace lomond
