// Presents a packet capture of ITCH over MoldUDP64 as a BinaryFILE.
#pragma once

#include "tape/byte_source.h"

namespace lomond {

// Yields the session's messages once each, in sequence order, and ignores other traffic. Reading throws Error for a
// missing message or a second ITCH session.
std::unique_ptr<ByteSource> open_capture_source(std::unique_ptr<ByteSource> capture_file);

}  // namespace lomond
