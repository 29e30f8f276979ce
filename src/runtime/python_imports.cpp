#include "runtime/python_imports.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/error.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxTotalModuleSize = 512 << 20;

bool is_identifier_character(unsigned char character) {
  return std::isalnum(character) != 0 || character == '_' || character >= 0x80;
}

bool is_identifier(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, is_identifier_character);
}

// Module names are written as paths: "signals/fast" for signals.fast. A last component "*" means every submodule.
struct SourceImports {
  std::vector<Path> modules;
  bool has_dynamic_import = false;
};

// Reads import statements at any depth, also inside strings. It skips lines that hold only a comment.
class ImportScanner {
 public:
  // `package` is the base of relative imports.
  ImportScanner(std::string_view source, Path package) : source_(source), package_(std::move(package)) {
    constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
    if (source_.starts_with(kByteOrderMark)) source_.remove_prefix(kByteOrderMark.size());
  }

  SourceImports scan_source() {
    while (!token_.empty()) {
      if (accept_token("from")) {
        scan_from_statement();
      } else if (accept_token("import")) {
        scan_name_list({});
      } else {
        take_token();
      }
    }
    return std::move(imports_);
  }

 private:
  void scan_from_statement() {
    Path parent;
    if (accept_token(".")) parent = package_;
    while (accept_token(".")) parent = parent.parent_path();
    parent = scan_dotted_name(parent);
    if (!accept_token("import")) return;
    is_in_parentheses_ = token_ == "(";
    accept_token("(");
    if (accept_token("*")) imports_.modules.push_back(parent / "*");
    scan_name_list(parent);
    is_in_parentheses_ = false;
  }

  void scan_name_list(const Path& parent) {
    do {
      imports_.modules.push_back(scan_dotted_name(parent));
      if (accept_token("as")) take_token();
    } while (accept_token(","));
  }

  Path scan_dotted_name(Path name) {
    while (is_identifier(token_) && token_ != "import") {
      name /= take_token();
      if (!accept_token(".")) break;
    }
    return name;
  }

  bool accept_token(std::string_view expected) {
    if (token_ != expected) return false;
    take_token();
    return true;
  }

  // A token is an identifier or one other character.
  std::string_view take_token() {
    const std::string_view previous = token_;
    if (previous == "import_module" || previous == "__import__") imports_.has_dynamic_import = true;
    skip_whitespace();
    const std::size_t size = std::ranges::find_if_not(source_, is_identifier_character) - source_.begin();
    token_ = source_.substr(0, std::max<std::size_t>(size, 1));
    source_.remove_prefix(token_.size());
    return previous;
  }

  void skip_whitespace() {
    const std::string_view whitespace = is_in_parentheses_ ? " \t\f\r\n" : " \t\f";
    const bool skips_comments = is_in_parentheses_ || token_ == "\n";
    const auto skip_to = [&](std::size_t index) { source_.remove_prefix(std::min(index, source_.size())); };
    while (true) {
      skip_to(source_.find_first_not_of(whitespace));
      if (source_.starts_with("\\\n") || source_.starts_with("\\\r")) {
        skip_to(source_.find_first_not_of("\r\n", 1));
      } else if (skips_comments && source_.starts_with('#')) {
        skip_to(source_.find_first_of("\r\n"));
      } else {
        return;
      }
    }
  }

  std::string_view source_;
  Path package_;
  std::string_view token_ = "\n";  // Empty at the end of the source.
  bool is_in_parentheses_ = false;
  SourceImports imports_;
};

std::string get_module_name(const Path& file) {
  const std::string name = file.filename();
  return name.substr(0, name.find('.'));
}

// The importable entries of a directory. One that cannot be listed has none, as in Python.
struct ModuleDirectory {
  explicit ModuleDirectory(const Path& directory) {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
      const Path& path = entry.path();
      const std::string name = get_module_name(path);
      if (path.extension() == ".dist-info") has_installed_packages = true;
      if (!is_identifier(name)) continue;
      if (entry.is_directory(ignored)) {
        if (path.filename() == name) subdirectories.insert(name);
      } else if (entry.is_regular_file(ignored) && (path.filename() == name + ".py" || path.extension() == ".so")) {
        files[name].push_back(path);
      }
    }
  }

  std::map<std::string, std::vector<Path>> files;  // Sources and extension modules, by module name.
  std::set<std::string> subdirectories;
  bool has_installed_packages = false;
};

