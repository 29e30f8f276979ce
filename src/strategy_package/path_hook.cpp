#include "strategy_package/path_hook.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdarg>
#include <cstring>
#include <mutex>
#include <set>
#include <utility>

#include "base/next_definition.h"
#include "strategy_package/descriptor_changes.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constinit std::atomic<PathHook*> path_hook = nullptr;
constinit std::mutex path_hook_mutex;

// Returns the absolute form of a path that is relative to the descriptor `directory`.
Path resolve_path(const char* path, int directory) {
  if (*path == '/' || directory == AT_FDCWD) return normalize_path(path);
  const Path link = "/proc/self/fd/" + std::to_string(directory);
  std::error_code error;
  const Path base = std::filesystem::read_symlink(link, error);
  return normalize_path((error ? link : base) / path);
}

constinit thread_local bool is_in_path_hook = false;

// Passes the hook to `function`, unless there is none or the hook itself has made the call.
void call_path_hook(const char* path, const auto& function) noexcept {
  if (path_hook == nullptr || is_in_path_hook || path == nullptr || *path == 0) return;
  const std::scoped_lock lock(path_hook_mutex);
  if (path_hook == nullptr) return;
  const int saved_errno = errno;
  is_in_path_hook = true;
  function(*path_hook.load());
  errno = saved_errno;
  is_in_path_hook = false;
}

// The result is valid until the thread's next call.
[[maybe_unused, gnu::noinline]] const char* apply_path_hook(const char* path, PathUse use,
                                                            int directory = AT_FDCWD) noexcept {
  std::optional<Path> replacement;
  call_path_hook(path, [&](PathHook& hook) {
    const bool is_searched = use == PathUse::kLoad && (*path == '$' || std::strchr(path, '/') == nullptr);
    replacement = hook.redirect_path(is_searched ? Path(path) : resolve_path(path, directory), use);
  });
  constinit thread_local std::array<char, PATH_MAX> buffer{};
  if (!replacement) return path;
  buffer[replacement->native().copy(buffer.data(), buffer.size() - 1)] = 0;
  return buffer.data();
}

[[maybe_unused]] std::optional<FileStatus> find_hook_status(const char* path, int directory) {
  std::optional<FileStatus> result;
  call_path_hook(path, [&](const PathHook& hook) {
    if (const FileStatus* status = hook.find_status(resolve_path(path, directory))) result = *status;
  });
  return result;
}

// Calls read_status with the redirected path, and replaces the fields of `result` that a FileStatus has.
int read_hooked_status(const char* path, int directory, int flags, auto* result, const auto& read_status) {
  const std::optional<FileStatus> status = find_hook_status(path, directory);
  const int error = read_status(apply_path_hook(path, PathUse::kInspect, directory));
  if (error != 0 || !status) return error;
  const std::string_view name = path;
  const bool is_link = (flags & AT_SYMLINK_NOFOLLOW) != 0 && !status->link_target.empty() && !name.ends_with('/') &&
                       !name.ends_with("/.") && name != ".";
  result->st_mode = is_link ? S_IFLNK | ACCESSPERMS : status->mode;
  result->st_size = is_link ? std::ssize(status->link_target) : status->size;
  result->st_atim = result->st_mtim = status->modification_time;
  result->st_ctim = status->change_time;
  return 0;
}

[[maybe_unused]] PathUse get_open_use(int flags) {
  // The path of an unnamed file is its directory, which does not change.
  if ((flags & O_TMPFILE) == O_TMPFILE) return PathUse::kInspect;
  if ((flags & O_ACCMODE) != O_WRONLY && (flags & (O_RDWR | O_CREAT)) != 0 && (flags & O_TRUNC) == 0)
    return PathUse::kUpdate;
  if ((flags & O_ACCMODE) != O_RDONLY || (flags & O_CREAT) != 0) return PathUse::kWrite;
  return (flags & O_DIRECTORY) != 0 ? PathUse::kList : PathUse::kRead;
}

[[maybe_unused]] PathUse get_open_use(const char* mode) {
  if (*mode != 'w' && std::strchr(mode, '+') != nullptr) return PathUse::kUpdate;
  return *mode == 'r' ? PathUse::kRead : PathUse::kWrite;
}

