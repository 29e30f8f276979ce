// Who may log in to a run's SoupBinTCP ports. Only the launcher reads passwords; nodes receive keyed digests.
#pragma once

#include "cluster/agent/launch_plan.h"

namespace lomond {

// Returns the role index of the gateway that serves an element of spec.sessions.
inline std::uint32_t get_client_gateway(const RunSpec& spec, std::size_t session_index) {
  return session_index % spec.cluster.gateways;
}

std::vector<std::string> list_usernames(const RunSpec& spec);

// Throws InputError unless the file holds a valid SoupBinTCP password.
std::string read_password(const Path& path);
// The spec's file, or the one for a generated password.
Path get_password_path(const Path& output_directory, const OutsideSession& session);
// Sets the plan's login digests and encrypted passwords. It generates the passwords that do not exist yet.
void prepare_client_logins(const Path& output_directory, const SecretKey& key, LaunchPlan& plan);
// Writes the files of the plan's generated passwords.
void restore_passwords(const Path& output_directory, const SecretKey& key, const LaunchPlan& plan);
// Returns whether the password files of `spec` exist, and hold the passwords that `plan` accepts.
bool has_same_passwords(const Path& output_directory, const RunSpec& spec, const SecretKey& key,
                        const LaunchPlan& plan);

// Returns the index in the spec's sessions. Both credentials are case-insensitive.
std::optional<std::size_t> authenticate_client(const NodeLaunch& launch, const std::string& username,
                                               const std::string& password);
bool can_fetch_snapshots(const NodeLaunch& launch, const std::string& username, const std::string& password);

}  // namespace lomond
