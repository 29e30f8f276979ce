#include "journal/directory/replica_markers.h"

#include <fcntl.h>

#include "base/error.h"
#include "journal/storage/disk.h"

namespace lomond {
namespace {

constexpr std::string_view kUnrecoveredMarker = "unrecovered";

Path get_segment_path(const Path& directory) { return directory / journal::kFileNames[journal::kSegmentFile]; }

}  // namespace

void create_empty_replica(const Path& directory) {
  std::filesystem::create_directories(directory);
  open_file(get_segment_path(directory), O_WRONLY | O_CREAT);
}

bool is_replica_unrecovered(const Path& directory) {
  // A starting replica creates the marker first, so it must be read last.
  return !std::filesystem::exists(get_segment_path(directory)) ||
         std::filesystem::exists(directory / kUnrecoveredMarker);
}

void mark_replica_unrecovered(const Path& directory) {
  replace_file_durably(directory / kUnrecoveredMarker, "This replica may lack records that only one peer has.\n");
}

void mark_replica_recovered(const Path& directory) {
  if (std::filesystem::remove(directory / kUnrecoveredMarker)) flush_directory(directory);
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
