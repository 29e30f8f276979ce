#pragma once

namespace lomond {

// Moves this process into a new network namespace that has only loopback, and returns false if the kernel forbids
// that. Without root it needs a user namespace too, so call it before starting threads.
bool enter_private_network();

}  // namespace lomond
