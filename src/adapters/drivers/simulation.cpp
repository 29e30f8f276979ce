#include "adapters/drivers/simulation.h"

#include "adapters/drivers/order_loop.h"
#include "adapters/session/local_venue.h"

namespace lomond {

SessionEnd run_simulation(const SessionSetup& setup, JournalStore& store, SliceSource& slices, CallMonitor& monitor) {
  LocalVenue venue(setup.header.config, slices);
  OrderLoop loop(setup.header.config, venue);
  return run_session(setup, store, slices, loop, monitor);
}

}  // namespace lomond
