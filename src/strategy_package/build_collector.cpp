#include "strategy_package/build_collector.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <optional>

#include "base/error.h"
#include "base/hash.h"
#include "strategy_package/absolute_paths.h"
#include "strategy_package/build_archive.h"
#include "strategy_package/build_neighbours.h"
#include "strategy_package/elf_library.h"

namespace lomond {
namespace {

// A larger data file stays outside the build, so every machine must have it.
constexpr std::size_t kMaxDataFileSize = 64 << 20;
// The limit for a file that only an absolute path reaches. Each of many scripts can read the file, and gets its own
// copy.
constexpr std::size_t kMaxAbsoluteFileSize = 8 << 20;
// A placeholder has at most this size, unless the constructor has examined its file.
constexpr std::int64_t kMaxPlaceholderSize = 1 << 20;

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

bool has_hidden_name(const Path& path) { return path.filename().native().starts_with('.'); }

bool asks_for_location(std::string_view code) {
  constexpr std::array kPythonNames{"__file__", "__path__",  "__spec__", "__loader__", "co_filename",
                                    "inspect",  "resources", "pkgutil",  "sys.path[",  "argv"};
  constexpr std::array kLibraryNames{"dladdr", "dlinfo"};
  const auto is_named = [code](std::string_view name) { return code.find(name) != code.npos; };
  return is_elf_image(code) ? std::ranges::any_of(kLibraryNames, is_named)
                            : std::ranges::any_of(kPythonNames, is_named);
}

// Returns the string constants of `code` that could be paths.
std::set<std::string_view> list_path_constants(std::string_view code) {
  const bool is_library = is_elf_image(code);
  const std::string delimiters = is_library ? std::string(1, '\0') : "'\"";
  std::set<std::string_view> constants;
  for (std::size_t size = 0; (size = code.find_first_of(delimiters)) != code.npos; code.remove_prefix(size + 1)) {
    const std::string_view text = code.substr(0, size);
    if (text.empty() || std::ranges::any_of(text, [](unsigned char character) { return character < ' '; })) continue;
    if (!is_library || text.find_first_of("./") != text.npos) constants.insert(text);
  }
  return constants;
}

class BuildCollector {
 public:
  explicit BuildCollector(const BuildSources& sources)
      : is_python_(sources.is_python),
        trace_(sources.trace),
        archive_{get_entry_path(sources.path, sources.is_python)},
        installed_files_(archive_.entry_path.parent_path()) {
    add_code_file(archive_.entry_path);
    const std::set<Path> read_paths = list_paths_of(kRead);
    for (const Path& path : read_paths) {
      const bool is_library = is_shared_library(path, read_file_signature(path).value_or(""));
      if (is_library || path.extension() == ".py" || path.extension() == ".pyc") add_code_file(path);
    }
    for (const Path& path : list_paths_of(kModule)) add_code_file(path);
    for (const Path& path : list_declared_paths(trace_)) {
      if (is_within(path, working_directory_)) archive_.working_directory = working_directory_;
      is_code_path(path) ? add_code_file(path) : void(add_file(resolve_links(path, trace_)));
      // No construction shows the path by which a callback reads the file.
      archive_.uses_original_paths |= !is_code_path(path) && !read_paths.contains(resolve_links(path, trace_));
    }
    // Scanning a file can add more.
    for (std::size_t index = 0; index < code_paths_.size(); ++index) scan_code_file(Path(code_paths_[index]));
    for (const Path& text : list_paths_of(kParameter)) add_constant(text.native(), true);
    if (is_python_) store_import_roots();
    add_data_files();
    add_neighbours();
    for (const Path& link : list_paths_of(kLink)) add_link(link);
    find_named_libraries();
    archive_.uses_original_paths |= !list_paths_of(kOriginal).empty() || !absolute_files_.empty() ||
                                    can_spell_original_path(archive_, list_paths_of(kParameter));
  }

  const BuildArchive& get_archive() const { return archive_; }
  const std::vector<Path>& get_incomplete_directories() const { return incomplete_directories_; }

 private:
  using enum TraceKind;

  std::set<Path> list_paths_of(TraceKind kind) const { return list_trace_paths(trace_, kind); }

  bool has_space_for(const Path& path) const { return total_size_ + std::filesystem::file_size(path) <= kMaxBuildSize; }

  // Returns false if the snapshot has the file already.
  bool add_file(const Path& path) {
    if (contents_.contains(path)) return false;
    if (!has_space_for(path)) {
      throw InputError("with {}, the build exceeds the limit of {} MiB; install large files on every machine",
                       path.string(), kMaxBuildSize >> 20);
    }
    archive_.files[path] = contents_[path] = read_file(path);
    total_size_ += contents_[path].size();
    add_file_status(archive_, path);
    return true;
  }

