#include "strategy_package/load_trace.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "io/seccomp/file_observer.h"
#include "strategy_package/installed_packages.h"

namespace lomond {
namespace {

struct PathHistory {
  std::optional<std::int64_t> first_time;  // Of modification, before the first access.
  bool is_read = false;                    // Before it was replaced.
  bool is_replaced = false;
  bool is_writable = false;
};

// Python reads a module's bytecode instead of its source.
Path replace_cached_bytecode(const Path& path) {
  if (path.extension() != ".pyc" || path.parent_path().filename() != "__pycache__") return path;
  const std::string name = path.filename();
  return path.parent_path().parent_path() / (name.substr(0, name.find('.')) + ".py");
}

// A recursive listing can find the copies that earlier runs have of the strategy's files.
bool is_copy_in_run(const Path& path) {
  for (Path ancestor = path; ancestor.has_filename(); ancestor = ancestor.parent_path()) {
    const Path name = ancestor.filename();
    if ((name == "unpacked" || name == "work" || name == "builds") && is_run_directory(ancestor.parent_path()))
      return true;
  }
  return false;
}

}  // namespace

std::set<Path> list_trace_paths(const LoadTrace& trace, TraceKind kind) {
  std::set<Path> paths;
  for (const std::string& entry : trace) {
    if (entry.starts_with(static_cast<char>(kind)))
      paths.emplace(entry.substr(kind == TraceKind::kFingerprint ? entry.find('/') : 1));
  }
  return paths;
}

std::vector<Path> list_declared_paths(const LoadTrace& trace) {
  std::vector<Path> paths;
  for (const Path& pattern : list_trace_paths(trace, TraceKind::kDeclared))
    std::ranges::move(expand_file_glob(pattern), std::back_inserter(paths));
  return paths;
}

void remove_duplicates(LoadTrace& trace) {
  std::set<std::string> entries;
  std::erase_if(trace, [&](const std::string& entry) { return !entries.insert(entry).second; });
}

std::string make_fingerprint_entry(const Path& path) {
  return fmt::format("{}{:x}{}", static_cast<char>(TraceKind::kFingerprint),
                     has_regular_file(path) ? hash_package_file(path) : 0, path.string());
}

std::set<Path> list_fingerprinted_paths(const LoadTrace& trace, bool is_matching) {
  std::set<Path> paths;
  for (const Path& path : list_trace_paths(trace, TraceKind::kFingerprint)) {
    if ((std::ranges::count(trace, make_fingerprint_entry(path)) > 0) == is_matching) paths.insert(path);
  }
  return paths;
}

Path resolve_links(const Path& path, LoadTrace& trace) {
  Path result;
  std::error_code ignored;
  for (const Path& name : path) {
    result = normalize_path(result / name);
    if (!std::filesystem::is_symlink(result, ignored) || !has_path(result)) continue;
    trace.push_back(make_trace_entry(TraceKind::kLink, result));
    result = std::filesystem::canonical(result, ignored);
  }
  return result;
}

void observe_constructor(const Path& entry_path, int output_descriptor) {
  std::vector<std::string> prefixes{"/dev/", "/etc/", "/lib/", "/proc/", "/sys/", "/usr/lib/"};
  std::erase_if(prefixes, [&](const std::string& prefix) { return entry_path.native().starts_with(prefix); });
  observe_file_accesses(output_descriptor, std::move(prefixes));
}

LoadTrace decode_load_trace(std::string_view records, const Path& entry_path) {
  using enum FileUse;
  InstalledFiles installed_files(entry_path.parent_path());
  LoadTrace trace;
  const auto add_entry = [&](TraceKind kind, const Path& path) { trace.push_back(make_trace_entry(kind, path)); };
  std::map<Path, PathHistory> histories;
  for (const FileAccess& access : decode_file_accesses(records)) {
    // Most accesses are to the code of installed packages.
    if (access.path.native().find("/site-packages/") != std::string::npos && is_code_path(access.path)) continue;
    const Path given_path = access.use == kRead ? replace_cached_bytecode(access.path) : access.path;
    const bool is_lookup = access.use == kExamine || access.use == kList || access.use == kRead;
    if (installed_files.contains(normalize_path(given_path))) {
      const bool is_data = access.use == kRead && is_package_data(given_path) && is_in_python_package(given_path);
      if (is_data && has_regular_file(given_path)) trace.push_back(make_fingerprint_entry(given_path));
      if (!is_lookup) add_entry(TraceKind::kChanged, given_path);
      continue;
    }
    if (std::ranges::count(given_path, "__pycache__") > 0 || is_copy_in_run(given_path)) continue;
    if (is_lookup && !has_path(given_path)) continue;
    const Path path = resolve_links(given_path, trace);
    if (access.is_relative) add_entry(TraceKind::kRelative, path);
    const auto [entry, is_new] = histories.try_emplace(path);
    PathHistory& history = entry->second;
    if (is_new)
      history.first_time = given_path == access.path ? access.modification_time : read_modification_time(path.c_str());
    const bool is_opened = access.use == kRead || access.use == kUpdate || access.use == kList;
    if (access.use == kExamine || (access.use == kRead && !access.modification_time && given_path == access.path))
      add_entry(TraceKind::kExamined, path);
    if (is_opened && has_path(path / "")) add_entry(TraceKind::kListed, path);
    history.is_read |= is_opened && !history.is_replaced && (access.modification_time || given_path != access.path);
    // Deleting a symbolic link leaves its target as it is.
    history.is_replaced |= access.use == kReplace && access.modification_time != read_modification_time(path.c_str());
    history.is_writable |= !is_lookup;
  }
  for (const auto& [path, history] : histories) {
    const bool is_changed = history.is_replaced || history.first_time != read_modification_time(path.c_str());
    const bool is_file = has_regular_file(path);
    if ((history.is_writable && (is_changed || !history.is_read)) || (!history.first_time && has_path(path)))
      add_entry(TraceKind::kChanged, path);
    // SQLite rebuilds its shared memory file, which every reader changes.
    if (!history.is_read || !is_file || path.native().ends_with("-shm")) continue;
    add_entry(TraceKind::kRead, path);
    if (history.is_writable) add_entry(TraceKind::kWritable, path);
  }
  remove_duplicates(trace);
  return trace;
}

LoadTrace finish_observation(const Path& entry_path, int output_descriptor) {
  const std::string records = read_file(fmt::format("/proc/self/fd/{}", output_descriptor));
  dup2(open_file("/dev/null", O_WRONLY).get(), output_descriptor);
  return decode_load_trace(records, entry_path);
}

}  // namespace lomond
