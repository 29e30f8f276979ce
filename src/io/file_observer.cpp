#include "io/file_observer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstring>
#include <future>
#include <ranges>
#include <set>
#include <span>
#include <thread>
#include <utility>

#include "base/error.h"

namespace lomond {
namespace {

// The indices of a system call's arguments. A call with two paths has two entries.
struct PathArgument {
  int call_number;
  FileUse use;
  int path_index;
  int directory_index = -1;
  int open_flags_index = -1;
};

using enum FileUse;
constexpr auto kPathArguments = std::to_array<PathArgument>({
    {SYS_open, kRead, 0, -1, 1},
    {SYS_openat, kRead, 1, 0, 2},
    {SYS_openat2, kRead, 1, 0, 2},
    {SYS_execve, kRead, 0},
    {SYS_execveat, kRead, 1, 0},
    {SYS_stat, kExamine, 0},
    {SYS_lstat, kExamine, 0},
    {SYS_newfstatat, kExamine, 1, 0},
    {SYS_statx, kExamine, 1, 0},
    {SYS_access, kExamine, 0},
    {SYS_faccessat, kExamine, 1, 0},
    {SYS_faccessat2, kExamine, 1, 0},
    {SYS_readlink, kExamine, 0},
    {SYS_readlinkat, kExamine, 1, 0},
    {SYS_chdir, kExamine, 0},
    {SYS_creat, kReplace, 0},
    {SYS_truncate, kAppend, 0},
    {SYS_mkdir, kExamine, 0},
    {SYS_mkdirat, kExamine, 1, 0},
    {SYS_rmdir, kReplace, 0},
    {SYS_unlink, kReplace, 0},
    {SYS_unlinkat, kReplace, 1, 0},
    {SYS_rename, kReplace, 0},
    {SYS_rename, kReplace, 1},
    {SYS_renameat, kReplace, 1, 0},
    {SYS_renameat, kReplace, 3, 2},
    {SYS_renameat2, kReplace, 1, 0},
    {SYS_renameat2, kReplace, 3, 2},
    {SYS_link, kRead, 0},
    {SYS_link, kReplace, 1},
    {SYS_linkat, kRead, 1, 0},
    {SYS_linkat, kReplace, 3, 2},
    {SYS_symlink, kExamine, 1},
    {SYS_symlinkat, kExamine, 2, 1},
});

// Only an AccessGuard needs these.
constexpr auto kGuardedPathArguments = std::to_array<PathArgument>({
    {SYS_chmod, kReplace, 0},
    {SYS_fchmodat, kReplace, 1, 0},
    {SYS_chown, kReplace, 0},
    {SYS_lchown, kReplace, 0},
    {SYS_fchownat, kReplace, 1, 0},
    {SYS_utimensat, kReplace, 1, 0},
    {SYS_mknodat, kReplace, 1, 0},
});
constexpr std::array kCreatingCalls{SYS_mkdir, SYS_mkdirat, SYS_symlink, SYS_symlinkat};
constexpr std::array kSocketCalls{SYS_socket, SYS_bind, SYS_connect};

std::vector<sock_filter> make_observer_filter(bool has_guard) {
  const auto load = [](std::uint32_t offset) { return sock_filter{BPF_LD | BPF_W | BPF_ABS, 0, 0, offset}; };
  const auto skip_unless = [](std::uint32_t value, std::uint8_t count) {
    return sock_filter{BPF_JMP | BPF_JEQ | BPF_K, 0, count, value};
  };
  const auto finish = [](std::uint32_t action) { return sock_filter{BPF_RET | BPF_K, 0, 0, action}; };
  std::vector<sock_filter> filter{
      load(offsetof(seccomp_data, arch)),
      {BPF_JMP | BPF_JEQ | BPF_K, 1, 0, AUDIT_ARCH_X86_64},
      finish(SECCOMP_RET_ALLOW),
      load(offsetof(seccomp_data, nr)),
      // A ring would open files unobserved. Libraries fall back to system calls, as on older kernels.
      skip_unless(SYS_io_uring_setup, 1),
      finish(SECCOMP_RET_ERRNO | ENOSYS),
      // This is how the C library implements fstat.
      skip_unless(SYS_newfstatat, 4),
      load(offsetof(seccomp_data, args[3])),
      skip_unless(AT_EMPTY_PATH, 1),
      finish(SECCOMP_RET_ALLOW),
      finish(SECCOMP_RET_USER_NOTIF)};
  const auto add_call = [&](int call_number) {
    filter.insert(filter.end(), {skip_unless(call_number, 1), finish(SECCOMP_RET_USER_NOTIF)});
  };
  for (const PathArgument& argument : kPathArguments) add_call(argument.call_number);
  if (has_guard) {
    for (const PathArgument& argument : kGuardedPathArguments) add_call(argument.call_number);
    std::ranges::for_each(kSocketCalls, add_call);
  }
  filter.push_back(finish(SECCOMP_RET_ALLOW));
  return filter;
}

FileUse get_open_use(std::uint64_t flags) {
  if ((flags & O_PATH) != 0 || (flags & O_TMPFILE) == O_TMPFILE) return kExamine;
  if ((flags & O_DIRECTORY) != 0) return kList;
  if ((flags & (O_TRUNC | O_EXCL)) != 0) return kReplace;
  if ((flags & O_ACCMODE) == O_WRONLY) return kAppend;
  return (flags & (O_RDWR | O_CREAT)) != 0 ? kUpdate : kRead;
}

bool is_write_use(FileUse use) { return use == kUpdate || use == kAppend || use == kReplace; }

// Removes "//", "." and ".." in place from an absolute path, and terminates it.
std::string_view normalize_in_place(std::span<char> path) {
  std::size_t size = 0;
  for (const auto range : std::views::split(path, '/')) {
    const std::string_view name(range.begin(), range.end());
    if (name == "..") {
      while (size > 0 && path[--size] != '/') continue;
    } else if (!name.empty() && name != ".") {
      path[size++] = '/';
      std::memmove(&path[size], name.data(), name.size());
      size += name.size();
    }
  }
  return {path.data(), size};
}

struct PathCall {
  const seccomp_notif& call;
  const PathArgument& argument;
  int listener;
  FileUse use;
  std::uint64_t open_flags;
  std::string_view directory;  // Empty if the call's path is absolute or relative to a descriptor.
  std::span<char> path;        // Absolute, and followed by a null byte.
};

// The calling thread can hold a lock of the allocator or the dynamic linker while it waits, so a listener uses neither.
class PathListener {
 public:
  explicit PathListener(const AccessGuard* guard = nullptr) : guard_(guard) {}
  virtual ~PathListener() = default;

