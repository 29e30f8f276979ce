// Lets two readers of one thread share a SliceSource, so that each slice is built once.
#pragma once

#include <array>
#include <memory>

#include "book/slice.h"

namespace lomond {

// A slice is released when both readers have released it, so they should start at the same one and stay close.
std::array<std::unique_ptr<SliceSource>, 2> share_slices(std::unique_ptr<SliceSource> slices);

}  // namespace lomond
