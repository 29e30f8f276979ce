#include "spec/run_lock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/error.h"

namespace lomond {
namespace {

// Every holder locks byte 0. The length of its range is its process ID, which a query returns on any machine.
struct flock make_lock_request() {
  struct flock request{};
  request.l_type = F_WRLCK;
  request.l_len = getpid();
  return request;
}

}  // namespace

FileDescriptor lock_run_directory(const Path& directory) {
  const Path path = directory / kRunLockFile;
  FileDescriptor file = open_file(path, O_RDWR | O_CREAT, 0666);
  if (struct flock request = make_lock_request(); fcntl(file.get(), F_OFD_SETLK, &request) != 0) {
    if (errno == EAGAIN || errno == EACCES) return {};
    throw_system_error("cannot lock " + path.string());
  }
  // The previous holder may have deleted the run between open_file and fcntl.
  struct stat status{};
  check_system_call(fstat(file.get(), &status), "cannot stat " + path.string());
  if (status.st_nlink == 0) return {};
  return file;
}

std::optional<int> find_run_lock_holder(const Path& directory) {
  const Path path = directory / kRunLockFile;
  if (!std::filesystem::exists(path)) return std::nullopt;
  struct flock request = make_lock_request();
  check_system_call(fcntl(open_file(path, O_RDONLY).get(), F_OFD_GETLK, &request), "cannot query " + path.string());
  if (request.l_type == F_UNLCK) return std::nullopt;
  return static_cast<int>(request.l_len);
}

}  // namespace lomond