  // The entry keeps its name, which can be that of a link.
  void add_code_file(const Path& given_path) {
    const Path path = given_path == archive_.entry_path ? given_path : resolve_links(given_path, trace_);
    std::error_code ignored;
    if (!contents_.empty() && std::filesystem::equivalent(path, archive_.entry_path, ignored)) return;
    if (add_file(path)) code_paths_.push_back(path);
  }

  void add_constant(std::string_view text, bool can_name_directory) {
    for (const Path& name : Path(text)) constant_names_.insert(name);
    // Of "data/{symbol}.csv", only the directory exists.
    for (Path path = text; path.is_relative() && path.has_filename(); path = path.parent_path()) {
      const Path name = path.filename();
      if (name == "." || name == ".." || is_code_path(name)) break;
      const bool exists = can_name_directory ? has_path(path) : has_regular_file(path);
      if (exists) relative_constants_.insert(resolve_links(normalize_path(path), trace_));
      if (exists || !can_name_directory) break;
    }
  }

  void scan_code_file(const Path& path) {
    const std::string_view code = contents_.at(path);
    if (code.starts_with("PK\3\4")) return;  // A zip file.
    const bool is_source = is_python_ && !is_elf_image(code);
    archive_.is_location_dependent |= asks_for_location(code);
    std::vector<Path> library_directories = read_search_path("LD_LIBRARY_PATH");
    std::ranges::move(list_run_path(code, path.parent_path()), std::back_inserter(library_directories));
    library_directories.push_back(path.parent_path());
    for (const std::string_view text : list_path_constants(code)) {
      if (text.find(".so") != text.npos) {
        for (const Path& directory : library_directories) add_named_library(normalize_path(directory / text));
      }
      add_constant(text, is_source);
    }
  }

  // A library of that name which the constructor has loaded takes precedence.
  void add_named_library(const Path& path) {
    if (std::ranges::count(code_paths_, path.filename(), [](const Path& other) { return other.filename(); }) > 0)
      return;
    if (is_elf_image(read_file_signature(path).value_or("")) && !installed_files_.contains(path)) add_code_file(path);
  }

  void store_import_roots() {
    for (const Path& root : read_search_path("PYTHONPATH")) {
      const bool is_in_zip_file = std::ranges::any_of(code_paths_, std::bind_front(is_within, root));
      if (root != archive_.entry_path.parent_path() && (is_in_zip_file || archive_.has_file_within(root)))
        archive_.import_roots.push_back(root);
    }
  }

  // Whether `path` lies in a hidden directory other than those above the code. A home directory has credentials there.
  bool is_in_hidden_directory(const Path& path) const {
    const Path directory = path.parent_path().lexically_relative(archive_.entry_path.parent_path());
    return std::ranges::any_of(
        directory, [](const Path& name) { return name.native().starts_with('.') && name != "." && name != ".."; });
  }

  // Near are the paths below the parent of a directory with code, or reached from the working directory.
  bool is_near(const Path& path) const {
    if (relative_paths_.contains(path)) return true;
    return archive_.is_location_dependent && is_near_code(path);
  }

  bool is_near_code(const Path& path) const {
    return std::ranges::any_of(near_directories_, [&](const Path& directory) { return is_within(path, directory); }) &&
           !is_in_hidden_directory(path) && (!has_hidden_name(path) || code_directories_.contains(path.parent_path()));
  }

  // Whether the modes of the file, or of a directory above it that has no code, admit fewer readers than the entry's.
  bool is_restricted(const Path& path) const {
    using enum std::filesystem::perms;
    const auto readers = std::filesystem::status(archive_.entry_path).permissions() & (group_read | others_read);
    for (Path part = path; !is_within(archive_.entry_path, part); part = part.parent_path()) {
      if ((std::filesystem::status(part).permissions() & readers) != readers) return true;
    }
    return false;
  }

  // A bundle contains the snapshot. Credentials are usually hidden, or have a restrictive mode.
  bool is_secret(const Path& path) const {
    using enum std::filesystem::perms;
    if (archive_.is_location_dependent && is_near_code(path)) return false;
    if (is_restricted(path) || has_hidden_name(path)) return true;
    const bool is_private = (std::filesystem::status(path).permissions() & (group_read | others_read)) == none;
    if (relative_paths_.contains(path) || is_near_code(path)) return is_private && is_in_hidden_directory(path);
    const auto is_hidden_link = [&](const Path& link) {
      return (has_hidden_name(link) || is_in_hidden_directory(link)) && has_path(link) &&
             is_within(path, std::filesystem::canonical(link));
    };
    return is_private || is_in_hidden_directory(path) || std::ranges::any_of(list_paths_of(kLink), is_hidden_link);
  }

  bool is_listed_by_import(const Path& directory) const {
    return is_python_ && !relative_paths_.contains(directory) &&
           (code_directories_.contains(directory) || has_trace_entry(trace_, kImportRoot, directory));
  }

