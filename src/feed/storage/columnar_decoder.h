// Reads the compressed chunk records of version 1, which earlier releases wrote.
#pragma once

#include "base/codec.h"

namespace lomond {

// `record` is positioned after the version and the compression. Throws Error if it is malformed.
Bytes decode_columnar_chunk(Decoder& record);

}  // namespace lomond