// Passes the redirected path to `operation`. With kWrite, that is a change of the file.
auto call_with_hooked_path(const char* path, int directory, PathUse use, const auto& operation) {
  const char* target = apply_path_hook(path, use, directory);
  if (use != PathUse::kWrite) return operation(target);
  begin_file_change(target, directory);
  const auto result = operation(target);
  end_file_change(target, directory, false);
  return result;
}

int delete_hooked_path(const char* path, int directory, const auto& delete_file) {
  return call_with_hooked_path(path, directory, PathUse::kWrite, [&](const char* target) {
    const int status = delete_file(target);
    if (status != 0 && errno != ENOENT) return status;
    bool is_listed = false;
    call_path_hook(target, [&](PathHook& hook) { is_listed = hook.record_deletion(resolve_path(target, directory)); });
    return is_listed ? 0 : status;
  });
}

// Renaming a directory changes the old and the new path of each file below it.
[[maybe_unused]] void report_renamed_files(PathHook& hook, const Path& source, const Path& target) {
  std::error_code error;
  if (!std::filesystem::is_directory(std::filesystem::symlink_status(target, error))) return;
  for (std::filesystem::recursive_directory_iterator entry(target, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (std::error_code ignored; entry->is_directory(ignored)) continue;
    for (const Path& directory : {source, target}) {
      hook.record_implicit_write(directory / entry->path().lexically_relative(target));
    }
  }
}

// `rename_file` receives the two redirected paths.
int rename_hooked_path(const char* old_path, int old_directory, const char* new_path, int new_directory,
                       const auto& rename_file) {
  // The hook's call for the second path overwrites its first result.
  std::array<char, PATH_MAX + 1> source{};
  std::string_view(apply_path_hook(old_path, PathUse::kWrite, old_directory)).copy(source.data(), PATH_MAX);
  begin_file_change(source.data(), old_directory);
  const int status = call_with_hooked_path(new_path, new_directory, PathUse::kWrite, [&](const char* target) {
    if (rename_file(source.data(), target) != 0) return -1;
    call_path_hook(target, [&](PathHook& hook) {
      report_renamed_files(hook, resolve_path(source.data(), old_directory), resolve_path(target, new_directory));
    });
    return 0;
  });
  end_file_change(source.data(), old_directory, false);
  return status;
}

// The result stays valid until the process ends.
[[maybe_unused]] const char* apply_location_hook(const char* path) {
  const char* location = apply_path_hook(path, PathUse::kLocate);
  if (location == path) return path;
  const std::scoped_lock lock(path_hook_mutex);
  static auto& locations = *new std::set<std::string>;
  return locations.insert(location).first->c_str();
}

}  // namespace

void set_path_hook(PathHook* hook) {
  // A strategy can fork while another of its threads is in the hook.
  constexpr auto unlock_mutex = [] { path_hook_mutex.unlock(); };
  [[maybe_unused]] static const int status = pthread_atfork([] { path_hook_mutex.lock(); }, unlock_mutex, unlock_mutex);
  const std::scoped_lock lock(path_hook_mutex);
  path_hook = hook;
}

bool is_inside_path_hook() { return is_in_path_hook; }

void abandon_path_hook_call() {
  if (std::exchange(is_in_path_hook, false)) path_hook_mutex.unlock();
}

ChangeScope begin_file_change(const char* path, int directory) {
  ChangeScope scope = ChangeScope::kNone;
  call_path_hook(path, [&](PathHook& hook) { scope = hook.begin_change(resolve_path(path, directory)); });
  return scope;
}

void end_file_change(const char* path, int directory, bool is_closing) {
  call_path_hook(path, [&](PathHook& hook) { hook.end_change(resolve_path(path, directory), is_closing); });
}

void end_all_file_changes() {
  call_path_hook("/", [](PathHook& hook) { hook.end_all_changes(); });
}

std::optional<Path> hide_cached_bytecode(const Path& path) {
  if (path.extension() != ".pyc" || path.parent_path().filename() != "__pycache__") return std::nullopt;
  return Path();
}

}  // namespace lomond

#ifndef LOMOND_HAS_SANITIZER
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names of functions and types.
#define LOMOND_READ_OPEN_MODE                                                       \
  std::va_list arguments;                                                           \
  va_start(arguments, flags);                                                       \
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE; \
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;                     \
  va_end(arguments)