  // The code may reach any path from its own location, so one that the snapshot lacks leads to the original.
  void add_external_path(const Path& path) {
    const bool is_reachable = archive_.is_location_dependent || relative_paths_.contains(path);
    const auto is_ancestor = [&](const Path& other) { return is_within(path, other); };
    const bool is_private = is_in_hidden_directory(path) && std::ranges::none_of(code_directories_, is_ancestor) &&
                            !(relative_paths_.contains(path) && has_regular_file(path));
    if (is_reachable && !is_private && !archive_.has_file_within(path) &&
        std::ranges::none_of(archive_.external_paths, is_ancestor))
      archive_.external_paths.insert(path);
  }

  void add_data_files() {
    for (const Path& path : code_paths_) {
      const Path directory = *code_directories_.insert(path.parent_path()).first;
      near_directories_.insert(directory.parent_path().has_filename() ? directory.parent_path() : directory);
    }
    for (const Path& link : list_paths_of(kLink)) {
      if (is_near(link) && has_path(link)) near_directories_.insert(std::filesystem::canonical(link));
    }
    for (const Path& root : list_paths_of(kImportRoot)) {
      if (installed_files_.contains(root) && is_near(root) && has_path(root)) add_external_path(root);
    }
    const std::set<Path> outputs = list_paths_of(kChanged);
    archive_.writable_paths = list_paths_of(kWritable);
    std::vector<Path> omitted_paths;
    for (const Path& path : list_paths_of(kRead)) {
      if (contents_.contains(path) || !read_file_signature(path)) continue;
      const std::size_t size = std::filesystem::file_size(path);
      if (path.native().ends_with("-wal")) {  // It is valid only together with its database, which precedes it.
        const bool has_database = contents_.contains(path.native().substr(0, path.native().size() - 4));
        has_database ? void(add_file(path)) : omitted_paths.push_back(path);
      } else if (is_secret(path)) {
        omitted_paths.push_back(path);
      } else if (is_near(path) && size <= kMaxDataFileSize && has_space_for(path)) {
        add_file(path);
      } else if (size <= kMaxAbsoluteFileSize && has_space_for(path) && !outputs.contains(path)) {
        add_file(*absolute_files_.insert(path).first);
      } else {
        omitted_paths.push_back(path);
      }
    }
    for (const Path& directory : list_paths_of(kListed)) {
      if (is_listed_by_import(directory)) continue;
      const auto is_inside = [&](const Path& path) { return is_within(path, directory); };
      if (archive_.has_file_within(directory) && std::ranges::none_of(code_paths_, is_inside) &&
          std::ranges::none_of(outputs, is_inside) && list_paths(directory).size() <= kMaxNamedEntryCount) {
        archive_.listed_directories.insert(directory);
      } else if (!is_near(directory)) {
        add_external_path(directory);
      }
    }
    for (const Path& path : omitted_paths) add_external_path(path);
    std::erase_if(archive_.writable_paths, [&](const Path& path) { return !contents_.contains(path); });
  }

  void add_neighbours() {
    const std::set<Path> outputs = list_paths_of(kChanged);
    const std::set<Path> examined_paths = list_paths_of(kExamined);
    NeighbourCollector neighbours(archive_, installed_files_, constant_names_, outputs);
    std::vector<Path> directories;
    std::erase_if(relative_constants_, [&](const Path& path) {
      return installed_files_.contains(path) || is_run_directory(path) || outputs.contains(path);
    });
    for (const Path& path : relative_constants_) {
      neighbours.add_path(path);
      if (has_path(path / "")) directories.push_back(path);
    }
    const auto is_used = [&](const Path& path) { return path != working_directory_ && !outputs.contains(path); };
    const auto needs_directory = [&](const Path& path) { return path.parent_path() != working_directory_; };
    const std::set<Path> listed_directories = list_paths_of(kListed);
    if (!relative_constants_.empty() || std::ranges::any_of(relative_paths_, [&](const Path& path) {
          return is_used(path) ||
                 (path == working_directory_ ? listed_directories.contains(path) : needs_directory(path));
        }))
      archive_.working_directory = working_directory_;
    for (const Path& path : examined_paths) {
      if (is_near(path) && (is_used(path) || !archive_.working_directory.empty() || archive_.is_location_dependent)) {
        neighbours.add_path(path);
      } else if (has_regular_file(path)) {
        add_external_path(path);
      }
    }
    for (const Path& path : outputs) {
      if (is_near(path) && (archive_.is_location_dependent || needs_directory(path)))
        neighbours.add_path(path.parent_path());
    }
    for (const Path& directory : listed_directories) {
      if (is_near(directory) && !is_listed_by_import(directory) && !is_run_directory(directory))
        neighbours.add_entries(directory);
    }
    for (const Path& directory : archive_.listed_directories) {
      for (const Path& path : list_paths(directory)) neighbours.add_path(path);
    }
    if (archive_.is_location_dependent) {
      for (const auto& [path, content] : archive_.files) {
        if (!absolute_files_.contains(path) && !path.native().ends_with("-wal"))
          directories.push_back(path.parent_path());
      }
      for (const Path& directory : code_directories_) {
        if (directory.parent_path().has_filename()) neighbours.add_entries(directory.parent_path(), true);
      }
      std::ranges::copy_if(archive_.directories, std::back_inserter(directories), [&](const Path& path) {
        return constant_names_.contains(path.filename()) && !archive_.has_file_within(path);
      });
    }
    for (const auto& [link, target] : archive_.links) {
      if (constant_names_.contains(link.filename()) && archive_.directories.contains(target))
        directories.push_back(target);
    }
    incomplete_directories_ = neighbours.add_trees(std::move(directories));
    for (const Path& path : archive_.external_paths) {
      for (std::set<Path>* paths : {&archive_.placeholders, &archive_.directories})
        std::erase_if(*paths, [&](const Path& other) { return is_within(other, path); });
    }
    for (const Path& path : archive_.placeholders) {
      std::int64_t& size = archive_.statuses[path].size;
      if (!examined_paths.contains(path)) size = std::min(size, kMaxPlaceholderSize);
    }
  }

