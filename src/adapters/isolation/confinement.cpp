#include "adapters/isolation/confinement.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>

namespace lomond {

Confinement::Confinement(const Path& directory, std::function<bool(pid_t)> is_exempt,
                         std::function<void(std::string_view)> on_denial)
    : is_exempt_(std::move(is_exempt)), on_denial_(std::move(on_denial)) {
  std::filesystem::create_directories(directory);
  directory_ = std::filesystem::canonical(directory);
}

void Confinement::check_write(pid_t thread_id, const char* path) const {
  if (!is_exempt_(thread_id) && !is_writable(path)) on_denial_(path);
}

void Confinement::check_network_use(pid_t thread_id) const {
  if (!is_exempt_(thread_id)) on_denial_("");
}

// The kernel resolves the path, because a private directory has symbolic links to original files.
bool Confinement::is_writable(const char* path) const {
  const std::string_view name = path;
  if (name.starts_with("/dev/shm/sem.")) return true;  // Libraries create a semaphore when they are imported.
  std::array<char, PATH_MAX> buffer{};
  FileDescriptor file(open(path, O_PATH | O_CLOEXEC));
  if (!file.is_open()) {
    if (struct stat status{}; lstat(path, &status) == 0) return false;  // A link without a target.
    name.copy(buffer.data(), std::min(name.rfind('/', name.find_last_not_of('/')) + 1, buffer.size() - 1));
    file = FileDescriptor(open(buffer.data(), O_PATH | O_CLOEXEC));
    if (!file.is_open()) return true;  // The system call will fail.
  }
  std::array<char, 64> link{};
  fmt::format_to(link.data(), "/proc/self/fd/{}", file.get());
  const std::size_t size = std::max<ssize_t>(readlink(link.data(), buffer.data(), buffer.size()), 0);
  const std::string_view real_path(buffer.data(), size);
  const std::string& root = directory_.native();
  return real_path == "/dev/null" || real_path.starts_with("pipe:") ||
         (real_path.starts_with(root) && (size == root.size() || real_path[root.size()] == '/'));
}

}  // namespace lomond