  bool has_guard() const { return guard_ != nullptr; }

  void serve_notifications(int listener) {
    while (true) {
      seccomp_notif call{};
      if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) {
        if (errno == EINTR || errno == ENOENT) continue;
        return;
      }
      seccomp_notif_resp response{.id = call.id, .val = 0, .error = 0, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      for (const PathArgument& argument : kPathArguments) {
        if (argument.call_number != call.data.nr) continue;
        if (const std::optional<int> result = decode_call(listener, call, argument))
          response = {.id = call.id, .val = std::max(*result, 0), .error = std::min(*result, 0), .flags = 0};
      }
      for (const PathArgument& argument : kGuardedPathArguments) {
        if (argument.call_number == call.data.nr) decode_call(listener, call, argument);
      }
      if (std::ranges::count(kSocketCalls, call.data.nr) > 0 && is_network_use(call))
        guard_->check_network_use(static_cast<pid_t>(call.pid));
      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
  }

 private:
  // Returns the call's result or negated errno, or nullopt if the kernel is to execute it.
  virtual std::optional<int> handle_call(const PathCall& access) = 0;

  // It stops at the first unmapped page.
  static std::size_t read_memory(const seccomp_notif& call, int argument_index, void* data, std::size_t size) {
    const iovec local{data, size};
    const iovec remote{std::bit_cast<void*>(call.data.args[argument_index]), size};
    return std::max<ssize_t>(process_vm_readv(static_cast<pid_t>(call.pid), &local, 1, &remote, 1, 0), 0);
  }

  // The C library tries the socket of a name service cache before it reads /etc/passwd, and that is usually missing.
  static bool is_network_use(const seccomp_notif& call) {
    if (call.data.nr == SYS_socket)
      return call.data.args[0] != AF_UNIX || (call.data.args[1] & ~(SOCK_CLOEXEC | SOCK_NONBLOCK)) != SOCK_STREAM;
    sockaddr_un address{};
    read_memory(call, 1, &address, std::min<std::size_t>(call.data.args[2], sizeof(address) - 1));
    return call.data.nr == SYS_bind || address.sun_family != AF_UNIX || address.sun_path[0] != '/' ||
           access(address.sun_path, F_OK) == 0;
  }

  static bool is_change(const seccomp_notif& call, FileUse use, const char* path) {
    return is_write_use(use) || (std::ranges::count(kCreatingCalls, call.data.nr) > 0 && access(path, F_OK) != 0);
  }

  std::string_view read_directory(const seccomp_notif& call, int descriptor) {
    std::array<char, 64> link{};
    if (descriptor == AT_FDCWD) {
      fmt::format_to(link.data(), "/proc/{}/cwd", call.pid);
    } else {
      fmt::format_to(link.data(), "/proc/{}/fd/{}", call.pid, descriptor);
    }
    const std::size_t size = std::max<ssize_t>(readlink(link.data(), directory_.data(), directory_.size()), 0);
    return {directory_.data(), size};
  }

  std::optional<int> decode_call(int listener, const seccomp_notif& call, const PathArgument& argument) {
    name_[read_memory(call, argument.path_index, name_.data(), PATH_MAX)] = 0;
    if (name_[0] == 0) return std::nullopt;
    const int descriptor =
        argument.directory_index < 0 ? AT_FDCWD : static_cast<int>(call.data.args[argument.directory_index]);
    const std::string_view directory = name_[0] == '/' ? "" : read_directory(call, descriptor);
    char* const end = fmt::format_to(path_.data(), "{}{}{}", directory, directory.empty() ? "" : "/", name_.data());
    *end = 0;
    if (path_[0] != '/') return std::nullopt;
    FileUse use = argument.use;
    std::uint64_t flags = 0;
    if (argument.open_flags_index >= 0) {
      flags = call.data.args[argument.open_flags_index];
      if (call.data.nr == SYS_openat2) read_memory(call, argument.open_flags_index, &flags, sizeof(flags));
      use = get_open_use(flags);
    }
    if (has_guard() && is_change(call, use, path_.data()))
      guard_->check_write(static_cast<pid_t>(call.pid), path_.data());
    return handle_call(
        {call, argument, listener, use, flags, descriptor == AT_FDCWD ? directory : "", {path_.data(), end}});
  }

  const AccessGuard* guard_;
  std::array<char, PATH_MAX + 1> name_{};
  std::array<char, PATH_MAX> directory_{};
  std::array<char, 2 * PATH_MAX + 2> path_{};
};

class FileObserver final : public PathListener {
 public:
  FileObserver(int output_descriptor, std::vector<std::string> ignored_prefixes)
      : output_descriptor_(output_descriptor), ignored_prefixes_(std::move(ignored_prefixes)) {}

