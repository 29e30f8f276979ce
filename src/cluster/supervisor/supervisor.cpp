#include "cluster/supervisor/supervisor.h"

#include "cluster/supervisor/control_intervals.h"

namespace lomond {
namespace {
constexpr int kMaxBindAttempts = 1000;

std::size_t count_services(Role role) {
  if (role == Role::kSequencer || role == Role::kHost) return 0;
  if (role == Role::kPublisher) return 2;
  return role == Role::kEngine ? kServiceCount : 1;
}

// GLIMPSE and order entry accept the same logins, so neither may get a port that the other had before a restart.
bool can_use_port(Role role, Service service, std::uint16_t port) {
  if (port == 0) return true;
  return port % 2 == 0 ? role != Role::kGateway : service != Service::kPublic;
}

}  // namespace

Supervisor::Supervisor(EventLoop& loop, NodeLaunch launch, Endpoint first_endpoint, EventHandler on_event)
    : node_table_file_(create_memory_file(sizeof(NodeTable))),
      node_table_(node_table_file_.get(), true),
      context_{loop, std::move(launch), node_table_file_.get(), *node_table_.get_data<NodeTable>(),
               std::move(on_event)},
      topology_(build_topology(context_.launch.plan.record)),
      next_endpoint_(first_endpoint),
      silence_check_(loop, [this] {
        const bool has_live_host =
            std::ranges::any_of(nodes_, [](const auto& entry) { return entry.second.is_live_host(); });
        const std::uint64_t oom_kill_count = read_oom_kill_count();
        for (auto& [index, node] : nodes_) {
          node.record_oom_kill_count(oom_kill_count);
          node.add_silence(kSilenceCheckInterval, has_live_host);
        }
        std::erase_if(removed_nodes_, [](const auto& entry) { return !entry.second.has_process(); });
      }) {
  context_.node_table.set_publishers(topology_);
  context_.node_table.memory_share = 1;
  raise_descriptor_limit();
  std::filesystem::create_directories(Path(context_.launch.directory) / "logs");
  silence_check_.schedule_periodic(kSilenceCheckInterval);
}

void Supervisor::handle_command(const MachineCommand& command) {
  std::visit(Overloaded{[&](const BindNodes& bind) {
                          NodesBound event;
                          for (const NodeIndex index : bind.nodes)
                            event.bindings.push_back({index, bind_node(index, topology_.at(index), 0)});
                          context_.on_event(event);
                        },
                        [&](const SetAddresses& addresses) {
                          for (const auto& [index, address] : addresses.bindings) set_address(index, address);
                          for (const NodeBinding& binding : addresses.bindings) start_node(binding.node_index);
                        }},
             command);
}

NodeAddress Supervisor::bind_node(NodeIndex index, const NodeSpec& spec, AssignmentNumber assignment) {
  remove_node(index);
  NodeAddress address;
  address.fill({next_endpoint_.address, 0});
  std::vector<FileDescriptor> sockets;
  FileDescriptor request_socket;
  for (std::size_t service = 0; service < count_services(spec.role); ++service) {
    sockets.push_back(bind_next_port(spec.role, static_cast<Service>(service), request_socket));
    address[service] = get_local_endpoint(sockets.back().get());
  }
  if (request_socket.is_open()) sockets.push_back(std::move(request_socket));
  context_.node_table.assignments.at(index) = {assignment, get_monotonic_time()};
  nodes_.try_emplace(index, context_, index, spec, std::move(sockets));
  unstarted_nodes_.insert(index);
  if (spec.role == Role::kPublisher && spec.is_added_for_move) context_.node_table.added_publisher = index;
  return address;
}

void Supervisor::start_node(NodeIndex index) {
  if (unstarted_nodes_.erase(index) > 0) nodes_.at(index).start_process();
}

void Supervisor::remove_node(NodeIndex index) {
  unstarted_nodes_.erase(index);
  if (context_.node_table.added_publisher == index) context_.node_table.added_publisher = 0;
  if (nodes_.contains(index)) removed_nodes_.insert(nodes_.extract(index))->second.kill_process();
}

void Supervisor::inject_fault(const InjectFault& fault) {
  if (nodes_.contains(fault.node_index)) nodes_.at(fault.node_index).inject_fault(fault.action, fault.duration);
}

void Supervisor::stop_nodes() {
  if (nodes_.empty()) context_.on_event(NodesStopped{});
  for (auto& [index, node] : nodes_) {
    node.stop_process([this] {
      if (++stopped_count_ == nodes_.size()) context_.on_event(NodesStopped{stopped_count_});
    });
  }
}

FileDescriptor Supervisor::bind_next_port(Role role, Service service, FileDescriptor& udp_socket) {
  for (int attempt = 1;; ++attempt) {
    const Endpoint endpoint = next_endpoint_;
    if (next_endpoint_.port != 0) ++next_endpoint_.port;
    if (!can_use_port(role, service, endpoint.port)) continue;
    try {
      FileDescriptor socket = listen_tcp(endpoint);
      if (service == Service::kFeed) udp_socket = bind_udp(get_local_endpoint(socket.get()));
      return socket;
    } catch (const Error&) {
      if (attempt >= kMaxBindAttempts) throw;
    }
  }
}

}  // namespace lomond
