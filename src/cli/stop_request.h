// Lets `lomond run` end in an orderly way on SIGINT, on SIGTERM or at a deadline.
#pragma once

#include <functional>

#include "lomond/types.h"

namespace lomond {

// From now on the two signals stay pending until an event loop reads them, and SIGTERM is raised at the monotonic
// `deadline`, which may be kNever. Call it before starting threads.
void defer_stop_requests(Timestamp deadline);

// Runs `task` on another thread, and rethrows its exception. Returns false if a stop request or the timeout comes
// first. The task then still runs, so the caller must leave through exit_immediately.
[[nodiscard]] bool run_until_stop_request(const std::function<void()>& task, Duration timeout = kNever);

// Flushes the standard streams, and runs no destructor.
[[noreturn]] void exit_immediately(int status);

}  // namespace lomond
