#include "io/seccomp/file_redirector.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <utility>

namespace lomond {
namespace {

// An argument that points to memory other than a path of the call.
struct BufferArgument {
  int call_number;
  int index;
  std::size_t size;  // If it is 0, the next argument has the capacity, and the result has the size.
  bool is_input = false;
};

constexpr auto kBufferArguments = std::to_array<BufferArgument>({
    {SYS_stat, 1, sizeof(struct stat)},
    {SYS_lstat, 1, sizeof(struct stat)},
    {SYS_newfstatat, 2, sizeof(struct stat)},
    {SYS_statx, 4, sizeof(struct statx)},
    {SYS_readlink, 1, 0},
    {SYS_readlinkat, 2, 0},
    {SYS_listxattr, 1, 0},
    {SYS_llistxattr, 1, 0},
    {SYS_symlink, 0, PATH_MAX, true},
    {SYS_symlinkat, 0, PATH_MAX, true},
    {SYS_utimensat, 2, 2 * sizeof(timespec), true},
});
constexpr std::array kExecuteCalls{SYS_execve, SYS_execveat};
constexpr std::array kAccessCalls{SYS_access, SYS_faccessat, SYS_faccessat2};
constexpr std::array kRenameCalls{SYS_rename, SYS_renameat, SYS_renameat2};
constexpr std::array kLinkCalls{SYS_link, SYS_linkat};
constexpr std::array kUnlinkCalls{SYS_unlink, SYS_unlinkat};

bool is_one_of(const seccomp_notif& call, const auto& call_numbers) {
  return std::ranges::count(call_numbers, call.data.nr) > 0;
}

using PathBuffer = std::array<char, 2 * PATH_MAX + kMaxAccessPathSize>;  // For the root and a link's target too.

// Replaces `target` atomically by a writable copy of `source` with the same times. Returns 0 or the negated errno.
long copy_file_over(const FileDescriptor& source, const char* target) {
  PathBuffer copy_path{};
  fmt::format_to(copy_path.data(), "{}.XXXXXX", target);
  struct stat status{};
  if (fstat(source.get(), &status) != 0) return -errno;
  const FileDescriptor copy(mkostemp(copy_path.data(), O_CLOEXEC));
  if (!copy.is_open()) return -errno;
  ssize_t size = 0;
  while ((size = sendfile(copy.get(), source.get(), nullptr, status.st_size)) > 0) continue;
  const std::array times{status.st_atim, status.st_mtim};
  if (size == 0 && fchmod(copy.get(), status.st_mode | S_IWUSR) == 0 && futimens(copy.get(), times.data()) == 0 &&
      rename(copy_path.data(), target) == 0)
    return 0;
  const int error = errno;
  unlink(copy_path.data());
  return -error;
}

// A copy and an original can be on different file systems, although the caller has named one.
long move_file_across_devices(const char* source, const char* target) {
  if (struct stat status{}; lstat(source, &status) != 0 || !S_ISREG(status.st_mode)) return -EXDEV;
  const long result = copy_file_over(FileDescriptor(open(source, O_RDONLY | O_CLOEXEC)), target);
  return result == 0 && unlink(source) != 0 ? -errno : result;
}

class FileRedirector final : public PathListener {
 public:
  FileRedirector(FileRedirections redirections, const AccessGuard* guard)
      : PathListener(true, guard), redirections_(std::move(redirections)) {
    for (const Path& path : redirections_.shared_copies) {
      if (struct stat status{}; stat(path.c_str(), &status) == 0) shared_inodes_.emplace(status.st_dev, status.st_ino);
    }
    const auto add_ancestors = [&](Path path) {
      while ((path = path.parent_path()).has_filename() && !is_missing_by_ancestor_.contains(path.native()))
        is_missing_by_ancestor_[path] = access(path.c_str(), F_OK) != 0;
    };
    std::ranges::for_each(redirections_.files, add_ancestors);
    std::ranges::for_each(redirections_.links | std::views::keys, add_ancestors);
  }

