#include "sweep/part_file.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/hash.h"
#include "io/file.h"
#include "spec/toml_value.h"

namespace lomond {
namespace {

std::string quote_toml_string(std::string_view text) {
  std::string quoted = "\"";
  for (const unsigned char byte : text) {
    const bool needs_escape = byte < ' ' || byte == '"' || byte == '\\' || byte == 0x7F;
    quoted += needs_escape ? fmt::format("\\u{:04X}", byte) : std::string(1, static_cast<char>(byte));
  }
  return quoted + '"';
}

std::string format_machine(const MachineSpec& machine) {
  std::vector<std::string> roles;
  roles.reserve(machine.roles.size());
  for (const Role role : machine.roles) roles.push_back(quote_toml_string(get_name(role)));
  return fmt::format("\n[[machine]]\nname = {}\naddress = {}\nport = {}\nroles = [{}]\nspare = {}\nzone = {}\n",
                     quote_toml_string(machine.name), quote_toml_string(machine.host), machine.port,
                     fmt::join(roles, ", "), machine.is_spare, quote_toml_string(machine.zone));
}

bool is_host_machine(const MachineSpec& machine) { return !machine.is_spare && machine.has_role(Role::kHost); }

void add_other_machines(std::vector<std::string> candidates, std::size_t count, std::uint64_t seed,
                        std::set<std::string>& names) {
  std::erase_if(candidates, [&](const std::string& name) { return names.contains(name); });
  std::ranges::sort(candidates, {}, [seed](const std::string& name) { return hash_bytes(to_bytes(name), seed); });
  candidates.resize(std::min(candidates.size(), count));
  names.insert(candidates.begin(), candidates.end());
}

}  // namespace

WholeCluster load_whole_cluster(const Path& cluster_file) {
  return {load_cluster_file(cluster_file),
          std::filesystem::absolute(TomlValue::load_file(cluster_file).get_value("secret_file").get_path())};
}

void write_part_file(const Path& part_file, const WholeCluster& whole, std::set<std::string> names,
                     std::vector<std::string> candidates) {
  const ClusterFile& cluster = whole.cluster;
  std::size_t other_count = names.size();
  if (std::filesystem::exists(part_file)) {
    other_count = 0;
    const TomlValue earlier = TomlValue::load_file(part_file);
    for (const TomlValue& entry : earlier.get_value("machine").get_elements()) {
      const std::string name = entry.get_value("name").get_string();
      names.insert(name);
      if (std::ranges::count(cluster.machines, name, &MachineSpec::name) == 0) ++other_count;
    }
  }
  add_other_machines(std::move(candidates), other_count, hash_bytes(to_bytes(part_file.native())), names);
  std::string text = fmt::format("secret_file = {}\nfeed = \"{}\"\nmulticast_ttl = {}\n",
                                 quote_toml_string(whole.secret_file.native()),
                                 cluster.is_unicast ? "unicast" : "multicast", cluster.multicast_ttl);
  // If not all machines have the role, only these may have the tape.
  const auto is_sequencer = [](const MachineSpec& machine) { return machine.has_role(Role::kSequencer); };
  const bool keeps_sequencers = !std::ranges::all_of(cluster.machines, is_sequencer);
  for (const MachineSpec& machine : cluster.machines) {
    if (!is_host_machine(machine) || (keeps_sequencers && is_sequencer(machine)) || names.contains(machine.name))
      text += format_machine(machine);
  }
  replace_file_durably(part_file, text);
}

}  // namespace lomond
