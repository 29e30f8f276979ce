// What a strategy's constructor has done with its original files.
#pragma once

#include <algorithm>
#include <set>

#include "strategy_package/search_paths.h"

namespace lomond {

// Each entry is a TraceKind and a canonical path. run.bin stores it.
using LoadTrace = std::vector<std::string>;

enum class TraceKind : char {
  kRead = 'r',
  kWritable = '=',     // A read file that it has opened for writing too.
  kChanged = '+',      // It has created or changed the path.
  kExamined = '?',     // An existing path whose content it has not read.
  kListed = '*',       // A directory.
  kLink = '@',         // A symbolic link that it has followed.
  kRelative = '.',     // It has reached the path from its working directory.
  kImportRoot = 'i',   // An entry of sys.path.
  kModule = 'm',       // A module or zip file that a callback can import.
  kDeclared = '&',     // A glob of the spec's `files`.
  kOriginal = 'o',     // The script or library, if it can use original paths in its private directory.
  kParameter = 'p',    // Its text is a string parameter, which can name a path.
  kFingerprint = '!',  // A hash and then the path of a file that it has read, and that no snapshot has.
};

inline std::string make_trace_entry(TraceKind kind, const Path& path) {
  return static_cast<char>(kind) + path.string();
}
inline bool has_trace_entry(const LoadTrace& trace, TraceKind kind, const Path& path) {
  return std::ranges::count(trace, make_trace_entry(kind, path)) > 0;
}
std::set<Path> list_trace_paths(const LoadTrace& trace, TraceKind kind);
// Returns the files that match the kDeclared entries.
std::vector<Path> list_declared_paths(const LoadTrace& trace);
void remove_duplicates(LoadTrace& trace);
std::string make_fingerprint_entry(const Path& path);
// Returns the paths of the kFingerprint entries that still match, or of the others.
std::set<Path> list_fingerprinted_paths(const LoadTrace& trace, bool is_matching);

// Returns the canonical path, and adds a kLink entry for each symbolic link on the way.
Path resolve_links(const Path& path, LoadTrace& trace);

// Starts to write the file accesses of this process to output_descriptor, except most of those to the system's files.
void observe_constructor(const Path& entry_path, int output_descriptor);
// `records` is that output.
LoadTrace decode_load_trace(std::string_view records, const Path& entry_path);
// Discards all further output, and decodes that so far.
LoadTrace finish_observation(const Path& entry_path, int output_descriptor);

}  // namespace lomond
