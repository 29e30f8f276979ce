#include "io/injected_faults.h"

namespace lomond {
namespace {
const InjectedFaults kNoFaults{};
const InjectedFaults* current_faults = &kNoFaults;
}  // namespace

const InjectedFaults& get_injected_faults() { return *current_faults; }

void attach_injected_faults(const InjectedFaults& faults) { current_faults = &faults; }

}  // namespace lomond
