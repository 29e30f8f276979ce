// Presents a packet capture of ITCH over MoldUDP64 as a BinaryFILE.
#pragma once

#include "tape/byte_source.h"

namespace lomond {

// Yields the messages of one ITCH channel and its redundant copies once each, in sequence order, and ignores other
// traffic. Reading throws Error for a missing message or a second ITCH channel.
std::unique_ptr<ByteSource> open_capture_source(std::unique_ptr<ByteSource> capture_file);

}  // namespace lomond
