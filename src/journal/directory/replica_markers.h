// What a replica's directory tells other processes about the replica, apart from its records.
#pragma once

#include <array>

#include "io/file.h"

namespace lomond {

// Gives a replica of a new group a directory that holds no record and is not unrecovered.
void create_empty_replica(const Path& directory);
// Gives a replica of a rebuilt group an empty directory. It has not lost its files, which would make the group refuse
// to recover, and has rebuild_number until it has recovered.
void create_rebuilt_replica(const Path& directory, std::uint64_t rebuild_number);
// Returns 0 if the directory has none.
std::uint64_t read_rebuild_number(const Path& directory);
// Keeps the files of `directory`, if it exists, under a name that no replica or reader uses.
void rename_abandoned_replica(const Path& directory);

// Returns whether the segment file, a log or a log's end is missing, or the replica found it so and has not recovered
// since.
bool has_replica_lost_files(const Path& directory);
// Returns whether the replica has found a log damaged, and has not recovered since.
bool has_replica_damaged_log(const Path& directory);
// Returns whether the directory of any replica in journal_directory has records.
bool has_replica_records(const Path& journal_directory);
// Returns whether the directory may lack records that its replica has acknowledged: it has lost files or a log's end,
// or the replica found it damaged and has not finished a recovery since.
bool is_replica_unrecovered(const Path& directory);
// Must precede any repair, which removes the evidence. Both calls flush their change.
void mark_replica_unrecovered(const Path& directory, bool has_damaged_log = false);
void mark_replica_recovered(const Path& directory);

// Records the group's incarnations, as a serving replica knew them at its shutdown.
void mark_replica_shut_down(const Path& directory, const std::array<std::uint64_t, 3>& incarnations);
// Must precede the next start.
void remove_shutdown_marker(const Path& directory);
// Returns them as text, or an empty string unless the files are those of that shutdown.
std::string read_shutdown_incarnations(const Path& directory);

// is_replica_running returns true while the result is open. It excludes no other process.
FileDescriptor mark_replica_running(const Path& directory);
bool is_replica_running(const Path& directory);

}  // namespace lomond
