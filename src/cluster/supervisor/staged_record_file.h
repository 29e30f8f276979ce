// The staged records of one host's sessions. Its supervisor owns the file, so they outlast a restart of the host.
#pragma once

#include <optional>

#include "io/file.h"

namespace lomond {

// Under `ulimit -f`, the file has only as many records as fit.
FileDescriptor create_staged_record_file(std::size_t session_count);
// Returns the page-aligned offset of a session's record, or nullopt if the file lacks it.
std::optional<std::size_t> find_staged_record_offset(int descriptor, std::size_t session_index);

}  // namespace lomond
