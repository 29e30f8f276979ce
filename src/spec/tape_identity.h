// Identifies a tape by the bytes of its file.
#pragma once

#include <stop_token>

#include "spec/run_record.h"

namespace lomond {

// Hashes the file's inode, size and times. Every write changes the result, and so does a copy. Throws InputError unless
// `path` is a regular file.
std::uint64_t fingerprint_tape(const Path& path);

// Returns the XXH3 of the little-endian XXH3s of the file's 1 MiB blocks, or nullopt after a stop request.
std::optional<std::uint64_t> hash_tape(const Path& path, std::size_t thread_count,
                                       const std::stop_token& stop_token = {});

// Returns whether the file has the content of the record's tape, or nullopt if the record has another fingerprint and
// no hash. It reads the file only if the fingerprint differs.
std::optional<bool> is_tape_of_run(const Path& path, const RunRecord& record);

}  // namespace lomond
