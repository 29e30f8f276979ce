#include "io/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/error.h"
#include "io/directory_guard.h"
#include "io/event_loop.h"
#include "io/io_intervals.h"
#include "io/owned_descriptors.h"

namespace lomond {
namespace {

void wait_for_file_lock(const FileDescriptor& file, const Path& path) {
  // Counting the delays leaves out a pause of this process.
  for (Duration elapsed = 0; elapsed < kFileLockTimeout; elapsed += kFileLockRetryDelay) {
    struct flock request{.l_type = F_WRLCK};
    if (TEMP_FAILURE_RETRY(fcntl(file.get(), F_OFD_SETLK, &request)) == 0) return;
    if (errno != EAGAIN && errno != EACCES) throw_system_error("cannot lock " + path.string());
    sleep_for(kFileLockRetryDelay);
  }
  throw Error("cannot lock {}: another process has held its lock for {} s", path.string(), kFileLockTimeout / kSecond);
}

// Several processes may replace one file, as agents on a shared data directory do. They take turns.
FileDescriptor open_locked_file(const Path& path, int flags, mode_t mode) {
  while (true) {
    FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | flags, mode);
    wait_for_file_lock(file, path);
    if (is_same_file(file, path)) return file;  // Otherwise the previous holder has renamed it.
  }
}

void write_and_rename(const Path& path, std::string_view content, int flags, mode_t mode) {
  const Path temporary_path = path.string() + ".tmp";
  const FileDescriptor file = open_locked_file(temporary_path, flags, mode);
  try {
    check_system_call(ftruncate(file.get(), 0), "ftruncate");
    write_all(file.get(), to_bytes(content));
  } catch (const Error& error) {
    throw Error("{}: {}", path.string(), error.what());
  }
  std::filesystem::rename(temporary_path, path);
}

}  // namespace

FileDescriptor::FileDescriptor(int descriptor) : descriptor_(descriptor) { set_descriptor_owned(descriptor_, true); }

FileDescriptor::~FileDescriptor() {
  set_descriptor_owned(descriptor_, false);
  if (is_open()) ::close(descriptor_);
}

FileDescriptor open_file(const Path& path, int flags, mode_t mode) {
  check_guarded_directory();
  const std::string operation = "cannot open " + path.string();
  return FileDescriptor(check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode), operation));
}

FileDescriptor reopen_file(int descriptor, int flags) {
  return open_file(fmt::format("/proc/self/fd/{}", descriptor), flags);
}

void write_all(int descriptor, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(descriptor, bytes.data(), bytes.size()));
    bytes = bytes.subspan(check_system_call(size, "write"));
  }
}

std::string read_all(int descriptor) {
  std::string content;
  std::array<char, 1 << 16> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(::read(descriptor, buffer.data(), buffer.size()))) {
    content.append(buffer.data(), check_system_call(size, "read"));
  }
  return content;
}

std::string read_file(const Path& path) {
  if (std::filesystem::is_directory(path)) throw Error("cannot read {}: it is a directory", path.string());
  return read_all(open_file(path, O_RDONLY).get());
}

void replace_file(const Path& path, std::string_view content) { write_and_rename(path, content, 0, 0644); }

void replace_file_durably(const Path& path, std::string_view content, mode_t mode) {
  write_and_rename(path, content, O_SYNC, mode);
  flush_directory(std::filesystem::absolute(path).parent_path());
}

void flush_directory(const Path& directory) {
  const FileDescriptor descriptor = open_file(directory, O_RDONLY | O_DIRECTORY);
  const std::string operation = "cannot flush " + directory.string();
  check_system_call(::fsync(descriptor.get()), operation);
}

}  // namespace lomond
