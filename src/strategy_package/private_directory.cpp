#include "strategy_package/private_directory.h"

#include <fcntl.h>
#include <link.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <ranges>

#include "io/mapped_file.h"
#include "io/seccomp/file_observer.h"
#include "io/temporary_directory.h"
#include "strategy_package/elf_library.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxCopiedFileSize = 8 << 20;
constexpr std::string_view kStubPrefix = ".lomond-stub-";

FileStatus get_archived_status(const BuildArchive& archive, const Path& path) {
  const auto entry = archive.statuses.find(path);
  return entry != archive.statuses.end() ? entry->second : FileStatus{0755};
}

// An access time of 0 makes the kernel record the first read, also under the mount option relatime.
void create_file(const Path& path, std::string_view content, std::int64_t size, const FileStatus& status, mode_t mode) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC, (status.mode & 0555) | mode);
  write_all(file.get(), to_bytes(content));
  if (size > std::ssize(content)) check_system_call(ftruncate(file.get(), size), "ftruncate");
  const std::array<timespec, 2> times{{{}, {status.modification_time / kSecond, status.modification_time % kSecond}}};
  futimens(file.get(), times.data());
}

// A file that replaces another can get its number, but not its time of birth.
std::array<std::int64_t, 3> read_inode(const Path& path) {
  struct statx status{};
  statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME, &status);
  return {static_cast<std::int64_t>(status.stx_ino), status.stx_btime.tv_sec, status.stx_btime.tv_nsec};
}

// Under the mount option noatime, only the page cache shows that a sparse file has been read.
bool has_cached_page(const Path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const SharedMapping mapping(file.get(), false);
  std::vector<unsigned char> pages(mapping.get_size() / getpagesize() + 1);
  mincore(mapping.get_data(), mapping.get_size(), pages.data());
  return std::ranges::any_of(pages, [](unsigned char page) { return (page & 1) != 0; });
}

// What a process has appended to a placeholder is its output, without the placeholder's null bytes.
void remove_placeholder_prefix(const Path& path, std::size_t size) {
  const MappedFile file(path);
  const std::string_view content = file.get_content();
  if (size > 0 && content.size() > size && content.find_first_not_of('\0') >= size)
    replace_file(path, content.substr(size));
}

// Follows a link such as libm.so.6. Returns null if the archive has no such file.
const Path* find_library(const BuildArchive& archive, const Path& name) {
  for (const auto& [path, content] : archive.files) {
    if (path.filename() == name) return &path;
  }
  for (const auto& [path, target] : archive.links) {
    if (path.filename() == name && archive.files.contains(target)) return &path;
  }
  return nullptr;
}

std::string_view get_library_image(const BuildArchive& archive, const Path& path) {
  return archive.files.at(archive.links.contains(path) ? archive.links.at(path) : path);
}

// Returns the library, and then those of the archive that it needs, directly or not.
std::vector<Path> list_dependencies(const BuildArchive& archive, const Path& library_path) {
  std::vector<Path> libraries{library_path};
  for (std::size_t index = 0; index < libraries.size(); ++index) {
    for (const std::string& name : list_needed_libraries(get_library_image(archive, libraries[index]))) {
      const Path* path = find_library(archive, name);
      if (path != nullptr && std::ranges::count(libraries, *path) == 0) libraries.push_back(*path);
    }
  }
  return libraries;
}

}  // namespace

// Nothing is flushed, because the next process repairs what a power loss has damaged.
void unpack_build(const BuildArchive& archive, const Path& cache_directory) {
  for (const auto& [original_path, original_content] : archive.files) {
    const std::string library = remove_needed_directories(original_content);
    const std::string_view content = library.empty() ? original_content : library;
    const Path path = cache_directory / original_path.relative_path();
    const FileStatus status = get_archived_status(archive, original_path);
    if (read_modification_time(path.c_str()) == status.modification_time && MappedFile(path).get_content() == content)
      continue;
    std::filesystem::create_directories(path.parent_path());
    const TemporaryDirectory staging(cache_directory);
    create_file(staging.get_path() / "file", content, 0, status, S_IRUSR);
    std::filesystem::rename(staging.get_path() / "file", path);
  }
}

bool is_shared_data_file(const BuildArchive& archive, const Path& path) {
  const std::string_view content = archive.files.at(path);
  return !is_elf_image(content) && content.size() > kMaxCopiedFileSize && !archive.writable_paths.contains(path);
}