// Each of these functions has a second name, for code that was compiled with _FILE_OFFSET_BITS=64.
#define LOMOND_WRAP_FILE_FUNCTIONS(open, openat, fopen, stat, lstat, fstatat)                                    \
  int open(const char* path, int flags, ...) {                                                                   \
    LOMOND_READ_OPEN_MODE;                                                                                       \
    return lomond::call_with_hooked_path(path, AT_FDCWD, lomond::get_open_use(flags), [&](const char* target) {  \
      return lomond::register_descriptor(LOMOND_NEXT_DEFINITION(open)(target, flags, mode));                     \
    });                                                                                                          \
  }                                                                                                              \
  int openat(int directory, const char* path, int flags, ...) {                                                  \
    LOMOND_READ_OPEN_MODE;                                                                                       \
    return lomond::call_with_hooked_path(path, directory, lomond::get_open_use(flags), [&](const char* target) { \
      return lomond::register_descriptor(LOMOND_NEXT_DEFINITION(openat)(directory, target, flags, mode));        \
    });                                                                                                          \
  }                                                                                                              \
  FILE* fopen(const char* path, const char* mode) {                                                              \
    return lomond::call_with_hooked_path(path, AT_FDCWD, lomond::get_open_use(mode), [&](const char* target) {   \
      return lomond::register_stream(LOMOND_NEXT_DEFINITION(fopen)(target, mode));                               \
    });                                                                                                          \
  }                                                                                                              \
  int stat(const char* path, struct stat* status) noexcept {                                                     \
    const auto read_status = [&](const char* target) { return LOMOND_NEXT_DEFINITION(stat)(target, status); };   \
    return lomond::read_hooked_status(path, AT_FDCWD, 0, status, read_status);                                   \
  }                                                                                                              \
  int lstat(const char* path, struct stat* status) noexcept {                                                    \
    const auto read_status = [&](const char* target) { return LOMOND_NEXT_DEFINITION(lstat)(target, status); };  \
    return lomond::read_hooked_status(path, AT_FDCWD, AT_SYMLINK_NOFOLLOW, status, read_status);                 \
  }                                                                                                              \
  int fstatat(int directory, const char* path, struct stat* status, int flags) noexcept {                        \
    const auto read_status = [&](const char* target) {                                                           \
      return LOMOND_NEXT_DEFINITION(fstatat)(directory, target, status, flags);                                  \
    };                                                                                                           \
    return lomond::read_hooked_status(path, directory, flags, status, read_status);                              \
  }

// Each of these has a second form, which does not follow a symbolic link.
#define LOMOND_WRAP_ATTRIBUTE_FUNCTIONS(listxattr, getxattr)                                     \
  ssize_t listxattr(const char* path, char* names, std::size_t size) noexcept {                  \
    path = lomond::apply_path_hook(path, lomond::PathUse::kInspect);                             \
    return LOMOND_NEXT_DEFINITION(listxattr)(path, names, size);                                 \
  }                                                                                              \
  ssize_t getxattr(const char* path, const char* name, void* value, std::size_t size) noexcept { \
    path = lomond::apply_path_hook(path, lomond::PathUse::kInspect);                             \
    return LOMOND_NEXT_DEFINITION(getxattr)(path, name, value, size);                            \
  }
// NOLINTEND(bugprone-macro-parentheses)