 private:
  std::optional<long> handle_call(const seccomp_notif& call, std::span<const PathAccess> accesses) override {
    const bool has_two_paths = is_one_of(call, kRenameCalls) || is_one_of(call, kLinkCalls);
    if (accesses.size() != (has_two_paths ? 2 : 1) || call.data.nr == SYS_chdir) return std::nullopt;
    if (is_one_of(call, kExecuteCalls)) {
      check_program(accesses[0]);
      return std::nullopt;
    }
    if ((accesses[0].open_flags.value_or(0) & O_PATH) != 0)
      return std::nullopt;  // The kernel passes none to a process.
    std::array<const char*, 2> paths{};
    bool is_redirected = false;
    for (std::size_t index = 0; index < accesses.size(); ++index) {
      const bool has_copy = locate_copy(accesses[index], copy_paths_[index]);
      paths[index] = has_copy ? copy_paths_[index].data() : accesses[index].path.data();
      is_redirected |= has_copy;
    }
    if (is_write_use(accesses[0].use) && !has_two_paths && !is_one_of(call, kUnlinkCalls)) {
      if (const long result = unshare_file(paths[0]); result != 0) return result;
    }
    if (!is_redirected) return std::nullopt;
    if (accesses[0].open_flags) return open_for_caller(call, accesses[0], paths[0]);
    seccomp_data data = call.data;
    for (std::size_t index = 0; index < accesses.size(); ++index)
      data.args[accesses[index].argument_index] = std::bit_cast<std::uintptr_t>(paths[index]);
    // A shared file is read-only until it is opened for writing.
    if (is_one_of(call, kAccessCalls)) data.args[accesses[0].argument_index + 1] &= ~W_OK;
    const long result = execute_call(call, data);
    const bool is_plain_rename = is_one_of(call, kRenameCalls) && (data.nr != SYS_renameat2 || data.args[4] == 0);
    return result == -EXDEV && is_plain_rename ? move_file_across_devices(paths[0], paths[1]) : result;
  }

  // Writes the path of the copy to `buffer`, and returns whether the access is to use it.
  bool locate_copy(const PathAccess& access, PathBuffer& buffer) const {
    char* const start = std::ranges::copy(redirections_.root, buffer.data()).out;
    std::string_view path(start, start);
    for (const auto range : std::views::split(access.path, '/')) {
      const std::string_view name(range.begin(), range.end());
      if (const auto link = redirections_.links.find(path); link != redirections_.links.end())
        path = {start, std::ranges::copy(link->second, start).out};
      if (name == "..") {
        path = path.substr(0, path.rfind('/'));
      } else if (!name.empty() && name != ".") {
        path = {start, fmt::format_to(start + path.size(), "/{}", name)};
      }
    }
    start[path.size()] = 0;
    const auto link = redirections_.links.find(path);
    if (link == redirections_.links.end()) return is_private_path(start, path.size());
    const bool is_listing = access.use == FileUse::kList || access.use == FileUse::kRead;
    return !is_listing || is_member(link->second) || is_missing_ancestor(link->second);
  }

  void check_program(const PathAccess& access) {
    locate_copy(access, copy_paths_[0]);
    std::string_view path = copy_paths_[0].data() + redirections_.root.size();
    if (const auto link = redirections_.links.find(path); link != redirections_.links.end()) path = link->second;
    const auto program = redirections_.programs.find(path);
    if (program == redirections_.programs.end()) return;
    std::string_view expected = program->second;
    // The kernel reads only the first line of a script. Its interpreter opens the path again, and gets the copy.
    const bool is_script = !expected.starts_with(ELFMAG);
    if (is_script) expected = expected.starts_with("#!") ? expected.substr(0, expected.find('\n') + 1) : "";
    const FileDescriptor file(open(access.path.data(), O_RDONLY | O_CLOEXEC));
    bool is_equal = file.is_open();
    while (is_equal && !expected.empty()) {
      const ssize_t size = read(file.get(), buffer_.data(), std::min(buffer_.size(), expected.size()));
      is_equal = size > 0 && expected.starts_with(std::string_view(buffer_.data(), size));
      if (is_equal) expected.remove_prefix(size);
    }
    if (!is_equal || (!is_script && read(file.get(), buffer_.data(), 1) != 0))
      redirections_.on_changed_program(access.path);
  }

  bool is_member(std::string_view path) const {
    return redirections_.files.contains(path) || redirections_.listed_directories.contains(path);
  }

  bool is_missing_ancestor(std::string_view path) const {
    const auto ancestor = is_missing_by_ancestor_.find(path);
    return ancestor != is_missing_by_ancestor_.end() && ancestor->second;
  }

