// Gives each server of a run its own key. A restart can give a port to another node, so an endpoint identifies none;
// with these keys, the handshake fails unless the server is the one that the client expects.
#pragma once

#include "io/network/channel.h"

namespace lomond {

enum class ServerKind : std::uint8_t {
  kReplica,
  kReplicaFiles,
  kCoordinator,
  kMatcher,
  kEngineFeed,
  kPublisherCache,
  kPublisherFeed,
};

// role_index is that of the server's node.
inline SecretKey derive_server_key(const SecretKey& run_key, ServerKind kind, std::uint64_t role_index) {
  return derive_key(run_key, encode_value(std::string("server"), static_cast<std::uint8_t>(kind), role_index));
}

}  // namespace lomond