extern "C" {

LOMOND_WRAP_FILE_FUNCTIONS(open, openat, fopen, stat, lstat, fstatat)
LOMOND_WRAP_FILE_FUNCTIONS(open64, openat64, fopen64, stat64, lstat64, fstatat64)
LOMOND_WRAP_ATTRIBUTE_FUNCTIONS(listxattr, getxattr)
LOMOND_WRAP_ATTRIBUTE_FUNCTIONS(llistxattr, lgetxattr)

int access(const char* path, int mode) noexcept {
  return LOMOND_NEXT_DEFINITION(access)(lomond::apply_path_hook(path, lomond::PathUse::kInspect), mode);
}

ssize_t readlink(const char* path, char* buffer, std::size_t size) noexcept {
  if (const auto status = lomond::find_hook_status(path, AT_FDCWD); status && !status->link_target.empty())
    return static_cast<ssize_t>(status->link_target.copy(buffer, size));
  return LOMOND_NEXT_DEFINITION(readlink)(lomond::apply_path_hook(path, lomond::PathUse::kInspect), buffer, size);
}

int mkdir(const char* path, mode_t mode) noexcept {
  return LOMOND_NEXT_DEFINITION(mkdir)(lomond::apply_path_hook(path, lomond::PathUse::kMakeDirectory), mode);
}

DIR* opendir(const char* path) {
  return LOMOND_NEXT_DEFINITION(opendir)(lomond::apply_path_hook(path, lomond::PathUse::kList));
}

int renameat(int old_directory, const char* old_path, int new_directory, const char* new_path) noexcept {
  const auto rename_file = [&](const char* source, const char* target) {
    return LOMOND_NEXT_DEFINITION(renameat)(old_directory, source, new_directory, target);
  };
  return lomond::rename_hooked_path(old_path, old_directory, new_path, new_directory, rename_file);
}

int rename(const char* old_path, const char* new_path) noexcept {
  return lomond::rename_hooked_path(old_path, AT_FDCWD, new_path, AT_FDCWD, LOMOND_NEXT_DEFINITION(rename));
}

int unlinkat(int directory, const char* path, int flags) noexcept {
  return lomond::delete_hooked_path(
      path, directory, [&](const char* target) { return LOMOND_NEXT_DEFINITION(unlinkat)(directory, target, flags); });
}

int unlink(const char* path) noexcept {
  return lomond::delete_hooked_path(path, AT_FDCWD, LOMOND_NEXT_DEFINITION(unlink));
}

int remove(const char* path) noexcept {
  return lomond::delete_hooked_path(path, AT_FDCWD, LOMOND_NEXT_DEFINITION(remove));
}

int rmdir(const char* path) noexcept {
  return lomond::call_with_hooked_path(path, AT_FDCWD, lomond::PathUse::kWrite, LOMOND_NEXT_DEFINITION(rmdir));
}

int truncate(const char* path, off_t size) noexcept {
  return lomond::call_with_hooked_path(path, AT_FDCWD, lomond::PathUse::kWrite, [&](const char* target) {
    return LOMOND_NEXT_DEFINITION(truncate)(target, size);
  });
}

int truncate64(const char* path, off64_t size) noexcept { return truncate(path, size); }

int symlink(const char* content, const char* path) noexcept {
  return lomond::call_with_hooked_path(path, AT_FDCWD, lomond::PathUse::kWrite, [&](const char* target) {
    return LOMOND_NEXT_DEFINITION(symlink)(content, target);
  });
}

int chdir(const char* path) noexcept {
  return LOMOND_NEXT_DEFINITION(chdir)(lomond::apply_path_hook(path, lomond::PathUse::kInspect));
}

char* getcwd(char* buffer, std::size_t size) noexcept {
  char* const directory = LOMOND_NEXT_DEFINITION(getcwd)(buffer, size);
  // An original path is a suffix of its copy's, so it fits.
  const char* location = lomond::apply_path_hook(directory, lomond::PathUse::kLocateDirectory);
  return location == directory ? directory : std::strcpy(directory, location);
}

// `directory` can be a redirected listing, in which a child process would find only empty files.
int fchdir(int directory) noexcept {
  const char* const relative_path = ".";
  const char* path = lomond::apply_path_hook(relative_path, lomond::PathUse::kInspect, directory);
  return path == relative_path ? LOMOND_NEXT_DEFINITION(fchdir)(directory) : LOMOND_NEXT_DEFINITION(chdir)(path);
}

int dladdr(const void* address, Dl_info* library) noexcept {
  const int is_found = LOMOND_NEXT_DEFINITION(dladdr)(address, library);
  if (is_found != 0) library->dli_fname = lomond::apply_location_hook(library->dli_fname);
  return is_found;
}

// This must end in a tail call: dlopen takes the run path from the library that has its return address.
void* dlopen(const char* path, int flags) noexcept {
  static const auto load_library = reinterpret_cast<decltype(&dlopen)>(dlsym(RTLD_NEXT, "dlopen"));
  return load_library(lomond::apply_path_hook(path, lomond::PathUse::kLoad), flags);
}

}  // extern "C"
#endif
