#include "cluster/control/supervisor.h"

#include "cluster/control/machine_lease.h"

namespace lomond {
namespace {
constexpr Duration kSilenceCheckInterval = 250 * kMillisecond;
constexpr int kMaxBindAttempts = 1000;

std::size_t count_services(Role role) {
  if (role == Role::kSequencer || role == Role::kHost) return 0;
  if (role == Role::kPublisher) return 2;
  return role == Role::kEngine ? kServiceCount : 1;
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
        for (auto& [index, node] : nodes_) node.add_silence(kSilenceCheckInterval);
      }) {
  context_.node_table.set_publishers(topology_);
  raise_descriptor_limit();
  std::filesystem::create_directories(Path(context_.launch.directory) / "logs");
  silence_check_.schedule_periodic(kSilenceCheckInterval);
}

void Supervisor::handle_command(const MachineCommand& command) {
  std::visit(
      Overloaded{
          [&](const BindNodes& bind) { bind_nodes(bind); },
          [&](const SetAddresses& addresses) { set_addresses(addresses); },
          [&](const InjectFault& fault) { nodes_.at(fault.node_index).inject_fault(fault.action, fault.duration); },
          [&](const StopNodes& stop) { stop_nodes(stop); }, [&](const ResumeNodes& resume) { resume_nodes(resume); },
          [&](const RetireNode& retire) { retire_node(retire.node_index); },
          [&](const RestartNode& restart) { nodes_.at(restart.node_index).start_process(); }},
      command);
}

void Supervisor::bind_nodes(const BindNodes& command) {
  NodesBound event;
  for (const NodeIndex index : command.nodes) {
    const NodeSpec& spec = topology_.at(index);
    NodeBinding& binding = event.bindings.emplace_back(NodeBinding{index});
    binding.address.fill({next_endpoint_.address, 0});
    std::vector<FileDescriptor> sockets;
    FileDescriptor request_socket;
    for (std::size_t service = 0; service < count_services(spec.role); ++service) {
      sockets.push_back(bind_next_port(static_cast<Service>(service) == Service::kFeed ? &request_socket : nullptr));
      binding.address[service] = get_local_endpoint(sockets.back().get());
    }
    if (request_socket.is_open()) sockets.push_back(std::move(request_socket));
    nodes_.erase(index);  // A replica can return to a machine that it has left.
    context_.node_table.assignments.at(index) = {command.assignment, get_monotonic_time()};
    nodes_.try_emplace(index, context_, index, spec, std::move(sockets));
    unstarted_nodes_.insert(index);
  }
  if (is_suspended_) suspend_nodes();
  context_.on_event(event);
}

void Supervisor::set_addresses(const SetAddresses& command) {
  for (const auto& [index, address] : command.bindings) {
    std::ranges::copy(address, context_.node_table.endpoints.at(index).begin());
  }
  for (const NodeIndex index : std::exchange(unstarted_nodes_, {})) nodes_.at(index).start_process();
}

void Supervisor::stop_nodes(const StopNodes& command) {
  if (nodes_.empty()) context_.on_event(NodesStopped{});
  for (auto& [index, node] : nodes_) {
    node.stop_process(command.is_graceful, [this] {
      if (++stopped_count_ == nodes_.size()) context_.on_event(NodesStopped{stopped_count_});
    });
  }
}

void Supervisor::suspend_nodes() {
  is_suspended_ = true;
  for (auto& [index, node] : nodes_) {
    if (needs_lease(topology_[index].role)) node.suspend_process();
  }
}

void Supervisor::resume_nodes(const ResumeNodes& command) {
  is_suspended_ = false;
  const auto has_moved = [&](NodeIndex index) {
    return needs_lease(topology_[index].role) && std::ranges::count(command.nodes, index) == 0;
  };
  std::erase_if(unstarted_nodes_, has_moved);
  std::erase_if(nodes_, [&](const auto& entry) { return has_moved(entry.first); });
  for (auto& [index, node] : nodes_) node.resume_process();
}

void Supervisor::retire_node(NodeIndex index) {
  nodes_.at(index).stop_process(false, [this, index] {
    context_.on_event(NodeExited{index, "it was stopped to move to a machine of its own", true});
  });
}

FileDescriptor Supervisor::bind_next_port(FileDescriptor* udp_socket) {
  for (int attempt = 1;; ++attempt) {
    const Endpoint endpoint = next_endpoint_;
    if (next_endpoint_.port != 0) ++next_endpoint_.port;
    try {
      FileDescriptor socket = listen_tcp(endpoint);
      if (udp_socket != nullptr) *udp_socket = bind_udp(get_local_endpoint(socket.get()));
      return socket;
    } catch (const Error&) {
      if (attempt == kMaxBindAttempts) throw;
    }
  }
}

}  // namespace lomond
