#include "journal/directory/replica_markers.h"

#include <fcntl.h>

#include <sstream>

#include "base/clock.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/log.h"
#include "journal/directory/journal_identity.h"
#include "journal/storage/file_disk.h"
#include "journal/storage/file_format.h"

namespace lomond {
namespace {

constexpr std::string_view kUnrecoveredMarker = "unrecovered";
constexpr std::string_view kLostFilesMarker = "lost-files";
constexpr std::string_view kDamagedLogMarker = "damaged-log";
constexpr std::string_view kRebuildFile = "rebuild";
constexpr std::string_view kShutdownMarker = "shutdown";
// The content of a marker that a restore ends by overwriting the identity file, which has this text meanwhile.
constexpr std::string_view kMarkerText = "This replica has not recovered from a loss of data.\n";
// No restore ends a marker with this content: the files of a recovery would hide those that the restore has omitted.
constexpr std::string_view kLossMarkerText = "This replica may lack records that it has acknowledged.\n";

Path get_segment_path(const Path& directory) { return directory / journal::kFileNames[journal::kSegmentFile]; }

// A shutdown writes a manifest with an index, and then deletes the logs. The scan reports a damaged manifest.
bool lacks_replica_files(const Path& directory) {
  const auto has_file = [&](journal::FileId file) {
    return std::filesystem::exists(directory / journal::kFileNames[file]);
  };
  if (!has_file(journal::kSegmentFile) || journal::is_log_shorter_than_recorded(directory)) return true;
  if (std::ranges::all_of(journal::kLogFiles, has_file)) return false;
  if (!has_file(journal::kManifestFile)) return true;
  const auto frame = journal::read_frame(journal::FileDisk(directory), journal::kManifestFile, 0);
  return frame && !decode_value<journal::Manifest>(frame->metadata).has_index;
}

bool has_truncated_log(const Path& directory) {
  return std::ranges::any_of(journal::kLogFiles, [&](journal::FileId file) {
    std::error_code error;
    return file_size(directory / journal::kFileNames[file], error) % journal::kLogAlignment != 0 && !error;
  });
}

std::optional<Path> find_identity_file(const Path& directory) {
  for (const std::string& name : journal::list_identity_files(directory)) {
    if (std::filesystem::exists(directory / name)) return directory / name;
  }
  return std::nullopt;
}

bool has_content(const Path& path, std::string_view content) try {
  return read_file(path) == content;
} catch (const Error&) {
  return false;
}

// A marker with other content than kMarkerText applies until it is removed.
bool has_marker(const Path& directory, std::string_view marker) {
  if (!std::filesystem::exists(directory / marker)) return false;
  const std::optional<Path> identity_file = find_identity_file(directory);
  return !identity_file || !has_content(*identity_file, kIdentityFileText) ||
         !has_content(directory / marker, kMarkerText);
}

void set_identity_text(const Path& directory, std::string_view text) {
  if (const std::optional<Path> path = find_identity_file(directory); path && !has_content(*path, text))
    replace_file_durably(*path, text);
}

void remove_marker(const Path& directory, std::string_view marker) {
  if (std::filesystem::remove(directory / marker)) flush_directory(directory);
}

// It names the manifest, because a backup that is copied over the files would leave the marker in place.
std::string format_shutdown_prefix(const Path& directory) {
  return fmt::format("1 {:016x} ",
                     hash_bytes(to_bytes(read_file(directory / journal::kFileNames[journal::kManifestFile]))));
}

}  // namespace

void create_empty_replica(const Path& directory) {
  std::filesystem::create_directories(directory);
  for (const journal::FileId file : {journal::kEvenLogFile, journal::kOddLogFile, journal::kSegmentFile})
    open_file(directory / journal::kFileNames[file], O_WRONLY | O_CREAT);
}

// Until its logs exist, the directory counts as one that has lost its files.
void create_rebuilt_replica(const Path& directory, std::uint64_t rebuild_number) {
  std::filesystem::create_directories(directory);
  replace_file_durably(directory / kRebuildFile, fmt::format("1 {}\n", rebuild_number));
  create_empty_replica(directory);
  mark_replica_unrecovered(directory);
}

std::uint64_t read_rebuild_number(const Path& directory) {
  const Path path = directory / kRebuildFile;
  if (!std::filesystem::exists(path)) return 0;
  std::istringstream content(read_file(path));
  std::uint64_t version = 0;
  std::uint64_t number = 0;
  if (!(content >> version >> number) || version != 1) throw Error("{} is damaged", path.string());
  return number;
}

void rename_abandoned_replica(const Path& directory) {
  if (!std::filesystem::exists(std::filesystem::symlink_status(directory))) return;
  const Path new_path = fmt::format("{}.abandoned-{}", directory.string(), get_monotonic_time());
  std::filesystem::rename(directory, new_path);
  log_info("renamed {} to {}", directory.string(), new_path.string());
}

bool has_replica_lost_files(const Path& directory) {
  // A starting replica creates the marker first, so it must be read last.
  return lacks_replica_files(directory) || has_marker(directory, kLostFilesMarker);
}

bool has_replica_damaged_log(const Path& directory) { return has_marker(directory, kDamagedLogMarker); }

bool has_replica_records(const Path& journal_directory) {
  for (const auto& entry : std::filesystem::directory_iterator(journal_directory)) {
    for (const journal::FileId file : {journal::kEvenLogFile, journal::kSegmentFile}) {
      if (std::error_code error; file_size(entry.path() / journal::kFileNames[file], error) > 0 && !error) return true;
    }
  }
  return false;
}

bool is_replica_unrecovered(const Path& directory) {
  return has_truncated_log(directory) || has_replica_lost_files(directory) || has_marker(directory, kUnrecoveredMarker);
}

void mark_replica_unrecovered(const Path& directory, bool has_damaged_log) {
  // Those that a restore has ended would apply again.
  for (const std::string_view marker : {kLostFilesMarker, kDamagedLogMarker}) {
    if (!has_marker(directory, marker)) remove_marker(directory, marker);
  }
  set_identity_text(directory, kMarkerText);
  if (lacks_replica_files(directory)) replace_file_durably(directory / kLostFilesMarker, kLossMarkerText);
  if (has_damaged_log) replace_file_durably(directory / kDamagedLogMarker, kLossMarkerText);
  replace_file_durably(directory / kUnrecoveredMarker, kMarkerText);
}

void mark_replica_recovered(const Path& directory) {
  for (const std::string_view marker : {kLostFilesMarker, kDamagedLogMarker, kUnrecoveredMarker, kRebuildFile})
    remove_marker(directory, marker);
  set_identity_text(directory, kIdentityFileText);
}

void mark_replica_shut_down(const Path& directory, const std::array<std::uint64_t, 3>& incarnations) {
  replace_file_durably(directory / kShutdownMarker, fmt::format("{}{} {} {}\n", format_shutdown_prefix(directory),
                                                                incarnations[0], incarnations[1], incarnations[2]));
}

void remove_shutdown_marker(const Path& directory) { remove_marker(directory, kShutdownMarker); }

std::string read_shutdown_incarnations(const Path& directory) try {
  const std::string content = read_file(directory / kShutdownMarker);
  const std::string prefix = format_shutdown_prefix(directory);
  return content.starts_with(prefix) ? content.substr(prefix.size()) : "";
} catch (const std::exception&) {
  return "";
}

FileDescriptor mark_replica_running(const Path& directory) {
  const Path path = get_segment_path(directory);
  FileDescriptor file = open_file(path, O_RDONLY);
  struct flock request{.l_type = F_RDLCK};
  check_system_call(fcntl(file.get(), F_OFD_SETLK, &request), "cannot lock " + path.string());
  return file;
}

bool is_replica_running(const Path& directory) {
  const Path path = get_segment_path(directory);
  struct flock request{.l_type = F_WRLCK};
  check_system_call(fcntl(open_file(path, O_RDONLY).get(), F_OFD_GETLK, &request), "cannot query " + path.string());
  return request.l_type != F_UNLCK;
}

}  // namespace lomond
