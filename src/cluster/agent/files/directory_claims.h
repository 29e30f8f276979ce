// A machine's record of the output directories that need a run's replicas. Each claim is an empty file in the machine's
// directory of the run.
#pragma once

#include "io/file.h"

namespace lomond {

// Hashes that identify an output directory.
struct DirectoryId {
  std::uint64_t path = 0;  // Equal on all hosts that share the directory.
  std::uint64_t host_and_path = 0;
};

DirectoryId identify_directory(const Path& canonical_directory);

// Both only log a failure, because a deletion needs the consent of all machines that answer. A launch's claim replaces
// that of the previous launch, whose directory may have been moved.
void add_launch_claim(const Path& run_directory, DirectoryId directory);
void add_attachment_claim(const Path& run_directory, DirectoryId directory);
bool has_launch_claim(const Path& run_directory);
std::vector<std::string> list_claim_names(const Path& run_directory);
void remove_launch_claims(const Path& run_directory);

// Removes the claims of `directory`, and returns whether another directory has one.
bool release_claims(const Path& run_directory, DirectoryId directory);

}  // namespace lomond
