// Physical faults that a fault schedule imposes on one node and its workers.
#pragma once

#include <atomic>
#include <cstdint>

namespace lomond {

// Lives in memory that the node shares with its supervisor, which is the only writer.
struct InjectedFaults {
  std::atomic<bool> is_send_blocked;       // TCP output waits and datagrams are dropped.
  std::atomic<bool> is_receive_blocked;    // TCP input waits and datagrams are dropped.
  std::atomic<std::uint32_t> reset_count;  // An increment closes every existing TCP connection on its next use.
  std::atomic<std::int64_t> flush_delay_ns;
};

// All zero until attach_injected_faults is called.
const InjectedFaults& get_injected_faults();
void attach_injected_faults(const InjectedFaults& faults);

}  // namespace lomond