PrivateDirectory::PrivateDirectory(const BuildArchive& archive, const Path& path, const Path& cache_directory)
    : archive_(archive), root_(path) {
  std::filesystem::create_directories(path.parent_path());
  for (int number = 2; !claim_root();) {
    if (has_path(root_)) root_ = fmt::format("{}+{}", path.string(), number++);
  }
  root_ = std::filesystem::canonical(root_);
  unpack_build(archive, cache_directory);
  create_entries(cache_directory);
}

// Returns whether it has created and locked root_. A session that moves can have two processes in a shared directory.
bool PrivateDirectory::claim_root() {
  const bool is_new = std::filesystem::create_directory(root_);
  lock_ = FileDescriptor(open(root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const bool is_locked = lock_.is_open() && flock(lock_.get(), LOCK_EX | LOCK_NB) == 0;
  if (is_locked && !is_new) delete_unchanged_files(root_);  // Its process has ended.
  return is_new && has_path(root_);
}

// Links come last, so that no entry is created through one.
void PrivateDirectory::create_entries(const Path& cache_directory) {
  std::set<Path> directories = archive_.directories;
  if (!archive_.working_directory.empty()) directories.insert(archive_.working_directory);
  for (const auto& [path, content] : archive_.files) directories.insert(path.parent_path());
  for (const auto& [path, target] : archive_.links) directories.insert(path.parent_path());
  for (const auto* paths : {&archive_.placeholders, &archive_.external_paths}) {
    for (const Path& path : *paths) directories.insert(path.parent_path());
  }
  for (const Path& directory : directories) std::filesystem::create_directories(get_copy_path(directory));
  for (const auto& [path, content] : archive_.files) {
    const Path copy_path = get_copy_path(path);
    const Path cached_path = cache_directory / path.relative_path();
    const bool is_shared = is_elf_image(content) || is_shared_data_file(archive_, path);
    if (is_shared && link(cached_path.c_str(), copy_path.c_str()) == 0) {
      shared_files_.push_back({path, copy_path, read_inode(copy_path), read_modification_time(copy_path.c_str())});
      continue;
    }
    create_file(copy_path, is_shared ? MappedFile(cached_path).get_content() : content, 0,
                get_archived_status(archive_, path), S_IRUSR | S_IWUSR);
  }
  for (const Path& path : archive_.placeholders) {
    const FileStatus status = get_archived_status(archive_, path);
    if (directories.contains(path)) continue;
    create_file(get_copy_path(path), "", status.size, status, S_IRUSR | S_IWUSR);
    if (status.size == 0) continue;
    // A second link shows a read also after the strategy has replaced, renamed or deleted the file.
    Path link_path = root_ / fmt::format("{}{}", kStubPrefix, placeholders_.size());
    if (link(get_copy_path(path).c_str(), link_path.c_str()) != 0) link_path = get_copy_path(path);
    placeholders_.push_back({path, link_path, read_inode(link_path), read_modification_time(link_path.c_str())});
  }
  std::error_code ignored;  // A directory takes precedence over a link.
  for (const auto& [path, target] : archive_.links)
    std::filesystem::create_symlink(target.lexically_relative(path.parent_path()), get_copy_path(path), ignored);
  for (const Path& path : archive_.external_paths) std::filesystem::create_symlink(path, get_copy_path(path), ignored);
  for (const Path& directory : archive_.directories) {
    const std::int64_t time = get_archived_status(archive_, directory).modification_time;
    const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {time / kSecond, time % kSecond}}};
    utimensat(AT_FDCWD, get_copy_path(directory).c_str(), times.data(), 0);
  }
}

std::vector<Path> PrivateDirectory::list_shared_files() const {
  std::vector<Path> paths;
  for (const CreatedFile& file : shared_files_) paths.push_back(file.copy_path);
  return paths;
}

bool PrivateDirectory::is_needed_by(const Path& library_path, const Path& dependency_path) const {
  return std::ranges::count(list_dependencies(archive_, library_path), dependency_path) > 0;
}

Path PrivateDirectory::make_loadable_path(const Path& library_path, bool is_by_name) const {
  const std::vector<Path> libraries = list_dependencies(archive_, library_path);
  std::vector<Path> installed_libraries;  // A run path relative to the original directory can lead to them.
  for (const Path& path : libraries) {
    const std::string_view image = get_library_image(archive_, path);
    for (const Path& directory : list_run_path(image, path.parent_path())) {
      for (const std::string& name : list_needed_libraries(image)) {
        if (find_library(archive_, name) == nullptr && has_path(directory / name))
          installed_libraries.push_back(directory / name);
      }
    }
  }
  if (!is_by_name && libraries.size() == 1 && installed_libraries.empty()) return get_copy_path(library_path);
  std::vector<std::string> needed_names;
  std::string run_path = "$ORIGIN";
  const auto add_library = [&](std::string_view root, const Path& path) {
    if (path.native().find(':') != std::string::npos) return;  // No run path can name it.
    needed_names.push_back(path.filename());
    run_path += fmt::format(":{}{}", root, path.parent_path().string());
  };
  for (const Path& path : libraries | std::views::drop(is_by_name ? 0 : 1)) add_library("$ORIGIN", path);
  for (const Path& path : installed_libraries) add_library("", path);
  if (!is_by_name) needed_names.insert(needed_names.begin(), "$ORIGIN" + library_path.string());
  Path stub_path = root_ / fmt::format("{}{}", kStubPrefix, library_path.filename().string());
  create_file(stub_path,
              make_stub_library(get_library_image(archive_, library_path), needed_names, run_path,
                                is_by_name ? library_path.string() : ""),
              0, {}, S_IRUSR | S_IWUSR);
  return stub_path;
}

