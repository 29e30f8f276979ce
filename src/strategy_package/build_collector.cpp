#include "strategy_package/build_collector.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "base/error.h"
#include "base/hash.h"
#include "strategy_package/build_archive.h"
#include "strategy_package/elf_library.h"
#include "strategy_package/mapped_file.h"
#include "strategy_package/python_imports.h"

namespace lomond {
namespace {

// A larger data file stays outside the build, so every machine must have it.
constexpr std::size_t kMaxDataFileSize = 64 << 20;
// A parent directory with more entries, such as /tmp, is not taken for part of a project.
constexpr std::size_t kMaxParentEntryCount = 1000;
// Of the entries in omitted directories: those that a script names, and all others. Each build of a run reads them.
constexpr std::size_t kMaxNamedTreeEntryCount = 20'000;
constexpr std::size_t kMaxOtherTreeEntryCount = 2'000;

std::string format_build_name(const Path& path, std::uint64_t hash, std::string_view extension) {
  return fmt::format("{}-{:016x}{}", path.stem().string(), hash, extension);
}

// Returns the first bytes of a regular file, or nullopt if `path` is none or is unreadable.
std::optional<std::string> read_file_signature(const Path& path) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return std::nullopt;
  std::ifstream file(path);
  if (!file) return std::nullopt;
  std::string signature(4, '\0');
  file.read(signature.data(), std::ssize(signature));
  return signature;
}

// Returns the zip file or wheel that an entry of sys.path names or lies in.
std::optional<Path> find_zip_file(Path import_root) {
  while (import_root.has_filename() && !has_path(import_root)) import_root = import_root.parent_path();
  return read_file_signature(import_root) == "PK\3\4" ? std::optional(import_root) : std::nullopt;
}

// Whether the central directory of the zip file lists a Python module.
bool has_python_member(const Path& zip_path) {
  constexpr std::size_t kEndRecordSize = 22, kDirectorySizeOffset = 12, kZip64RecordsSize = 76;
  constexpr std::size_t kEntrySize = 46, kNameSizeOffset = 28;
  const MappedFile file(zip_path);
  const std::string_view content = file.get_content();
  if (content.size() < kEndRecordSize) return false;
  const std::size_t end_offset = content.rfind("PK\5\6", content.size() - kEndRecordSize);
  if (end_offset == content.npos) return false;
  std::uint32_t directory_size = 0;
  std::memcpy(&directory_size, &content[end_offset + kDirectorySizeOffset], sizeof(directory_size));
  std::size_t offset = end_offset - std::min(end_offset, directory_size + kZip64RecordsSize);
  for (; (offset = content.find("PK\1\2", offset)) != content.npos && offset + kEntrySize <= end_offset; ++offset) {
    std::uint16_t name_size = 0;
    std::memcpy(&name_size, &content[offset + kNameSizeOffset], sizeof(name_size));
    const std::string_view name = content.substr(offset + kEntrySize, name_size);
    if (name.ends_with(".py") || name.ends_with(".pyc")) return true;
  }
  return false;
}

// Whether a string constant that names `path` could be meant for sys.path.
bool is_possible_import_root(const Path& path) {
  if (has_path(path / "")) return true;
  if (path.extension() != ".zip" && path.extension() != ".whl") return false;
  const std::optional<Path> zip_path = find_zip_file(path);
  return zip_path && has_python_member(*zip_path);
}

bool asks_for_location(std::string_view code) {
  constexpr std::array kPythonNames{"__file__", "__path__",  "__spec__", "__loader__", "co_filename",
                                    "inspect",  "resources", "pkgutil",  "sys.path[",  "argv"};
  constexpr std::array kLibraryNames{"dladdr", "dlinfo"};
  const auto is_named = [code](std::string_view name) { return code.find(name) != code.npos; };
  return is_elf_image(code) ? std::ranges::any_of(kLibraryNames, is_named)
                            : std::ranges::any_of(kPythonNames, is_named);
}

// Returns the string constants of `code` that could be paths: of libraries, if `code` is a library itself.
std::set<std::string_view> list_path_constants(std::string_view code) {
  const bool is_library = is_elf_image(code);
  const std::string delimiters = is_library ? std::string(1, '\0') : "'\"";
  std::set<std::string_view> constants;
  for (std::size_t size = 0; (size = code.find_first_of(delimiters)) != code.npos; code.remove_prefix(size + 1)) {
    const std::string_view text = code.substr(0, size);
    if (text.empty() || std::ranges::any_of(text, [](unsigned char character) { return character < ' '; })) continue;
    if (!is_library || text.find(".so") != text.npos) constants.insert(text);
  }
  return constants;
}

class BuildCollector {
 public:
  explicit BuildCollector(const BuildSources& sources)
      : is_python_(sources.is_python),
        archive_{get_entry_path(sources.path, sources.is_python)},
        installed_files_(archive_.entry_path.parent_path()) {
    add_code_file(archive_.entry_path);
    std::vector<Path> data_paths;
    std::vector<Path> output_paths;
    std::vector<Path> updated_paths;
    std::vector<Path> unchanged_paths;
    for (const std::string& entry : sources.trace) {
      if (is_write_entry(entry)) {
        (entry.front() == kOutputPrefix ? output_paths : updated_paths).emplace_back(entry.substr(1));
        if (entry.front() == kUnchangedPrefix) unchanged_paths.push_back(updated_paths.back());
      } else if (const Path path = entry; !path.has_filename()) {
        add_import_root(path.parent_path());
      } else if (const auto signature = read_file_signature(path)) {
        const bool is_code = is_elf_image(*signature) || path.extension() == ".py" || path.extension() == ".pyc";
        is_code ? add_code_file(path) : data_paths.push_back(path);
      }
    }
    if (is_python_) {
      add_import_root(archive_.entry_path.parent_path());
      for (const Path& root : read_search_path("PYTHONPATH")) add_import_root(root);
      for (const std::string_view content : sources.parameter_files) modules_.find_pickle_imports(content);
    }
    // Scanning a file can add more.
    for (std::size_t index = 0; index < code_paths_.size(); ++index) scan_code_file(Path(code_paths_[index]));
    if (is_python_) store_import_roots();
    if (archive_.is_location_dependent) add_surroundings(data_paths, output_paths, unchanged_paths);
    index_omitted_directories();
    // A strategy that uses the content of an omitted file needs the real one, with its real status.
    for (const Path& path : data_paths) erase_omitted_status(path);
    for (const Path& path : updated_paths) erase_omitted_status(path);
  }

