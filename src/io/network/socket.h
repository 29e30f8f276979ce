// IPv4 endpoints and non-blocking sockets.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <string>

#include "io/file.h"

namespace lomond {

// In host byte order.
struct Endpoint {
  std::uint32_t address = INADDR_LOOPBACK;
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

// Returns a node's current endpoint. It is called for every connection attempt, because a node can move.
using EndpointResolver = std::function<Endpoint()>;

sockaddr_in to_socket_address(Endpoint endpoint);
Endpoint to_endpoint(const sockaddr_in& address);
std::string format_endpoint(Endpoint endpoint);
Endpoint get_local_endpoint(int socket);
void set_socket_option(int socket, int level, int option, int value);

// Port 0 selects a free port.
FileDescriptor listen_tcp(Endpoint endpoint);
// With is_shared, several sockets may bind `endpoint`, as multicast receivers do.
FileDescriptor bind_udp(Endpoint endpoint, bool is_shared = false);
// Starts connecting. A failure appears as an error on the first read or write.
FileDescriptor connect_tcp(Endpoint endpoint);
// Likewise for a stream socket in Linux's abstract namespace.
FileDescriptor listen_local(std::string_view name);
FileDescriptor connect_local(std::string_view name);

}  // namespace lomond
