#include "strategy_package/python_imports.h"

#include <algorithm>

#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

bool is_identifier_character(unsigned char character) {
  return std::isalnum(character) != 0 || character == '_' || character >= 0x80;
}

bool is_identifier(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, is_identifier_character);
}

// Module names are written as paths: "signals/fast" for signals.fast. A last component "*" means every submodule.
// A relative import starts with "." or "..".
struct SourceImports {
  std::vector<Path> modules;
  bool has_dynamic_import = false;
};

// Reads import statements at any depth, also inside strings. It skips lines that hold only a comment.
class ImportScanner {
 public:
  explicit ImportScanner(std::string_view source) : source_(source) {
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
    if (accept_token(".")) parent = ".";
    while (accept_token(".")) parent /= "..";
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
  std::string_view token_ = "\n";  // Empty at the end of the source.
  bool is_in_parentheses_ = false;
  SourceImports imports_;
};

std::string get_module_name(const Path& file) {
  const std::string name = file.filename();
  return name.substr(0, name.find('.'));
}

// Whether `content` has the module `name`, or one of its submodules, as an operand of GLOBAL or SHORT_BINUNICODE.
bool has_pickled_module(std::string_view content, const std::string& name) {
  for (std::size_t index = 0; (index = content.find(name, index + 1)) != content.npos;) {
    const std::string_view tail = content.substr(index + name.size());
    if (content[index - 1] == 'c' && (tail.starts_with('\n') || tail.starts_with('.'))) return true;
    const bool is_string = index >= 2 && content[index - 2] == '\x8c';
    if (is_string && (static_cast<std::uint8_t>(content[index - 1]) == name.size() || tail.starts_with('.')))
      return true;
  }
  return false;
}

}  // namespace

bool is_pickle(std::string_view content) {
  return content.size() >= 2 && content[0] == '\x80' && content[1] >= 2 && content[1] <= 5;
}

ModuleFinder::Listing::Listing(const Path& directory) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const Path& path = entry.path();
    const std::string name = get_module_name(path);
    if (!is_identifier(name)) continue;
    if (entry.is_directory(ignored)) {
      if (path.filename() == name) subdirectories.insert(name);
    } else if (entry.is_regular_file(ignored) && (path.filename() == name + ".py" || path.extension() == ".so")) {
      files[name].push_back(path);
    }
  }
}

void ModuleFinder::add_root(const Path& directory) {
  if (std::ranges::count(roots_, directory) == 0) roots_.push_back(directory);
}

void ModuleFinder::find_source_imports(std::string_view source, const Path& directory) {
  const SourceImports imports = ImportScanner(source).scan_source();
  for (const Path& name : imports.modules) {
    SearchPath search_path = roots_;
    Path package = directory;
    for (const Path& component : name) {
      if (component == "." || component == "..") {
        package = normalize_path(package / component);
        search_path = {package};
      } else if (component == "*") {
        find_all_modules(search_path, source);
      } else {
        search_path = find_module(search_path, component);
      }
    }
  }
  if (imports.has_dynamic_import) find_all_modules(roots_, source);
}

void ModuleFinder::find_pickle_imports(std::string_view content) { find_pickled_modules(roots_, "", content); }

// Finds the module `name` with Python's precedence. Returns the search path of its submodules.
ModuleFinder::SearchPath ModuleFinder::find_module(const SearchPath& search_path, const std::string& name) {
  SearchPath namespace_portions;
  for (const Path& directory : search_path) {
    const bool is_directory = list_directory(directory).subdirectories.contains(name);
    if (is_directory && report_files(directory / name, "__init__")) return {directory / name};
    if (report_files(directory, name)) return {};
    if (is_directory) namespace_portions.push_back(directory / name);
  }
  return namespace_portions;
}

void ModuleFinder::find_all_modules(const SearchPath& search_path, std::string_view source) {
  for (const std::string& name : list_module_names(search_path, source)) {
    find_all_modules(find_module(search_path, name), source);
  }
}

// `prefix` is the name of the package that has search_path, with a final dot.
void ModuleFinder::find_pickled_modules(const SearchPath& search_path, const std::string& prefix,
                                        std::string_view content) {
  for (const std::string& name : list_module_names(search_path, content)) {
    if (has_pickled_module(content, prefix + name)) {
      find_pickled_modules(find_module(search_path, name), prefix + name + '.', content);
    }
  }
}

// Any directory can be a namespace package, so one without __init__.py is listed only if `text` has its name.
std::set<std::string> ModuleFinder::list_module_names(const SearchPath& search_path, std::string_view text) {
  std::set<std::string> names;
  for (const Path& directory : search_path) {
    const Listing& listing = list_directory(directory);
    for (const auto& entry : listing.files) names.insert(entry.first);
    for (const std::string& name : listing.subdirectories) {
      if (text.find(name) != text.npos || list_directory(directory / name).files.contains("__init__")) {
        names.insert(name);
      }
    }
  }
  return names;
}

// Returns whether `directory` has the module `name`.
bool ModuleFinder::report_files(const Path& directory, const std::string& name) {
  const auto& files = list_directory(directory).files;
  if (files.contains(name)) std::ranges::for_each(files.at(name), on_file_);
  return files.contains(name);
}

const ModuleFinder::Listing& ModuleFinder::list_directory(const Path& directory) {
  return listings_.try_emplace(directory, directory).first->second;
}

}  // namespace lomond