 private:
  // A record has the use, '.' for a relative path or a space, the modification time if any, the path and a null byte.
  std::optional<int> handle_call(const PathCall& access) override {
    const std::string_view path(access.path.data(), access.path.size());
    const auto is_prefix = [path](const std::string& prefix) { return path.starts_with(prefix); };
    if (std::ranges::any_of(ignored_prefixes_, is_prefix)) return std::nullopt;
    const bool is_relative = access.directory == working_directory_;
    char* end = fmt::format_to(record_.data(), "{}{}", static_cast<char>(access.use), is_relative ? '.' : ' ');
    if (const auto time = read_modification_time(access.path.data())) end = fmt::format_to(end, "{}", *time);
    end = fmt::format_to(end, "{}{}", path, '\0');
    if (write(output_descriptor_, record_.data(), end - record_.data()) != end - record_.data()) std::abort();
    return std::nullopt;
  }

  int output_descriptor_;
  std::vector<std::string> ignored_prefixes_;
  std::string working_directory_ = [] {
    std::error_code ignored;
    return std::filesystem::current_path(ignored).string();
  }();
  std::array<char, 2 * PATH_MAX + 32> record_{};
};

class FileRedirector final : public PathListener {
 public:
  FileRedirector(FileRedirections redirections, const std::vector<Path>& shared_paths, const AccessGuard* guard)
      : PathListener(guard), redirections_(std::move(redirections)) {
    for (const Path& path : shared_paths) {
      if (struct stat status{}; stat(path.c_str(), &status) == 0) shared_inodes_.emplace(status.st_dev, status.st_ino);
    }
  }

