// The tables of `lomond profile`.
#pragma once

#include "telemetry/run_profile.h"

namespace lomond {

std::string format_profile_text(const RunProfile& profile);

}  // namespace lomond
