#include "strategy_package/build_archive.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <sstream>

#include "base/error.h"
#include "base/hash.h"
#include "io/mapped_file.h"
#include "strategy_package/elf_library.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constexpr std::string_view kArchiveHeaderPrefix = "lomond build, version ";
constexpr std::string_view kArchiveHeaderVersion1 = "lomond python build, version 1\n";

// The keys of the sets that the hash does not cover. The last two are those of versions 2 to 5.
constexpr std::array<std::pair<std::string_view, std::set<Path> BuildArchive::*>, 8> kPathSetKeys{{
    {"placeholder", &BuildArchive::placeholders},
    {"empty_directory", &BuildArchive::directories},
    {"external", &BuildArchive::external_paths},
    {"writable", &BuildArchive::writable_paths},
    {"named_library", &BuildArchive::library_paths},
    {"listed", &BuildArchive::listed_directories},
    {"omitted", &BuildArchive::placeholders},
    {"omitted_directory", &BuildArchive::directories},
}};

using ArchiveEntries = std::vector<std::pair<std::string_view, std::string_view>>;

ArchiveEntries split_archive_entries(std::string_view content, const Path& path) {
  ArchiveEntries entries;
  while (!content.empty()) {
    const std::string_view line = content.substr(0, content.find('\n'));
    const std::string_view digits = line.substr(line.rfind(' ') + 1);
    std::size_t size = 0;
    const auto [end, status] = std::from_chars(digits.begin(), digits.end(), size);
    const std::size_t remaining_size = content.size() - line.size();
    if (status != std::errc() || end != digits.end() || remaining_size < 2 || size > remaining_size - 2) {
      throw InputError("{} is damaged after {} entries", path.string(), entries.size());
    }
    entries.emplace_back(line.substr(0, line.rfind(' ')), content.substr(line.size() + 1, size));
    content.remove_prefix(line.size() + size + 2);
  }
  return entries;
}

void write_archive_entry(const auto& write_text, std::string_view key, std::string_view value) {
  write_text(fmt::format("{} {}\n", key, value.size()));
  write_text(value);
  write_text("\n");
}

void write_hashed_entries(const auto& write_text, const BuildArchive& archive) {
  const auto write_path = [&](std::string_view key, const Path& path) {
    write_archive_entry(write_text, key, path.lexically_relative(archive.entry_path.parent_path()).native());
  };
  write_path("entry", archive.entry_path);
  for (const Path& root : archive.import_roots) write_path("import_root", root);
  for (const auto& [path, file_content] : archive.files) {
    write_path("file", path);
    write_archive_entry(write_text, "content", file_content);
  }
  if (archive.version < 6) return;
  for (const auto& [path, target] : archive.links) {
    if (!archive.has_file_within(target)) continue;
    write_path("path", path);
    write_path("link_to", target);
  }
}

// Version 1 has paths below an unnamed import root. A module that PYTHONPATH has is located there, beside its data.
BuildArchive convert_archive_version_1(const ArchiveEntries& entries, const Path& path) {
  const Path directory = "/" / path.filename();
  BuildArchive archive{
      .entry_path = directory / "__strategy__.py", .import_roots = read_search_path("PYTHONPATH"), .version = 1};
  for (const auto& [key, content] : entries) {
    const Path name = key == "<script>" ? archive.entry_path.filename() : Path(key);
    const auto root = std::ranges::find_if(archive.import_roots, [&](const Path& candidate) {
      return !name.empty() && has_path(candidate / *name.begin());
    });
    archive.files[normalize_path((root == archive.import_roots.end() ? directory : *root) / name)] = content;
  }
  return archive;
}

FileStatus decode_file_status(std::string_view text, const Path& path) {
  FileStatus status;
  std::int64_t seconds = 0;
  if (!(std::istringstream(std::string(text)) >> status.mode >> status.size >> seconds >> status.modification_time))
    throw InputError("{} is damaged: it has the invalid status {:?}", path.string(), text);
  status.modification_time += seconds * kSecond;
  return status;
}

BuildArchive decode_archive_entries(const ArchiveEntries& entries, const Path& path, int version) {
  BuildArchive archive{.version = version};
  Path directory = "/";
  Path subject_path;
  for (const auto& [key, value] : entries) {
    if (key == "content" && !subject_path.empty()) archive.files[subject_path] = value;
    if (key == "status") archive.statuses[subject_path] = decode_file_status(value, path);
    if (key == "content" || key == "status" || key == "fingerprint" || key == "omitted_trees") continue;
    const Path value_path = normalize_path(directory / value);
    const auto* path_set = std::ranges::find(kPathSetKeys, key, [](const auto& entry) { return entry.first; });
    if (path_set != kPathSetKeys.end()) {
      (archive.*path_set->second).insert(value_path);
    } else if (key == "directory" || key == "location") {
      directory = value_path;
      archive.is_location_dependent = key == "location";
    } else if (key == "path" || key == "file") {
      subject_path = value_path;
    } else if (key == "link_to" || key == "alias_of") {
      archive.links[subject_path] = value_path;
    } else if (key == "output") {
      archive.writable_paths.insert(value_path);
    } else if (key == "uses_original_paths") {
      archive.uses_original_paths = true;
    } else if (key == "working_directory") {
      archive.working_directory = value_path;
    } else if (key == "entry") {
      archive.entry_path = value_path;
    } else if (key == "import_root") {
      archive.import_roots.push_back(value_path);
    } else {
      throw InputError("{} is damaged: it has the unexpected key {:?}", path.string(), key);
    }
  }
  return archive;
}

}  // namespace

bool BuildArchive::has_file_within(const Path& directory) const {
  const auto file = files.lower_bound(directory);
  return file != files.end() && is_within(file->first, directory);
}

