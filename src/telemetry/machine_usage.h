// How the cores of a machine have spent their time, whichever program used them.
#pragma once

#include "lomond/types.h"

namespace lomond {

// Sums over cores.
struct MachineUsage {
  Duration busy = 0;
  Duration disk_wait = 0;  // Idle while a task that had run there waited for a disk.
  Duration idle = 0;
  Duration stolen = 0;  // Withheld by a hypervisor.

  Duration get_total() const { return busy + disk_wait + idle + stolen; }
  void add_usage(const MachineUsage& other, int factor = 1);
};

// Returns the usage since boot of the cores on which this process could run at the first call.
MachineUsage read_machine_usage();

}  // namespace lomond
