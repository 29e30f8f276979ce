// The client of the replicated journal.
#pragma once

#include "journal/journal_address.h"
#include "journal/store.h"

namespace lomond {

// The store has its own event loop and no threads, connects to a group on first use, and retries forever.
//
// open_source only sends its requests, so that opening many streams takes the round trips of one. It first completes
// this store's takeovers of the same stream.
std::unique_ptr<JournalStore> connect_journal(JournalAddress address);

}  // namespace lomond