bool is_build_archive(const Path& path) {
  return path.extension() == kPythonArchiveExtension || path.extension() == kLibraryArchiveExtension;
}

bool is_python_build(const Path& path) {
  return path.extension() == ".py" || path.extension() == kPythonArchiveExtension;
}

std::string encode_build_archive(const BuildArchive& archive) {
  const Path directory = archive.entry_path.parent_path();
  std::string content = fmt::format("{}{}\n", kArchiveHeaderPrefix, archive.version);
  const auto append_text = [&](std::string_view text) { content += text; };
  write_archive_entry(append_text, archive.is_location_dependent ? "location" : "directory", directory.native());
  const auto append_path = [&](std::string_view key, const Path& path) {
    write_archive_entry(append_text, key, path.lexically_relative(directory).native());
  };
  if (!archive.working_directory.empty()) append_path("working_directory", archive.working_directory);
  if (archive.uses_original_paths) write_archive_entry(append_text, "uses_original_paths", "");
  for (const auto& [key, member] : std::span(kPathSetKeys).first(6)) {
    for (const Path& path : archive.*member) append_path(key, path);
  }
  for (const auto& [path, target] : archive.links) {
    if (archive.has_file_within(target)) continue;
    append_path("path", path);
    append_path("link_to", target);
  }
  for (const auto& [path, status] : archive.statuses) {
    append_path("path", path);
    write_archive_entry(append_text, "status",
                        fmt::format("{} {} {} {}", status.mode, status.size, status.modification_time / kSecond,
                                    status.modification_time % kSecond));
  }
  write_hashed_entries(append_text, archive);
  return content;
}

BuildArchive decode_build_archive(std::string_view content, const Path& path) {
  int version = content.starts_with(kArchiveHeaderVersion1) ? 1 : 0;
  for (int candidate = 2; candidate <= BuildArchive().version; ++candidate) {
    if (content.starts_with(fmt::format("{}{}\n", kArchiveHeaderPrefix, candidate))) version = candidate;
  }
  if (version == 0) throw InputError("{} is not a build of format version 1 to 8", path.string());
  const ArchiveEntries entries = split_archive_entries(content.substr(content.find('\n') + 1), path);
  BuildArchive archive =
      version == 1 ? convert_archive_version_1(entries, path) : decode_archive_entries(entries, path, version);
  if (!archive.files.contains(archive.entry_path)) {
    throw InputError("{} is damaged: it has no script or library", path.string());
  }
  return archive;
}

std::vector<std::string_view> split_build(std::string_view content, const Path& path) try {
  constexpr std::size_t kMinPartSize = 4 << 10;
  if (!is_build_archive(path)) return {content};
  std::vector<std::string_view> parts;
  const char* start = content.data();
  for (const auto& [key, value] : split_archive_entries(content.substr(content.find('\n') + 1), path)) {
    if (value.size() < kMinPartSize) continue;
    parts.insert(parts.end(), {std::string_view(start, value.data()), value});
    start = value.data() + value.size();
  }
  parts.emplace_back(start, content.data() + content.size());
  return parts;
} catch (const InputError&) {
  return {content};  // Its loader reports the damage.
}

void convert_earlier_archive(BuildArchive& archive) {
  if (archive.version >= 6) return;
  // A file was stored under the path that the constructor used, and its canonical path was an alias of that.
  for (const auto& [canonical_path, path] : std::exchange(archive.links, {})) {
    if (!archive.files.contains(path) || is_code_path(path)) continue;
    archive.files[canonical_path] = archive.files.extract(path).mapped();
    archive.links[path] = canonical_path;
  }
  for (const auto& [path, content] : archive.files) {
    if (archive.version == 1) {
      for (const Path& neighbour : list_paths(path.parent_path())) archive.placeholders.insert(neighbour);
    }
    if (is_elf_image(content) && !is_python_extension(content) && path != archive.entry_path)
      archive.library_paths.insert(path);
  }
  std::erase_if(archive.placeholders, [&](const Path& path) {
    return archive.files.contains(path) || archive.writable_paths.contains(path) || path.extension() == ".py";
  });
  for (std::set<Path>* paths : {&archive.placeholders, &archive.directories}) {
    std::erase_if(*paths,
                  [&](const Path& path) { return has_path(path) && archive.external_paths.insert(path).second; });
  }
  for (const Path& path : archive.placeholders) archive.statuses.try_emplace(path, FileStatus{.size = 1});
  std::erase_if(archive.external_paths, [](const Path& path) { return path.filename() == "__pycache__"; });
}

std::uint64_t hash_build_archive(const BuildArchive& archive) {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  const auto hash_text = [&](std::string_view text) { XXH3_64bits_update(&state, text.data(), text.size()); };
  if (archive.is_location_dependent) hash_text(archive.entry_path.native());
  write_hashed_entries(hash_text, archive);
  return XXH3_64bits_digest(&state);
}

bool has_named_hash(const Path& path, std::string_view content) {
  const auto is_named = [&](std::uint64_t hash) {
    return path.filename().native().find(fmt::format("-{:016x}", hash)) != std::string::npos;
  };
  // An archive of version 1, or one that a spec names, is hashed like a single file.
  if (is_named(hash_bytes(to_bytes(content)))) return true;
  try {
    return is_build_archive(path) && is_named(hash_build_archive(decode_build_archive(content, path)));
  } catch (const InputError&) {
    return false;
  }
}

void check_run_build(const Path& path) {
  if (!has_named_hash(path, MappedFile(path).get_content()))
    throw Error("the build {} is damaged: it does not have the hash in its name", path.string());
}

}  // namespace lomond