  const BuildArchive& get_archive() const { return archive_; }

 private:
  bool has_space_for(const Path& path) const { return total_size_ + std::filesystem::file_size(path) <= kMaxBuildSize; }

  void add_file(const Path& path) {
    archive_.files[path] = contents_[path] = read_file(path);
    total_size_ += contents_[path].size();
    add_status(path);
    if (const Path canonical_path = std::filesystem::weakly_canonical(path); canonical_path != path) {
      archive_.aliases.emplace(canonical_path, path);
      add_status(canonical_path);
    }
  }

  void add_status(const Path& path) {
    if (const std::optional<FileStatus> status = read_file_status(path)) archive_.statuses.emplace(path, *status);
  }

  void erase_omitted_status(const Path& path) {
    if (archive_.omitted_paths.contains(path) && !archive_.aliases.contains(path)) archive_.statuses.erase(path);
  }

  void add_code_file(const Path& path) {
    if (contents_.contains(path)) return;
    if (!has_space_for(path)) {
      throw InputError("with {}, the build exceeds the limit of {} MiB; install large libraries on every machine",
                       path.string(), kMaxBuildSize >> 20);
    }
    add_file(path);
    code_paths_.push_back(path);
  }

  void add_import_root(const Path& directory) {
    if (installed_files_.contains(directory)) return;
    if (const std::optional<Path> zip_path = find_zip_file(directory)) {
      add_code_file(*zip_path);
    } else {
      modules_.add_root(directory);
    }
  }

  void scan_code_file(const Path& path) {
    const std::string_view code = contents_.at(path);
    if (find_zip_file(path)) return;
    const bool is_source = is_python_ && !is_elf_image(code);
    archive_.is_location_dependent |= asks_for_location(code);
    std::vector<Path> library_directories = read_search_path("LD_LIBRARY_PATH");
    std::ranges::move(list_run_path(code, path.parent_path()), std::back_inserter(library_directories));
    library_directories.push_back(path.parent_path());
    const bool changes_import_roots = is_source && code.find("sys.path") != code.npos;
    for (const std::string_view text : list_path_constants(code)) {
      if (text.find(".so") != text.npos) {
        for (const Path& directory : library_directories) add_named_library(normalize_path(directory / text));
      }
      if (!is_source) continue;
      for (const Path& name : Path(text)) constant_names_.insert(name);
      const Path named_path = normalize_path(path.parent_path() / text);
      if (is_pickle(read_file_signature(named_path).value_or("")) && has_space_for(named_path)) {
        modules_.find_pickle_imports(read_file(named_path));
      } else if (changes_import_roots) {
        for (const Path& root : {named_path, normalize_path(path.parent_path() / ".." / text)}) {
          if (root.has_filename() && is_possible_import_root(root)) add_import_root(root);
        }
      }
    }
    if (is_source) modules_.find_source_imports(code, path.parent_path());
  }

  // A library of that name which the constructor has loaded takes precedence.
  void add_named_library(const Path& path) {
    if (std::ranges::count(code_paths_, path.filename(), [](const Path& other) { return other.filename(); }) > 0)
      return;
    if (is_elf_image(read_file_signature(path).value_or("")) && !installed_files_.contains(path)) add_code_file(path);
  }

