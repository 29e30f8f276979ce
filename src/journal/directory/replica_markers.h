// What a replica's directory tells other processes about the replica, apart from its records.
#pragma once

#include "io/file.h"

namespace lomond {

// Gives a replica of a new group a directory that holds no record and is not unrecovered.
void create_empty_replica(const Path& directory);

// Returns whether the directory may lack records that its replica has acknowledged: it has no segment file, or the
// replica found it so or damaged and has not finished a recovery since.
bool is_replica_unrecovered(const Path& directory);
// Must precede any repair, which removes the evidence. Both calls flush their change.
void mark_replica_unrecovered(const Path& directory);
void mark_replica_recovered(const Path& directory);

// is_replica_running returns true while the result is open. It excludes no other process.
FileDescriptor mark_replica_running(const Path& directory);
bool is_replica_running(const Path& directory);

}  // namespace lomond
