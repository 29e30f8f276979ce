// Who may log in to a run's SoupBinTCP ports. Only the launcher reads passwords; nodes receive keyed digests.
#pragma once

#include "cluster/control/control_messages.h"

namespace lomond {

// Returns the role index of the gateway that serves an element of spec.sessions.
inline std::uint32_t get_client_gateway(const RunSpec& spec, std::size_t session_index) {
  return session_index % spec.cluster.gateways;
}

// Throws InputError unless the file holds a valid SoupBinTCP password.
std::string read_password(const Path& path);
// The spec's file, or the one for a generated password.
Path get_password_path(const RunArchive& archive, const OutsideSession& session);
// Returns ClusterPlan::login_digests. It generates the passwords that do not exist yet.
std::vector<SecretKey> prepare_client_logins(const RunArchive& archive, const SecretKey& key);

// Returns the index in the spec's sessions. Both credentials are case-insensitive.
std::optional<std::size_t> authenticate_client(const NodeLaunch& launch, const std::string& username,
                                               const std::string& password);
bool can_fetch_snapshots(const NodeLaunch& launch, const std::string& username, const std::string& password);

}  // namespace lomond