  bool has_file_within(const Path& directory) const {
    const auto file = archive_.files.lower_bound(directory);
    return file != archive_.files.end() && is_within(file->first, directory);
  }

  void store_import_roots() {
    for (const Path& root : read_search_path("PYTHONPATH")) {
      if (root != archive_.entry_path.parent_path() && has_file_within(find_zip_file(root).value_or(root)))
        archive_.import_roots.push_back(root);
    }
  }

  // Adds those of data_paths that are near the code, and the names of the files that are left out. Hidden files stay
  // out unless they are beside the code, because the parent directory can be a home directory with credentials.
  void add_surroundings(const std::vector<Path>& data_paths, const std::vector<Path>& output_paths,
                        const std::vector<Path>& unchanged_paths) {
    std::set<Path> code_directories;
    for (const Path& path : code_paths_) code_directories.insert(path.parent_path());
    std::set<Path> directories = code_directories;
    for (const Path& directory : code_directories) {
      const Path parent = directory.parent_path();
      if (parent.has_filename() && list_paths(parent).size() <= kMaxParentEntryCount) directories.insert(parent);
    }
    const auto is_near_code = [&](const Path& path) {
      const auto is_hidden = [](const Path& name) { return name.native().starts_with('.'); };
      return code_directories.contains(path.parent_path()) ||
             std::ranges::any_of(code_directories, [&](const Path& base) {
               const Path parent = base.parent_path().has_filename() ? base.parent_path() : base;
               return std::ranges::none_of(path.lexically_relative(is_within(path, base) ? base : parent), is_hidden);
             });
    };
    for (const Path& path : data_paths) {
      if (contents_.contains(path) || !is_near_code(path)) continue;
      if (std::filesystem::file_size(path) <= kMaxDataFileSize && has_space_for(path)) add_file(path);
      directories.insert(path.parent_path());
    }
    std::ranges::copy_if(output_paths, std::inserter(archive_.output_paths, archive_.output_paths.end()), is_near_code);
    for (const Path& path : unchanged_paths) {
      // An empty file is a lock or a log.
      if (const auto status = read_file_status(path); status && status->size > 0 && is_near_code(path))
        archive_.fingerprints.emplace(path, read_file_fingerprint(path));
    }
    // A subdirectory sorts after its parent, so the loop reaches those that it inserts.
    for (const Path& directory : directories) {
      add_status(directory);
      for (const Path& path : list_paths(directory)) {
        if (has_file_within(path)) {
          directories.insert(path);
        } else if (is_near_code(path) && has_path(path)) {
          archive_.omitted_paths.insert(path);
          if (!archive_.has_output_within(path)) add_status(path);
          if (std::filesystem::is_directory(std::filesystem::symlink_status(path)))
            archive_.omitted_directories.insert(path);
        }
      }
    }
  }

  void index_omitted_directories() {
    std::vector<Path> named_directories;
    std::vector<Path> other_directories;
    for (const Path& path : archive_.omitted_paths) {
      if (has_path(path / ""))
        (constant_names_.contains(path.filename()) ? named_directories : other_directories).push_back(path);
    }
    std::ranges::stable_partition(other_directories,
                                  [&](const Path& path) { return is_within(path, archive_.entry_path.parent_path()); });
    archive_.omitted_trees.add_trees(named_directories, kMaxNamedTreeEntryCount);
    archive_.omitted_trees.add_trees(other_directories, kMaxOtherTreeEntryCount);
  }

  bool is_python_;
  BuildArchive archive_;
  InstalledFiles installed_files_;
  ModuleFinder modules_{[this](const Path& path) { add_code_file(path); }};
  std::map<Path, std::string> contents_;
  std::vector<Path> code_paths_;
  std::set<Path> constant_names_;  // The components of the scripts' string constants.
  std::size_t total_size_ = 0;
};

}  // namespace

Path get_entry_path(const Path& path, bool is_python) {
  if (is_python) return std::filesystem::weakly_canonical(std::filesystem::absolute(path));
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path).parent_path()) / path.filename();
}

std::string format_build_name(const Path& path, std::string_view content) {
  return format_build_name(path, hash_bytes(to_bytes(content)), path.extension().native());
}

CollectedBuild collect_build(const BuildSources& sources) {
  const auto make_single_file = [&](std::string content) {
    return CollectedBuild{format_build_name(sources.path, content), std::move(content)};
  };
  if (is_build_archive(sources.path)) return make_single_file(read_file(sources.path));
  const BuildCollector collector(sources);
  const BuildArchive& archive = collector.get_archive();
  if (archive.files.size() == 1 && !archive.is_location_dependent) {
    return make_single_file(std::string(archive.files.at(archive.entry_path)));
  }
  const std::string_view extension = sources.is_python ? kPythonArchiveExtension : kLibraryArchiveExtension;
  return {format_build_name(sources.path, hash_build_archive(archive), extension), encode_build_archive(archive)};
}

}  // namespace lomond
