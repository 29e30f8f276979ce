#pragma once

namespace lomond {

// A failed LOMOND_CHECK calls `handler`, on its own thread, before it aborts the process.
void set_abort_handler(void (*handler)());

}  // namespace lomond
