// Finds the modules that Python code can import, without an interpreter. The search is lexical, so it covers imports
// that only a callback makes, and may include unused modules.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "io/file.h"

namespace lomond {

// Recognizes a pickle of protocol 2 or later by its first two bytes.
bool is_pickle(std::string_view content);

class ModuleFinder {
 public:
  // on_file receives each source file or extension module that is found, possibly more than once.
  explicit ModuleFinder(std::function<void(const Path&)> on_file) : on_file_(std::move(on_file)) {}

  // Appends a directory to the search path.
  void add_root(const Path& directory);
  // `directory` has the file of `source`, and is the base of its relative imports.
  void find_source_imports(std::string_view source, const Path& directory);
  // Finds the modules whose classes and functions the pickles in `content` name.
  void find_pickle_imports(std::string_view content);

 private:
  using SearchPath = std::vector<Path>;

  // The importable entries of a directory. One that cannot be listed has none, as in Python.
  struct Listing {
    explicit Listing(const Path& directory);

    std::map<std::string, std::vector<Path>> files;  // Sources and extension modules, by module name.
    std::set<std::string> subdirectories;
  };

  SearchPath find_module(const SearchPath& search_path, const std::string& name);
  void find_all_modules(const SearchPath& search_path, std::string_view source);
  void find_pickled_modules(const SearchPath& search_path, const std::string& prefix, std::string_view content);
  std::set<std::string> list_module_names(const SearchPath& search_path, std::string_view text);
  bool report_files(const Path& directory, const std::string& name);
  const Listing& list_directory(const Path& directory);

  std::function<void(const Path&)> on_file_;
  SearchPath roots_;
  std::map<Path, Listing> listings_;
};

}  // namespace lomond