  void add_link(const Path& link) {
    if (!has_path(link) || link == archive_.entry_path) return;
    const Path target = std::filesystem::canonical(link);
    if (!archive_.has_file_within(target) && !archive_.placeholders.contains(target) &&
        !archive_.directories.contains(target) && !archive_.external_paths.contains(target))
      return;
    if (is_within(archive_.entry_path.parent_path(), target) && !is_near(link)) return;
    const bool is_relative = !archive_.working_directory.empty() && is_within(link, working_directory_);
    if (!archive_.has_file_within(target) && !is_near(link) && !is_near_code(link) && !is_relative) return;
    archive_.links[link] = target;
    for (std::set<Path>* paths : {&archive_.placeholders, &archive_.directories})
      std::erase_if(*paths, [&](const Path& other) { return is_within(other, link); });
  }

  bool is_in_code(std::string_view text) const {
    return std::ranges::any_of(code_paths_, [&](const Path& path) {
      return !is_elf_image(contents_.at(path)) && contents_.at(path).find(text) != text.npos;
    });
  }

  // The dynamic linker would find the originals of these.
  void find_named_libraries() {
    std::vector<Path> directories = read_search_path("LD_LIBRARY_PATH");
    std::set<std::string> needed_names;
    for (const Path& path : code_paths_) {
      std::ranges::move(list_run_path(contents_.at(path), "/$ORIGIN"), std::back_inserter(directories));
      std::ranges::move(list_needed_libraries(contents_.at(path)), std::inserter(needed_names, needed_names.end()));
    }
    const auto add_library = [&](const Path& path, const Path& target) {
      if (!contents_.contains(target) || !is_elf_image(contents_.at(target)) || path == archive_.entry_path) return;
      const bool is_needed = needed_names.contains(path.filename());
      const bool is_searched = !archive_.is_location_dependent ||
                               std::ranges::count(directories, path.parent_path()) > 0 ||
                               has_trace_entry(trace_, kParameter, path) || is_in_code(path.parent_path().native());
      if (is_needed ? is_python_ || is_searched : is_searched && !is_python_extension(contents_.at(target)))
        archive_.library_paths.insert(path);
    };
    for (const Path& path : code_paths_) add_library(path, path);
    for (const auto& [path, target] : archive_.links) add_library(path, target);
  }

  bool is_python_;
  LoadTrace trace_;
  BuildArchive archive_;
  InstalledFiles installed_files_;
  Path working_directory_ = normalize_path(".");
  std::set<Path> relative_paths_ = list_paths_of(kRelative);
  std::set<Path> code_directories_;
  std::set<Path> near_directories_;
  std::set<Path> absolute_files_;      // The data files that are not near the code.
  std::set<Path> relative_constants_;  // The existing paths that constants name from the working directory.
  std::vector<Path> incomplete_directories_;
  std::map<Path, std::string> contents_;
  std::vector<Path> code_paths_;
  std::set<Path> constant_names_;  // The components of the string constants and parameters.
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
  if (archive.files.size() == 1 && !archive.is_location_dependent && archive.working_directory.empty()) {
    return make_single_file(std::string(archive.files.at(archive.entry_path)));
  }
  const std::string_view extension = sources.is_python ? kPythonArchiveExtension : kLibraryArchiveExtension;
  return {format_build_name(sources.path, hash_build_archive(archive), extension), encode_build_archive(archive),
          collector.get_incomplete_directories()};
}

}  // namespace lomond