 private:
  std::optional<int> handle_call(const PathCall& access) override {
    const seccomp_data& data = access.call.data;
    const bool is_open = access.argument.open_flags_index >= 0 || data.nr == SYS_creat;
    const bool changes_content = is_write_use(access.use) && (is_open || data.nr == SYS_truncate);
    if (changes_content && !unshare_file(access.path.data())) return -errno;
    const std::string_view path = normalize_in_place(access.path);
    const auto entry = redirections_.find(path);
    if (entry == redirections_.end() || entry->second.empty()) {
      // Only the original directory will have the new entry.
      const auto parent = redirections_.find(path.substr(0, path.rfind('/')));
      const bool is_creation = is_write_use(access.use) || std::ranges::count(kCreatingCalls, data.nr) > 0;
      if (is_creation && parent != redirections_.end()) parent->second.clear();
      return std::nullopt;
    }
    const char* const target = entry->second.c_str();
    if (changes_content && !unshare_file(target)) return -errno;
    const int next_index = access.argument.path_index + 1;
    const auto get_result = [](int status) { return status == 0 ? 0 : -errno; };
    if (is_open && (access.open_flags & O_PATH) == 0) {  // The kernel passes no O_PATH descriptor to a process.
      return open_for_caller(access, target);
    } else if (data.nr == SYS_truncate) {
      return get_result(truncate(target, static_cast<off_t>(data.args[next_index])));
    } else if (data.nr == SYS_unlink || (data.nr == SYS_unlinkat && data.args[next_index] == 0)) {
      return get_result(unlink(target));
    } else if (is_write_use(access.use)) {
      entry->second.clear();
    } else if (data.nr == SYS_access || data.nr == SYS_faccessat || data.nr == SYS_faccessat2) {
      // A shared file is read-only until it is opened for writing.
      return get_result(::access(target, static_cast<int>(data.args[next_index]) & ~W_OK));
    } else if (data.nr == SYS_stat || data.nr == SYS_lstat || data.nr == SYS_newfstatat) {
      struct stat status{};
      return stat(target, &status) == 0 ? write_memory(access.call, next_index, &status, sizeof(status)) : -errno;
    } else if (data.nr == SYS_statx) {
      struct statx status{};
      if (statx(AT_FDCWD, target, 0, static_cast<unsigned>(data.args[3]), &status) != 0) return -errno;
      return write_memory(access.call, 4, &status, sizeof(status));
    }
    return std::nullopt;
  }

  // Replaces a shared file by a writable copy with the same times. Returns false and sets errno if it cannot.
  bool unshare_file(const char* path) const {
    struct stat status{};
    if (stat(path, &status) != 0 || !shared_inodes_.contains({status.st_dev, status.st_ino})) return true;
    const FileDescriptor source(open(path, O_RDONLY | O_CLOEXEC));
    std::array<char, 64> link{};
    std::array<char, PATH_MAX + 1> real_path{};
    std::array<char, PATH_MAX + 16> copy_path{};
    fmt::format_to(link.data(), "/proc/self/fd/{}", source.get());
    if (readlink(link.data(), real_path.data(), PATH_MAX) < 0) return false;
    fmt::format_to(copy_path.data(), "{}.XXXXXX", real_path.data());
    const FileDescriptor copy(mkostemp(copy_path.data(), O_CLOEXEC));
    if (!copy.is_open()) return false;
    ssize_t size = 0;
    while ((size = sendfile(copy.get(), source.get(), nullptr, status.st_size)) > 0) continue;
    const std::array times{status.st_atim, status.st_mtim};
    if (size == 0 && fchmod(copy.get(), status.st_mode | S_IWUSR) == 0 && futimens(copy.get(), times.data()) == 0 &&
        rename(copy_path.data(), real_path.data()) == 0)
      return true;
    const int error = errno;
    unlink(copy_path.data());
    errno = error;
    return false;
  }