class ModuleCollector {
 public:
  explicit ModuleCollector(const Path& script_path) : roots_{std::filesystem::canonical(script_path).parent_path()} {
    const char* variable = std::getenv("PYTHONPATH");
    std::istringstream entries(variable != nullptr ? variable : "");
    for (std::string entry; std::getline(entries, entry, ':');) {
      const Path root = entry.empty() ? "." : entry;
      if (!list_directory(root).has_installed_packages) roots_.push_back(root);
    }
  }

  PythonModules collect_modules(std::string_view script) {
    add_imports(script, {});
    while (!unscanned_sources_.empty()) {
      const Path path = unscanned_sources_.back();
      unscanned_sources_.pop_back();
      add_imports(modules_.at(path), path.parent_path());
    }
    return std::move(modules_);
  }

 private:
  using SearchPath = std::vector<Path>;

  void add_imports(std::string_view source, const Path& package) {
    const SourceImports imports = ImportScanner(source, package).scan_source();
    for (const Path& name : imports.modules) {
      SearchPath search_path = roots_;
      Path parent;
      for (const Path& component : name) {
        if (component == "*") add_all_modules(search_path, parent, source);
        search_path = add_module(search_path, parent, component);
        parent /= component;
      }
    }
    if (imports.has_dynamic_import) add_all_modules(roots_, {}, source);
  }

  // Adds the module `name` of the package `parent`, with Python's precedence. Returns the search path of its
  // submodules.
  SearchPath add_module(const SearchPath& search_path, const Path& parent, const std::string& name) {
    SearchPath namespace_portions;
    for (const Path& directory : search_path) {
      const bool is_directory = list_directory(directory).subdirectories.contains(name);
      if (is_directory && add_files(directory / name, parent / name, "__init__")) return {directory / name};
      if (add_files(directory, parent, name)) return {};
      if (is_directory) namespace_portions.push_back(directory / name);
    }
    return namespace_portions;
  }

  // Any directory can be a namespace package, so one without __init__.py is searched only if `source` has its name.
  void add_all_modules(const SearchPath& search_path, const Path& parent, std::string_view source) {
    std::set<std::string> names;
    for (const Path& directory : search_path) {
      const ModuleDirectory& listing = list_directory(directory);
      for (const auto& entry : listing.files) names.insert(entry.first);
      for (const std::string& name : listing.subdirectories) {
        if (source.find(name) != source.npos || list_directory(directory / name).files.contains("__init__")) {
          names.insert(name);
        }
      }
    }
    for (const std::string& name : names) add_all_modules(add_module(search_path, parent, name), parent / name, source);
  }

  // Returns whether `directory` has the module `name`.
  bool add_files(const Path& directory, const Path& package, const std::string& name) {
    const auto& files = list_directory(directory).files;
    if (!files.contains(name)) return false;
    for (const Path& file : files.at(name)) {
      const Path path = package / file.filename();
      if (modules_.contains(path)) continue;
      total_size_ += std::filesystem::file_size(file);
      if (total_size_ > kMaxTotalModuleSize) {
        throw InputError("with {}, the imported modules exceed the limit of {} MiB", file.string(),
                         kMaxTotalModuleSize >> 20);
      }
      modules_[path] = read_file(file);
      if (path.extension() == ".py") unscanned_sources_.push_back(path);
    }
    return true;
  }

  const ModuleDirectory& list_directory(const Path& directory) {
    return listings_.try_emplace(directory, directory).first->second;
  }

  SearchPath roots_;
  std::map<Path, ModuleDirectory> listings_;
  PythonModules modules_;
  std::vector<Path> unscanned_sources_;
  std::size_t total_size_ = 0;
};

}  // namespace

PythonModules collect_imported_modules(const Path& script_path, std::string_view script) {
  return ModuleCollector(script_path).collect_modules(script);
}

}  // namespace lomond
