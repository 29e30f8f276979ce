// Tells the path hook about the changes that this process makes to files through descriptors and streams.
#pragma once

#include <cstdio>

namespace lomond {

// Until this is called, no descriptor is observed.
void observe_descriptor_changes();

// Both follow a successful or failed open, and return their argument.
int register_descriptor(int descriptor);
FILE* register_stream(FILE* stream);

}  // namespace lomond
