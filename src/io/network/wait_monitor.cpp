#include "io/network/wait_monitor.h"

#include <mutex>

namespace lomond {
namespace {

struct WaitRegistry {
  std::mutex mutex;
  std::vector<WaitMonitor*> monitors;
};

// Never destroyed, because detached threads can outlive static objects.
WaitRegistry& get_wait_registry() {
  static auto* const registry = new WaitRegistry;
  return *registry;
}

}  // namespace

WaitMonitor::WaitMonitor(EndpointResolver resolve_peer) : WaitMonitor(WaitKind::kPeer, "", std::move(resolve_peer)) {}

WaitMonitor::WaitMonitor(WaitKind kind, std::string name, EndpointResolver resolve_peer)
    : kind_(kind), name_(std::move(name)), resolve_peer_(std::move(resolve_peer)) {
  const std::scoped_lock lock(get_wait_registry().mutex);
  get_wait_registry().monitors.push_back(this);
}

WaitMonitor::~WaitMonitor() {
  const std::scoped_lock lock(get_wait_registry().mutex);
  std::erase(get_wait_registry().monitors, this);
}

std::vector<Wait> sample_waits(Timestamp now) {
  std::vector<Wait> waits;
  const std::scoped_lock lock(get_wait_registry().mutex);
  for (WaitMonitor* monitor : get_wait_registry().monitors) {
    const std::uint64_t sequence = monitor->get_sequence();
    if (std::exchange(monitor->sampled_sequence_, sequence) != sequence) monitor->first_sample_time_ = now;
    const Duration duration = now - monitor->first_sample_time_;
    if (sequence % 2 == 0 || duration < kMinReportedWait) continue;
    waits.push_back(
        {monitor->kind_, monitor->name_, monitor->resolve_peer_ ? monitor->resolve_peer_() : Endpoint{}, duration});
  }
  return waits;
}

}  // namespace lomond
