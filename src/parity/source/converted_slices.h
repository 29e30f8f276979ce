// The market events of a stored run, as its version of the normalization rules made them.
#pragma once

#include <memory>

#include "book/slice.h"
#include "format/rule_versions.h"

namespace lomond {

// Returns `slices` itself if `rules` has the current normalization.
std::unique_ptr<SliceSource> convert_slices(std::unique_ptr<SliceSource> slices, const RuleVersions& rules);

}  // namespace lomond