std::optional<std::string> PrivateDirectory::find_invalid_file_use() const {
  struct statvfs file_system{};
  const bool has_access_times = statvfs(root_.c_str(), &file_system) != 0 || (file_system.f_flag & ST_NOATIME) == 0;
  for (const auto& [path, copy_path, inode, modification_time] : placeholders_) {
    if (read_inode(copy_path) != inode) continue;
    struct stat status{};
    stat(copy_path.c_str(), &status);
    const bool is_unchanged = read_modification_time(copy_path.c_str()) == modification_time;
    if (has_access_times ? status.st_atime != 0 : is_unchanged && has_cached_page(copy_path)) {
      return fmt::format(
          "the strategy read {0}, which its snapshot lacks; add files = [{0:?}] to its [[strategy]] entry",
          path.string());
    }
  }
  // Root can write to a read-only file.
  for (const auto& [path, copy_path, inode, modification_time] : shared_files_) {
    if (read_inode(copy_path) != inode || read_modification_time(copy_path.c_str()) == modification_time) continue;
    return fmt::format(
        "the strategy changed {}, which its processes share; delete it before writing it, or open it for "
        "writing in the constructor",
        path.string());
  }
  std::vector<Path> loaded_paths;
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t, void* paths) {
        static_cast<std::vector<Path>*>(paths)->emplace_back(library->dlpi_name);
        return 0;
      },
      &loaded_paths);
  for (const Path& path : loaded_paths) {
    const auto file = archive_.files.find(path.lexically_normal());
    if (file == archive_.files.end() || !has_path(path) || MappedFile(path).get_content() == file->second) continue;
    return fmt::format(
        "the strategy loaded {} by its absolute path, and that has changed since its snapshot; load it "
        "relative to its own location",
        path.string());
  }
  return std::nullopt;
}

void PrivateDirectory::delete_unchanged_files(const Path& root) const {
  std::error_code ignored;
  std::vector<std::filesystem::directory_entry> entries{std::filesystem::directory_entry(root, ignored)};
  for (std::filesystem::recursive_directory_iterator entry(root, ignored); entry != end(entry);
       entry.increment(ignored))
    entries.push_back(*entry);
  for (const std::filesystem::directory_entry& entry : std::views::reverse(entries)) {
    const Path original_path = "/" / entry.path().lexically_relative(root);
    const FileStatus original = get_archived_status(archive_, original_path);
    const bool is_placeholder = archive_.placeholders.contains(original_path);
    bool is_deleted = entry.path().filename().native().starts_with(kStubPrefix);
    if (entry.is_symlink(ignored)) {
      is_deleted = archive_.links.contains(original_path) || archive_.external_paths.contains(original_path);
    } else if (entry.is_directory(ignored)) {
      is_deleted = true;  // That fails unless it is empty.
    } else if (is_placeholder || archive_.files.contains(original_path)) {
      is_deleted = read_modification_time(entry.path().c_str()) == original.modification_time;
      if (!is_deleted && is_placeholder) remove_placeholder_prefix(entry.path(), original.size);
    }
    if (is_deleted) std::filesystem::remove(entry.path(), ignored);
  }
}

void PrivateDirectory::keep_only_outputs() const {
  if (rmdir(root_.c_str()) == 0) return;
  delete_unchanged_files(root_);
  // The directories above the strategy's own are dropped, as far as they have nothing else.
  Path directory = root_;
  for (const Path& name : archive_.entry_path.parent_path().relative_path()) {
    if (list_paths(directory) != std::vector{directory / name}) break;
    directory /= name;
  }
  if (directory == root_) return;
  const Path staged_path = root_.string() + "+outputs";
  std::filesystem::rename(directory, staged_path);
  std::filesystem::remove_all(root_);
  std::filesystem::rename(staged_path, root_);
}

}  // namespace lomond
