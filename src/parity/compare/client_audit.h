// The verdict on the venue's part in an outside client's session.
#pragma once

#include "parity/compare/comparison.h"

namespace lomond {

// Compares the session with an audit of its saved orders. Damage throws nothing.
Comparison audit_client(const SessionScan& session);

}  // namespace lomond
