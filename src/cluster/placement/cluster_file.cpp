#include "cluster/placement/cluster_file.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <set>

#include "spec/toml_value.h"

namespace lomond {
namespace {

constexpr std::uint16_t kDefaultPort = 7400;
constexpr std::size_t kMinSecretSize = 16;
constexpr std::size_t kMaxMachineCount = 4096;

// Expands "rack[08-11].example" to four names. Numbers are padded to the width of the first.
std::vector<std::string> expand_names(const TomlValue& values) {
  std::vector<std::string> names;
  for (const TomlValue& value : values.get_elements()) {
    const std::string& pattern = value.get_string();
    const std::size_t open = std::min(pattern.find('['), pattern.size());
    unsigned first = 0;
    unsigned last = 0;
    int first_end = 0;
    int range_size = 0;
    std::sscanf(pattern.c_str() + open, "[%9u%n-%9u]%n", &first, &first_end, &last, &range_size);
    if (last < first || names.size() + (last - first) >= kMaxMachineCount) {
      throw value.make_error("'{}' must be an ascending range of at most {} machines", pattern, kMaxMachineCount);
    }
    for (unsigned number = first; number <= last; ++number) {
      names.push_back(range_size == 0 ? pattern
                                      : fmt::format("{}{:0{}}{}", pattern.substr(0, open), number, first_end - 1,
                                                    pattern.substr(open + range_size)));
    }
    const auto is_valid = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
    };
    if (pattern.empty() || !std::ranges::all_of(names.back(), is_valid)) {
      throw value.make_error("'{}' is neither a host name nor a range such as \"engine[01-40]\"", pattern);
    }
  }
  return names;
}

std::vector<Role> read_roles(const TomlValue* values) {
  const std::vector<std::string> names(kMachineRoleNames.begin(), kMachineRoleNames.end());
  std::vector<Role> roles;
  if (values == nullptr) {
    while (roles.size() < names.size()) roles.push_back(static_cast<Role>(roles.size()));
  } else {
    for (const TomlValue& value : values->get_elements()) roles.push_back(static_cast<Role>(value.get_choice(names)));
  }
  return roles;
}

// The resolver reads "10.0.0.010" as octal, and also accepts hexadecimal numbers and fewer than four of them.
void check_numeric_address(const TomlValue& entry, const std::string& host) {
  in_addr address{};
  const bool is_numeric = inet_aton(host.c_str(), &address) != 0 || host.find_first_not_of("0123456789.") == host.npos;
  if (is_numeric && inet_pton(AF_INET, host.c_str(), &address) != 1) {
    throw entry.make_error("the address '{}' must be four decimal numbers from 0 to 255 without leading zeros", host);
  }
}

void add_machines(const TomlValue& entry, std::vector<MachineSpec>& machines) {
  const std::vector<std::string> names = expand_names(entry.get_value("name"));
  const TomlValue* address = entry.find_value("address");
  const std::vector<std::string> hosts = address != nullptr ? expand_names(*address) : names;
  if (hosts.size() != names.size())
    throw entry.make_error("there are {} names but {} addresses", names.size(), hosts.size());
  MachineSpec machine{.port = kDefaultPort, .roles = read_roles(entry.find_value("roles"))};
  entry.read_integer("port", machine.port, 1, 60'000);
  if (const TomlValue* spare = entry.find_value("spare")) {
    if (!std::holds_alternative<bool>(spare->get_scalar())) throw spare->make_error("'spare' must be true or false");
    machine.is_spare = std::get<bool>(spare->get_scalar());
  }
  if (const TomlValue* zone = entry.find_value("zone")) machine.zone = zone->get_string();
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (std::ranges::count(machines, names[index], &MachineSpec::name) > 0)
      throw entry.make_error("machine '{}' appears twice", names[index]);
    if (machines.size() == kMaxMachineCount) throw entry.make_error("the limit is {} machines", kMaxMachineCount);
    check_numeric_address(address != nullptr ? *address : entry, hosts[index]);
    machine.name = names[index];
    machine.host = hosts[index];
    machines.push_back(machine);
  }
}

SecretKey read_secret(const TomlValue& value) {
  std::string secret = value.get_file_content(4096);
  secret.erase(secret.find_last_not_of(" \t\r\n") + 1);
  if (secret.size() < kMinSecretSize) throw value.make_error("the secret needs at least {} bytes", kMinSecretSize);
  return derive_key({}, to_bytes(secret));
}

}  // namespace

ClusterFile load_cluster_file(const Path& path) {
  const TomlValue root = TomlValue::load_file(path);
  ClusterFile cluster{read_secret(root.get_value("secret_file"))};
  if (const TomlValue* feed = root.find_value("feed"))
    cluster.is_unicast = feed->get_choice({"multicast", "unicast"}) == 1;
  root.read_integer("multicast_ttl", cluster.multicast_ttl, 0, 255);
  for (const TomlValue& entry : root.get_value("machine").get_elements()) add_machines(entry, cluster.machines);
  root.check_unknown_keys();
  return cluster;
}

Endpoint resolve_machine(const MachineSpec& machine) {
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* result = nullptr;
  if (const int status = getaddrinfo(machine.host.c_str(), nullptr, &hints, &result); status != 0) {
    throw InputError("cannot resolve '{}', the address of machine {}: {}", machine.host, machine.name,
                     gai_strerror(status));
  }
  const Endpoint endpoint{to_endpoint(*reinterpret_cast<const sockaddr_in*>(result->ai_addr)).address, machine.port};
  freeaddrinfo(result);
  return endpoint;
}

void resolve_shared_addresses(std::vector<MachineSpec>& machines) {
  std::set<std::optional<std::uint32_t>> journal_addresses;
  for (MachineSpec& machine : machines) {
    try {
      machine.shared_address = resolve_machine(machine).address;
    } catch (const InputError&) {
      machine.shared_address.reset();  // It cannot join this launch.
    }
    if (machine.has_role(Role::kJournal)) journal_addresses.insert(machine.shared_address);
  }
  if (journal_addresses.size() > 1) return;
  for (MachineSpec& machine : machines) machine.shared_address.reset();
}

// Debian's /etc/hosts maps a machine's own name to 127.0.1.1.
Endpoint resolve_listening_endpoint(const ClusterFile& cluster, const MachineSpec& machine) {
  const auto names_loopback = [](const MachineSpec& spec) {
    return spec.host == "localhost" || spec.host.starts_with("127.");
  };
  const auto is_on_this_host = [&](const MachineSpec& spec) {
    return spec.host == machine.host || names_loopback(spec);
  };
  const bool is_local_cluster = cluster.machines.size() > 1 && std::ranges::all_of(cluster.machines, is_on_this_host);
  const Endpoint endpoint = resolve_machine(machine);
  if (endpoint.address >> IN_CLASSA_NSHIFT != IN_LOOPBACKNET || names_loopback(machine) || is_local_cluster)
    return endpoint;
  throw InputError(
      "'{}' resolves to the loopback address {}, which other machines cannot reach; set the 'address' of machine {} in "
      "the cluster file to its IPv4 address, or correct /etc/hosts",
      machine.host, format_endpoint(endpoint), machine.name);
}

}  // namespace lomond
