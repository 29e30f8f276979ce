// The cluster file: which machines exist and what each may run. docs/reference/operations.md describes it.
#pragma once

#include "cluster/placement/topology.h"
#include "io/network/channel.h"

namespace lomond {

using MachineIndex = std::uint32_t;
inline constexpr MachineIndex kNoMachine = UINT32_MAX;

struct MachineSpec {
  std::string name;
  std::string host;        // A host name or an IPv4 address.
  std::uint16_t port = 0;  // Of `lomond node`. Metrics use the next port, and nodes the ones after that.
  std::vector<Role> roles;
  bool is_spare = false;  // Takes only the work of lost machines.
  std::string zone;       // Machines with the same one can fail together, unless it is empty.

  // As the machine reports them; see fetch_core_counts.
  std::uint32_t core_count = 1;
  double other_load = 0;    // Of the other runs' nodes.
  Duration probe_time = 0;  // See MachineLoad.
  bool is_absent = false;   // It did not answer fetch_core_counts.
  // Machines with the same one count as one; see resolve_shared_addresses.
  std::optional<std::uint32_t> shared_address;

  // Such a machine gets a first node only if no other can.
  bool is_standby() const { return is_spare || is_absent; }
  bool has_same_settings(const MachineSpec& other) const {
    return std::tie(name, host, port, roles, zone) ==
           std::tie(other.name, other.host, other.port, other.roles, other.zone);
  }
  bool has_role(Role role) const {
    return std::ranges::count(roles, role == Role::kPublisher ? Role::kHost : role) > 0;
  }
};

struct ClusterFile {
  SecretKey secret{};
  bool is_unicast = false;
  int multicast_ttl = 1;
  std::vector<MachineSpec> machines;
};

// Throws InputError with the file and line.
ClusterFile load_cluster_file(const Path& path);
Endpoint resolve_machine(const MachineSpec& machine);
// Sets shared_address, unless all journal machines have one address. Such a cluster, like a local run, has only its
// disks to keep apart.
void resolve_shared_addresses(std::vector<MachineSpec>& machines);
// For the machine's own use. Throws InputError if its host name gives an address that the others cannot reach.
Endpoint resolve_listening_endpoint(const ClusterFile& cluster, const MachineSpec& machine);

// The key that the nodes of one run prove to each other.
inline SecretKey derive_run_key(const SecretKey& secret, std::uint64_t run_id) {
  return derive_key(secret, encode_value(run_id));
}

}  // namespace lomond
