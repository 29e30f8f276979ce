// The client of the replicated journal.
#pragma once

#include "io/channel.h"
#include "journal/store.h"

namespace lomond {

// The store has its own event loop and no threads, connects to a group on first use, and retries forever. The hash
// of a stream's name selects its group.
//
// open_sink and open_source only send their requests, so that opening many streams takes the round trips of one.
// The first call on the sink or source waits for the rest: in particular, the earlier writer is certain to be fenced
// only after that call. open_source first completes this store's sinks of the same stream.
std::unique_ptr<JournalStore> connect_journal(std::vector<std::array<EndpointResolver, 3>> groups,
                                              const SecretKey& key);

}  // namespace lomond
