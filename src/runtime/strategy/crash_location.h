// Tells a crash in Lomond's code from one in a strategy's, although both can occur during the strategy's call.
#pragma once

namespace lomond {

// From now on, a fault of this process calls `handler` if its innermost frame outside the C library belongs to the
// program or its Python plugin. The signal then ends the process. `handler` must be async-signal-safe.
void set_own_crash_handler(void (*handler)());

}  // namespace lomond
