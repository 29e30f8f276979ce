#include "strategy_package/load_trace.h"

#include <link.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "strategy_package/file_fingerprint.h"
#include "strategy_package/unpacked_build.h"

namespace lomond {
namespace {

// A record is one of these, a path and a null byte.
constexpr char kReadRecord = 'R';
constexpr char kWriteRecord = 'W';
constexpr char kImportRootRecord = 'I';
constexpr char kMissingRecord = 'M';
constexpr char kInspectRecord = 'S';
constexpr char kPackageRecord = 'P';  // Its path is NAME/HASH.
constexpr char kUpdateRecord = 'U';   // The file's fingerprint precedes its path.

std::set<Path> list_loaded_libraries() {
  std::set<Path> libraries;
  const auto add_library = [](dl_phdr_info* library, std::size_t, void* result) {
    const Path path = library->dlpi_name;
    if (path.has_parent_path()) static_cast<std::set<Path>*>(result)->insert(normalize_path(path));
    return 0;
  };
  dl_iterate_phdr(add_library, &libraries);
  return libraries;
}

}  // namespace

LoadRecorder::LoadRecorder(const Path& entry_path, int output_descriptor)
    : output_descriptor_(output_descriptor),
      installed_files_(entry_path.parent_path()),
      earlier_libraries_(list_loaded_libraries()) {
  set_path_hook(this);
}

LoadRecorder::~LoadRecorder() {
  set_path_hook(nullptr);
  record_libraries();
}

void LoadRecorder::record_libraries() {
  for (const Path& path : list_loaded_libraries()) {
    if (earlier_libraries_.insert(path).second) write_record(kReadRecord, path);
  }
}

void LoadRecorder::record_import_roots(const std::vector<std::string>& directories) const {
  for (const std::string& directory : directories) write_record(kImportRootRecord, normalize_path(directory));
}

void LoadRecorder::record_packages(const std::vector<InstalledPackage>& packages) const {
  for (const auto& [name, hash] : packages) write_record(kPackageRecord, Path(name) / std::to_string(hash));
}

std::optional<Path> LoadRecorder::redirect_path(const Path& path, PathUse use) {
  if (use == PathUse::kLocateDirectory) return std::nullopt;
  if (auto replacement = !is_modification(use) ? hide_unpacked_build(path) : std::nullopt) return replacement;
  if (use == PathUse::kList || use == PathUse::kLoad || use == PathUse::kLocate || installed_files_.contains(path))
    return std::nullopt;
  if (!has_path(path)) write_record(kMissingRecord, path);
  if (use == PathUse::kInspect) write_record(kInspectRecord, path);
  if (use == PathUse::kInspect || use == PathUse::kMakeDirectory) return std::nullopt;
  std::optional<Path> replacement = hide_cached_bytecode(path);
  if (!replacement && use != PathUse::kWrite) write_record(kReadRecord, path);
  if (!replacement && use == PathUse::kWrite) write_record(kWriteRecord, path);
  if (!replacement && use == PathUse::kUpdate)
    write_record(kUpdateRecord, encode_file_fingerprint(read_file_fingerprint(path, 0)) + path.native());
  return replacement;
}

void LoadRecorder::write_record(char kind, const Path& path) const {
  write_all(output_descriptor_, to_bytes(kind + path.string() + '\0'));
}

ConstructorTrace decode_constructor_trace(std::string_view records, const Path& entry_path) {
  InstalledFiles installed_files(entry_path.parent_path());
  std::set<std::string> read_paths;
  std::set<std::string> written_paths;
  std::set<std::string> missing_paths;
  std::set<std::string> inspected_paths;
  std::map<std::string, FileFingerprint> updated_files;  // Before their first update.
  LoadTrace import_roots;
  ConstructorTrace trace;
  for (const auto record : std::views::split(records, '\0')) {
    if (record.empty()) continue;
    const std::string_view text(record.begin() + 1, record.end());
    const std::size_t path_offset = record.front() == kUpdateRecord ? std::min(text.find('/'), text.size()) : 0;
    const Path value = text.substr(path_offset);
    if (record.front() == kPackageRecord)
      trace.installed_packages.push_back({value.parent_path(), std::strtoull(value.filename().c_str(), nullptr, 10)});
    const Path path = normalize_path(value);
    if (installed_files.contains(path)) continue;
    if (record.front() == kReadRecord) read_paths.insert(path);
    if (record.front() == kWriteRecord) written_paths.insert(path);
    if (const auto fingerprint = decode_file_fingerprint(text.substr(0, path_offset)))
      updated_files.emplace(path, *fingerprint);
    if (record.front() == kMissingRecord) missing_paths.insert(path);
    if (record.front() == kInspectRecord) inspected_paths.insert(path);
    if (record.front() == kImportRootRecord) import_roots.push_back(path / "");
  }
  std::set<std::string> unchanged_paths;
  for (const auto& [path, fingerprint] : updated_files) {
    if (written_paths.insert(path).second && fingerprint.matches(read_file_fingerprint(path, 0)))
      unchanged_paths.insert(path);
  }
  std::ranges::set_difference(read_paths, written_paths, std::back_inserter(trace.loaded_paths));
  std::ranges::move(import_roots, std::back_inserter(trace.loaded_paths));
  std::ranges::copy_if(missing_paths, std::back_inserter(trace.created_paths), has_path);
  written_paths.insert(trace.created_paths.begin(), trace.created_paths.end());
  for (const std::string& path : written_paths) {
    if (!has_path(path)) continue;
    const bool is_existing_file = !missing_paths.contains(path) && !has_path(Path(path) / "");
    const bool is_update = is_existing_file && read_paths.contains(path);
    const char update_prefix = unchanged_paths.contains(path) ? kUnchangedPrefix : kUpdatePrefix;
    trace.loaded_paths.push_back((is_update ? update_prefix : kOutputPrefix) + path);
    // Like a new cache, a refreshed one is only read by the next constructor. Its time can have made it stale.
    if (is_update || (is_existing_file && inspected_paths.contains(path))) trace.created_paths.push_back(path);
  }
  return trace;
}

}  // namespace lomond
