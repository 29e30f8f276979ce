#include "io/network/socket.h"

#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/error.h"

namespace lomond {
namespace {

FileDescriptor create_socket(int type) {
  FileDescriptor result(check_system_call(socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  if (type != SOCK_STREAM) return result;
  // Accepted sockets inherit these options. BBR, a common default, paces small messages; Reno is always available.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(result.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
  set_socket_option(result.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // A machine that reboots forgets its connections. A peer that only waits would never learn of that without a probe.
  constexpr int kKeepaliveSeconds = 10;
  set_socket_option(result.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveSeconds);
  set_socket_option(result.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveSeconds);
  set_socket_option(result.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  return result;
}

FileDescriptor bind_socket(int type, Endpoint endpoint, bool reuse_address) {
  FileDescriptor result = create_socket(type);
  set_socket_option(result.get(), SOL_SOCKET, SO_REUSEADDR, reuse_address);
  const sockaddr_in address = to_socket_address(endpoint);
  const std::string operation = "cannot bind " + format_endpoint(endpoint);
  check_system_call(bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), operation);
  return result;
}

FileDescriptor create_local_socket() {
  return FileDescriptor(check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
}

sockaddr_un to_local_address(std::string_view name) {
  sockaddr_un address{AF_UNIX};
  name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  return address;
}

}  // namespace

sockaddr_in to_socket_address(Endpoint endpoint) {
  return {.sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address)}};
}

Endpoint to_endpoint(const sockaddr_in& address) { return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)}; }

std::string format_endpoint(Endpoint endpoint) {
  const auto [address, port] = endpoint;
  return fmt::format("{}.{}.{}.{}:{}", address >> 24, address >> 16 & 255, address >> 8 & 255, address & 255, port);
}

Endpoint get_local_endpoint(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  check_system_call(getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return to_endpoint(address);
}

void set_socket_option(int socket, int level, int option, int value) {
  check_system_call(setsockopt(socket, level, option, &value, sizeof(value)), "setsockopt");
}

FileDescriptor listen_tcp(Endpoint endpoint) {
  FileDescriptor result = bind_socket(SOCK_STREAM, endpoint, true);
  check_system_call(listen(result.get(), SOMAXCONN), "listen");
  return result;
}

FileDescriptor bind_udp(Endpoint endpoint, bool is_shared) { return bind_socket(SOCK_DGRAM, endpoint, is_shared); }

FileDescriptor connect_tcp(Endpoint endpoint) {
  FileDescriptor result = create_socket(SOCK_STREAM);
  const sockaddr_in address = to_socket_address(endpoint);
  std::ignore = connect(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  return result;
}

FileDescriptor listen_local(std::string_view name) {
  FileDescriptor result = create_local_socket();
  const sockaddr_un address = to_local_address(name);
  check_system_call(bind(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "bind");
  check_system_call(listen(result.get(), SOMAXCONN), "listen");
  return result;
}

FileDescriptor connect_local(std::string_view name) {
  FileDescriptor result = create_local_socket();
  const sockaddr_un address = to_local_address(name);
  std::ignore = connect(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  return result;
}

}  // namespace lomond