  // `text` is a normal path of `size` bytes. It is unchanged afterwards.
  bool is_private_path(char* text, std::size_t size) const {
    if (is_member({text, size})) return true;
    // The entry is the first component that is no ancestor of a member.
    std::string_view entry(text, size);
    std::string_view directory = entry;
    while (!directory.empty() && !is_missing_by_ancestor_.contains(directory))
      entry = std::exchange(directory, directory.substr(0, directory.rfind('/')));
    if (is_missing_ancestor(directory)) return true;
    if (entry == directory || !(redirections_.listed_directories.contains(directory) || extends_file_name(entry)))
      return false;
    const char separator = std::exchange(text[entry.size()], 0);
    struct stat status{};
    const bool is_missing = lstat(text, &status) != 0;
    text[entry.size()] = separator;
    return is_missing;
  }

  bool extends_file_name(std::string_view path) const {
    for (std::size_t size = path.rfind('/'); (size = path.find_first_of(".~", size + 1)) != path.npos;) {
      if (redirections_.files.contains(path.substr(0, size))) return true;
    }
    return false;
  }

  // Returns 0 or the negated errno.
  long unshare_file(const char* path) const {
    struct stat status{};
    if (stat(path, &status) != 0 || !shared_inodes_.contains({status.st_dev, status.st_ino})) return 0;
    const FileDescriptor source(open(path, O_RDONLY | O_CLOEXEC));
    std::array<char, 64> link{};
    std::array<char, PATH_MAX + 1> real_path{};
    fmt::format_to(link.data(), "/proc/self/fd/{}", source.get());
    return readlink(link.data(), real_path.data(), PATH_MAX) < 0 ? -errno : copy_file_over(source, real_path.data());
  }

  long open_for_caller(const seccomp_notif& call, const PathAccess& access, const char* path) const {
    const int flags = static_cast<int>(access.open_flags.value_or(0));
    const int mode_index = access.argument_index + (call.data.nr == SYS_creat ? 1 : 2);
    const auto mode = static_cast<mode_t>(call.data.nr == SYS_openat2 ? 0666 : call.data.args[mode_index]);
    const int descriptor = open(path, flags | O_CLOEXEC, mode);
    if (descriptor < 0) return -errno;
    seccomp_notif_addfd request{.id = call.id,
                                .flags = 0,
                                .srcfd = static_cast<std::uint32_t>(descriptor),
                                .newfd = 0,
                                .newfd_flags = static_cast<std::uint32_t>(flags & O_CLOEXEC)};
    const int result = ioctl(get_descriptor(), SECCOMP_IOCTL_NOTIF_ADDFD, &request);
    const int error = errno;
    close(descriptor);
    return result >= 0 ? result : -error;
  }

  // `data` has this thread's paths. The caller can have another address space, so its buffer is copied.
  long execute_call(const seccomp_notif& call, seccomp_data data) {
    auto& arguments = data.args;
    const auto* buffer = std::ranges::find(kBufferArguments, data.nr, &BufferArgument::call_number);
    const bool has_buffer = buffer != kBufferArguments.end() && arguments[buffer->index] != 0;
    if (has_buffer) {
      if (buffer->is_input && read_caller_memory(call, buffer->index, buffer_.data(), buffer->size) == 0)
        return -EFAULT;
      arguments[buffer->index] = std::bit_cast<std::uintptr_t>(buffer_.data());
      if (buffer->size == 0)
        arguments[buffer->index + 1] = std::min<std::size_t>(arguments[buffer->index + 1], buffer_.size());
    }
    const long result = syscall(data.nr, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4]);
    if (result < 0) return -errno;
    if (!has_buffer || buffer->is_input) return result;
    const std::size_t size =
        buffer->size != 0 ? buffer->size : std::min<std::size_t>(result, arguments[buffer->index + 1]);
    const iovec local{buffer_.data(), size};
    const iovec remote{std::bit_cast<void*>(call.data.args[buffer->index]), size};
    const ssize_t written_size = process_vm_writev(static_cast<pid_t>(call.pid), &local, 1, &remote, 1, 0);
    return std::cmp_equal(written_size, size) ? result : -EFAULT;
  }

  FileRedirections redirections_;
  std::map<std::string, bool, std::less<>> is_missing_by_ancestor_;  // The directories above the files and links.
  std::set<std::pair<dev_t, ino_t>> shared_inodes_;
  std::array<PathBuffer, 2> copy_paths_{};
  alignas(std::max_align_t) std::array<char, PATH_MAX> buffer_{};
};

}  // namespace

void redirect_files(FileRedirections redirections, const AccessGuard* guard) {
  PathListener::start_listener(std::make_unique<FileRedirector>(std::move(redirections), guard));
}

}  // namespace lomond