  static int open_for_caller(const PathCall& access, const char* target) {
    const int flags =
        access.call.data.nr == SYS_creat ? O_WRONLY | O_CREAT | O_TRUNC : static_cast<int>(access.open_flags);
    const int descriptor = open(target, flags | O_CLOEXEC, 0666);
    if (descriptor < 0) return -errno;
    seccomp_notif_addfd request{.id = access.call.id,
                                .flags = 0,
                                .srcfd = static_cast<std::uint32_t>(descriptor),
                                .newfd = 0,
                                .newfd_flags = static_cast<std::uint32_t>(access.open_flags & O_CLOEXEC)};
    const int result = ioctl(access.listener, SECCOMP_IOCTL_NOTIF_ADDFD, &request);
    const int error = errno;
    close(descriptor);
    return result >= 0 ? result : -error;
  }

  static int write_memory(const seccomp_notif& call, int argument_index, void* data, std::size_t size) {
    const iovec local{data, size};
    const iovec remote{std::bit_cast<void*>(call.data.args[argument_index]), size};
    return std::cmp_equal(process_vm_writev(static_cast<pid_t>(call.pid), &local, 1, &remote, 1, 0), size) ? 0
                                                                                                           : -EFAULT;
  }

  FileRedirections redirections_;  // A target is cleared once its original is renamed.
  std::set<std::pair<dev_t, ino_t>> shared_inodes_;
};

void start_listener(std::unique_ptr<PathListener> path_listener) {
  std::vector<sock_filter> filter = make_observer_filter(path_listener->has_guard());
  // The thread starts before the filter, which it would inherit, and takes none of the process's signals.
  std::promise<int> listener;
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  std::thread([observer = std::move(path_listener), descriptor = listener.get_future()]() mutable {
    observer->serve_notifications(descriptor.get());
  }).detach();
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);

  const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const long descriptor = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                                  SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program);
  const int error = errno;
  listener.set_value(static_cast<int>(descriptor));
  errno = error;
  if (descriptor >= 0) return;
  throw_system_error(
      "libraries and Python strategies need seccomp user notification; in a container, use a seccomp profile that "
      "allows the system call seccomp and has no listener of its own, or run Lomond outside it. The kernel refused");
}

}  // namespace

std::optional<std::int64_t> read_modification_time(const char* path) {
  struct stat status{};
  if (stat(path, &status) != 0) return std::nullopt;
  return status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec;
}

void observe_file_accesses(int output_descriptor, std::vector<std::string> ignored_prefixes) {
  start_listener(std::make_unique<FileObserver>(output_descriptor, std::move(ignored_prefixes)));
}

void redirect_files(FileRedirections redirections, const std::vector<Path>& shared_paths, const AccessGuard* guard) {
  start_listener(std::make_unique<FileRedirector>(std::move(redirections), shared_paths, guard));
}

std::vector<FileAccess> decode_file_accesses(std::string_view records) {
  std::vector<FileAccess> accesses;
  for (const auto range : std::views::split(records, '\0')) {
    const std::string_view record(range.begin(), range.end());
    const std::size_t path_offset = record.find('/');
    if (path_offset == record.npos) continue;
    accesses.push_back({static_cast<FileUse>(record[0]), record[1] == '.', std::nullopt, record.substr(path_offset)});
    if (path_offset > 2) accesses.back().modification_time = std::strtoll(&record[2], nullptr, 10);
  }
  return accesses;
}

}  // namespace lomond
