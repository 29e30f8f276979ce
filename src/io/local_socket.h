// Sequenced-packet sockets between the processes of one user, which can carry descriptors. Their names are abstract, so
// a name is free again as soon as its listener's process has ended.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <vector>

#include "io/file.h"

namespace lomond {

inline constexpr std::size_t kMaxPassedDescriptorCount = 128;  // Of one message; the kernel allows 253.

struct LocalMessage {
  Bytes bytes;
  std::vector<FileDescriptor> descriptors;
};

// Returns a non-blocking listener, or a closed descriptor if another socket has the name.
FileDescriptor listen_local(const std::string& name, int type = SOCK_SEQPACKET);
// Returns a non-blocking socket, or a closed descriptor if no process of this user is connecting.
FileDescriptor accept_local(const FileDescriptor& listener);
// Returns a blocking socket, or a closed descriptor if no process of this user listens.
FileDescriptor connect_local(const std::string& name, int type = SOCK_SEQPACKET);

// Returns false if the socket does not accept the message. `bytes` is not empty, and has at most 4 KiB.
bool send_local_message(const FileDescriptor& socket, ByteSpan bytes, std::span<const int> descriptors = {});
// Returns nullopt if the peer has closed the socket, and an empty message if a non-blocking socket has none.
std::optional<LocalMessage> receive_local_message(const FileDescriptor& socket);
pid_t get_peer_process_id(const FileDescriptor& socket);
bool is_closed_by_peer(const FileDescriptor& socket);

}  // namespace lomond
