// Notices when other code in the process, such as a strategy, closes the descriptor of a FileDescriptor.
#pragma once

namespace lomond {

void set_descriptor_owned(int descriptor, bool is_owned);

// From now on, close, close_range, closefrom, dup2 and dup3 call `handler` before they close an owned descriptor. They
// do so in a child of fork or vfork too.
void set_foreign_close_handler(void (*handler)());

// A child of fork gets an unusable descriptor instead of this owned one, so that it cannot prolong a lock.
void disable_descriptor_in_children(int descriptor);

}  // namespace lomond
