#include "strategy_package/build_archive.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "base/hash.h"
#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

constexpr std::string_view kArchiveHeader = "lomond build, version 5\n";
constexpr std::string_view kArchiveHeaderVersion4 = "lomond build, version 4\n";
constexpr std::string_view kArchiveHeaderVersion3 = "lomond build, version 3\n";
constexpr std::string_view kArchiveHeaderVersion2 = "lomond build, version 2\n";
constexpr std::string_view kArchiveHeaderVersion1 = "lomond python build, version 1\n";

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
}

// Version 1 has paths below an unnamed import root. A module that PYTHONPATH has is located there, beside its data.
BuildArchive convert_archive_version_1(const ArchiveEntries& entries, const Path& path) {
  const Path directory = "/" / path.filename();
  BuildArchive archive{.entry_path = directory / "__strategy__.py", .import_roots = read_search_path("PYTHONPATH")};
  for (const auto& [key, content] : entries) {
    const Path name = key == "<script>" ? archive.entry_path.filename() : Path(key);
    const auto root = std::ranges::find_if(archive.import_roots, [&](const Path& candidate) {
      return !name.empty() && has_path(candidate / *name.begin());
    });
    archive.files[normalize_path((root == archive.import_roots.end() ? directory : *root) / name)] = content;
  }
  return archive;
}

BuildArchive decode_archive_entries(const ArchiveEntries& entries, const Path& path) {
  BuildArchive archive;
  Path directory = "/";
  Path file_path;
  Path subject_path;
  for (const auto& [key, value] : entries) {
    if (key == "content" && !file_path.empty()) {
      archive.files[file_path] = value;
      continue;
    }
    if (key == "status") {
      const std::optional<FileStatus> status = decode_file_status(value);
      if (!status) throw InputError("{} is damaged: it has the invalid status {:?}", path.string(), value);
      archive.statuses[subject_path] = *status;
      continue;
    }
    if (key == "fingerprint") {
      const std::optional<FileFingerprint> fingerprint = decode_file_fingerprint(value);
      if (!fingerprint) throw InputError("{} is damaged: it has the invalid fingerprint {:?}", path.string(), value);
      archive.fingerprints[subject_path] = *fingerprint;
      continue;
    }
    if (key == "omitted_trees") {
      std::optional<DirectoryIndex> index = DirectoryIndex::decode_hashes(value);
      if (!index) throw InputError("{} is damaged: its entry omitted_trees is invalid", path.string());
      archive.omitted_trees = std::move(*index);
      continue;
    }
    const Path value_path = normalize_path(directory / value);
    if (key == "directory" || key == "location") {
      directory = value_path;
      archive.is_location_dependent = key == "location";
    } else if (key == "omitted") {
      archive.omitted_paths.insert(value_path);
    } else if (key == "omitted_directory") {
      archive.omitted_paths.insert(value_path);
      archive.omitted_directories.insert(value_path);
    } else if (key == "output") {
      archive.output_paths.insert(value_path);
    } else if (key == "path") {
      subject_path = value_path;
    } else if (key == "alias_of") {
      archive.aliases[subject_path] = value_path;
    } else if (key == "entry") {
      archive.entry_path = value_path;
    } else if (key == "import_root") {
      archive.import_roots.push_back(value_path);
    } else if (key == "file") {
      file_path = value_path;
    } else {
      throw InputError("{} is damaged: it has the unexpected key {:?}", path.string(), key);
    }
  }
  return archive;
}

}  // namespace

bool BuildArchive::has_output_within(const Path& path) const {
  const auto output = output_paths.lower_bound(path);
  return output != output_paths.end() && is_within(*output, path);
}

bool is_build_archive(const Path& path) {
  return path.extension() == kPythonArchiveExtension || path.extension() == kLibraryArchiveExtension;
}

bool is_python_build(const Path& path) {
  return path.extension() == ".py" || path.extension() == kPythonArchiveExtension;
}

bool is_build_archive_version_1(std::string_view content) { return content.starts_with(kArchiveHeaderVersion1); }

std::string encode_build_archive(const BuildArchive& archive) {
  const Path directory = archive.entry_path.parent_path();
  std::string content(kArchiveHeader);
  const auto append_text = [&](std::string_view text) { content += text; };
  write_archive_entry(append_text, archive.is_location_dependent ? "location" : "directory", directory.native());
  const auto append_path = [&](std::string_view key, const Path& path) {
    write_archive_entry(append_text, key, path.lexically_relative(directory).native());
  };
  for (const Path& path : archive.omitted_paths)
    append_path(archive.omitted_directories.contains(path) ? "omitted_directory" : "omitted", path);
  for (const Path& path : archive.output_paths) append_path("output", path);
  for (const auto& [path, status] : archive.statuses) {
    append_path("path", path);
    write_archive_entry(append_text, "status", encode_file_status(status));
  }
  for (const auto& [alias, path] : archive.aliases) {
    append_path("path", alias);
    append_path("alias_of", path);
  }
  for (const auto& [path, fingerprint] : archive.fingerprints) {
    append_path("path", path);
    write_archive_entry(append_text, "fingerprint", encode_file_fingerprint(fingerprint));
  }
  if (!archive.omitted_trees.empty())
    write_archive_entry(append_text, "omitted_trees", archive.omitted_trees.encode_hashes());
  write_hashed_entries(append_text, archive);
  return content;
}

BuildArchive decode_build_archive(std::string_view content, const Path& path) {
  const bool is_version_1 = is_build_archive_version_1(content);
  if (!is_version_1 && !content.starts_with(kArchiveHeaderVersion2) && !content.starts_with(kArchiveHeaderVersion3) &&
      !content.starts_with(kArchiveHeaderVersion4) && !content.starts_with(kArchiveHeader)) {
    throw InputError("{} is not a build of format version 1 to 5", path.string());
  }
  const ArchiveEntries entries = split_archive_entries(content.substr(content.find('\n') + 1), path);
  BuildArchive archive =
      is_version_1 ? convert_archive_version_1(entries, path) : decode_archive_entries(entries, path);
  if (!archive.files.contains(archive.entry_path)) {
    throw InputError("{} is damaged: it has no script or library", path.string());
  }
  return archive;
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

}  // namespace lomond
