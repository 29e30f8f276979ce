#include "adapters/simulation.h"

#include "adapters/local_venue.h"
#include "adapters/order_loop.h"

namespace lomond {

SessionEnd run_simulation(const SessionSetup& setup, JournalStore& store, SliceSource& slices, CallMonitor& monitor,
                          const RecordedEnvironment* recorded) {
  LocalVenue venue(setup.header.config, slices);
  OrderLoop loop(setup.header.config, venue, recorded);
  return run_session(setup, store, slices, loop, monitor);
}

}  // namespace lomond
