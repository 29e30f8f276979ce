#include "io/seccomp/path_listener.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <csignal>
#include <future>
#include <thread>
#include <vector>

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

constexpr auto kAttributePathArguments = std::to_array<PathArgument>({
    {SYS_chmod, kReplace, 0},
    {SYS_fchmodat, kReplace, 1, 0},
    {SYS_chown, kReplace, 0},
    {SYS_lchown, kReplace, 0},
    {SYS_fchownat, kReplace, 1, 0},
    {SYS_utimensat, kReplace, 1, 0},
    {SYS_mknodat, kReplace, 1, 0},
    {SYS_listxattr, kExamine, 0},
    {SYS_llistxattr, kExamine, 0},
});
constexpr std::array kCreatingCalls{SYS_mkdir, SYS_mkdirat, SYS_symlink, SYS_symlinkat};
constexpr std::array kSocketCalls{SYS_socket, SYS_bind, SYS_connect};

std::vector<sock_filter> make_listener_filter(bool has_attribute_calls, bool has_socket_calls) {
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
  std::ranges::for_each(kPathArguments, add_call, &PathArgument::call_number);
  if (has_attribute_calls) std::ranges::for_each(kAttributePathArguments, add_call, &PathArgument::call_number);
  if (has_socket_calls) std::ranges::for_each(kSocketCalls, add_call);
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

// The C library tries the socket of a name service cache before it reads /etc/passwd, and that is usually missing.
bool is_network_use(const seccomp_notif& call) {
  if (call.data.nr == SYS_socket)
    return call.data.args[0] != AF_UNIX || (call.data.args[1] & ~(SOCK_CLOEXEC | SOCK_NONBLOCK)) != SOCK_STREAM;
  sockaddr_un address{};
  read_caller_memory(call, 1, &address, std::min<std::size_t>(call.data.args[2], sizeof(address) - 1));
  return call.data.nr == SYS_bind || address.sun_family != AF_UNIX || address.sun_path[0] != '/' ||
         access(address.sun_path, F_OK) == 0;
}

// Its result points into it.
class PathDecoder {
 public:
  std::optional<PathAccess> decode_path(const seccomp_notif& call, const PathArgument& argument) {
    name_[read_caller_memory(call, argument.path_index, name_.data(), PATH_MAX)] = 0;
    if (name_[0] == 0) return std::nullopt;
    const int descriptor =
        argument.directory_index < 0 ? AT_FDCWD : static_cast<int>(call.data.args[argument.directory_index]);
    const std::string_view directory = name_[0] == '/' ? "" : read_directory(call, descriptor);
    char* const end = fmt::format_to(path_.data(), "{}{}{}", directory, directory.empty() ? "" : "/", name_.data());
    *end = 0;
    if (path_[0] != '/') return std::nullopt;
    PathAccess access{
        argument.path_index, argument.use, std::nullopt, descriptor == AT_FDCWD ? directory : "", {path_.data(), end}};
    if (call.data.nr == SYS_creat) access.open_flags = O_WRONLY | O_CREAT | O_TRUNC;
    if (argument.open_flags_index >= 0) {
      std::uint64_t& flags = access.open_flags.emplace(call.data.args[argument.open_flags_index]);
      if (call.data.nr == SYS_openat2) read_caller_memory(call, argument.open_flags_index, &flags, sizeof(flags));
      access.use = get_open_use(flags);
    }
    return access;
  }

 private:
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

  std::array<char, PATH_MAX + 1> name_{};
  std::array<char, PATH_MAX> directory_{};
  std::array<char, kMaxAccessPathSize> path_{};
};

// Returns the listener's descriptor, or -1 with errno.
int install_filter(std::vector<sock_filter> filter) {
  const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const auto install = [&](unsigned long flags) {
    flags |= SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    return static_cast<int>(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program));
  };
  // Without this flag of Linux 5.19, a signal restarts a call that the listener has already executed.
  const int descriptor = install(SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV);
  return descriptor < 0 && errno == EINVAL ? install(0) : descriptor;
}

}  // namespace

std::size_t read_caller_memory(const seccomp_notif& call, int argument_index, void* data, std::size_t size) {
  const iovec local{data, size};
  const iovec remote{std::bit_cast<void*>(call.data.args[argument_index]), size};
  return std::max<ssize_t>(process_vm_readv(static_cast<pid_t>(call.pid), &local, 1, &remote, 1, 0), 0);
}

void PathListener::serve_notifications() {
  // SECCOMP_IOCTL_NOTIF_SET_FLAGS of Linux 6.6 with SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP: both threads share one core.
  ioctl(descriptor_, SECCOMP_IOW(4, std::uint64_t), 1UL);
  std::array<PathDecoder, 2> decoders;
  while (true) {
    seccomp_notif call{};
    if (ioctl(descriptor_, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) {
      if (errno == EINTR || errno == ENOENT) continue;
      return;
    }
    std::array<PathAccess, 2> accesses;
    std::size_t access_count = 0;
    const auto add_access = [&](const PathArgument& argument) {
      if (argument.call_number != call.data.nr) return;
      if (const auto access = decoders[access_count].decode_path(call, argument)) accesses[access_count++] = *access;
    };
    std::ranges::for_each(kPathArguments, add_access);
    std::ranges::for_each(kAttributePathArguments, add_access);
    if (guard_ != nullptr) check_access(call, std::span(accesses).first(access_count));
    seccomp_notif_resp response{.id = call.id, .val = 0, .error = 0, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    if (const std::optional<long> result = handle_call(call, std::span(accesses).first(access_count))) {
      response = {.id = call.id, .val = std::max(*result, 0L), .error = std::min<int>(*result, 0), .flags = 0};
    }
    ioctl(descriptor_, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}

void PathListener::check_access(const seccomp_notif& call, std::span<const PathAccess> accesses) const {
  const auto thread_id = static_cast<pid_t>(call.pid);
  const bool is_creation = std::ranges::count(kCreatingCalls, call.data.nr) > 0;
  for (const PathAccess& path_access : accesses) {
    const char* const path = path_access.path.data();
    if (is_write_use(path_access.use) || (is_creation && access(path, F_OK) != 0)) guard_->check_write(thread_id, path);
  }
  if (std::ranges::count(kSocketCalls, call.data.nr) > 0 && is_network_use(call)) guard_->check_network_use(thread_id);
}

void PathListener::start_listener(std::unique_ptr<PathListener> listener) {
  std::vector<sock_filter> filter =
      make_listener_filter(listener->receives_attribute_calls_, listener->guard_ != nullptr);
  // The thread starts before the filter, which it would inherit, and takes none of the process's signals.
  std::promise<int> promised_descriptor;
  sigset_t all_signals;
  sigset_t previous_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  std::thread([listener = std::move(listener), descriptor = promised_descriptor.get_future()]() mutable {
    listener->descriptor_ = descriptor.get();
    listener->serve_notifications();
  }).detach();
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);

  const int descriptor = install_filter(std::move(filter));
  const int error = errno;
  promised_descriptor.set_value(descriptor);
  errno = error;
  if (descriptor >= 0) return;
  throw_system_error(
      "libraries and Python strategies need seccomp user notification; in a container, use a seccomp profile that "
      "allows the system call seccomp and has no listener of its own, or run Lomond outside it. The kernel refused");
}

}  // namespace lomond
