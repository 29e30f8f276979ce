// The fixed intervals of hosts.
#pragma once

#include "lomond/types.h"

namespace lomond {

// The other hosts leave a relay to the `live` host for this long, so that their faults do not delay that path.
constexpr Duration kRelayTakeoverDelay = 250 * kMillisecond;
// Workers do not wake the host for each tick that they release.
constexpr Duration kTickDemandInterval = 5 * kMillisecond;
// Gives each decision about trailing windows 80 samples of every worker.
constexpr Duration kActivitySampleInterval = 25 * kMillisecond;

// How long a `replay` host waits for the `sim` host to build a slice.
constexpr Duration kSliceImportTimeout = 2 * kSecond;
// How long a `sim` host that is ahead waits for the `replay` host, whose workers read their streams once a second.
constexpr Duration kSliceExportTimeout = 3 * kSecond;
constexpr Duration kImporterPollInterval = 20 * kMillisecond;
// Short against the restart of the `sim` host.
constexpr Duration kExporterRetryInterval = 20 * kMillisecond;

}  // namespace lomond
