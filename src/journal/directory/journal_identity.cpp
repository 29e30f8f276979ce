#include "journal/directory/journal_identity.h"

#include "journal/storage/file_disk.h"

namespace lomond {
namespace {

using journal::kIdentityPrefix;

// The identity is in the name of a file, where no damage to file contents can change it.
std::string format_identity(const ReplicaIdentity& identity) {
  return fmt::format("run-{:016x}-group-{}", identity.journal.run_id.value_or(0), identity.group_index);
}

}  // namespace

void ReplicaIdentity::check_directory(const Path& directory) const {
  if (!journal.run_id) return;
  // A replica that starts meanwhile writes its identity first, so the size must be read first.
  std::error_code error;
  const bool has_segments = file_size(directory / journal::kFileNames[journal::kSegmentFile], error) > 0 && !error;
  const std::string expected = format_identity(*this);
  bool has_identity = false;
  for (const std::string& name : journal::list_identity_files(directory)) {
    if (const std::string stored = name.substr(kIdentityPrefix.size()); stored != expected)
      throw ForeignReplicaError("{} belongs to {}; expected {}", directory.string(), stored, expected);
    has_identity = true;
  }
  if (journal.is_stored && has_segments && !has_identity) {
    throw ForeignReplicaError("{} belongs to another run: it lacks the file {}{}", directory.string(), kIdentityPrefix,
                              expected);
  }
}

void ReplicaIdentity::claim_directory(const Path& directory) const {
  std::filesystem::create_directories(directory);
  check_directory(directory);
  // A run of a release without identity files may have frames already, which have no identity.
  const std::string_view prefix = journal.is_stored ? kIdentityPrefix : journal::kVersion1IdentityPrefix;
  const Path path = directory / fmt::format("{}{}", prefix, format_identity(*this));
  if (journal::list_identity_files(directory).empty()) replace_file(path, kIdentityFileText);
  flush_directory(directory);
}

}  // namespace lomond
