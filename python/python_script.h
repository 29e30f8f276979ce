// The argument of lomond_create_python_strategy, which the program passes to liblomond_python.so.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace lomond {

struct PythonScript {
  std::string path;
  std::vector<std::string> import_roots;    // They follow the script's directory in sys.path.
  std::vector<std::string> archived_paths;  // Their originals. Each copy has that path below snapshot_root.
  std::string snapshot_root;
  bool prefers_standard_library = false;  // True for a build archive of version 1.
  bool binds_callbacks_once = false;      // If so, assignments after the constructor have no effect.
  std::vector<std::string> expected_packages;
  // Only for the check before a run, which also expects each package that an import statement names.
  std::function<bool(const std::string& path)> is_installed;
  // Also only for the check. It ends the observation, and returns the script and the declared and read files.
  std::function<std::vector<std::string>()> finish_observation;
  std::vector<std::string_view> parameter_files;  // Their contents, which can be pickles.
  std::string executable;                         // If it is empty, the interpreter for which the plugin was built.
  // The installed modules that the script imports before any other code. The check sets them, and a template imports
  // them.
  std::vector<std::string> library_imports;
  // Receives an expected package before any thread first tries to import it, also after the constructor.
  std::function<void(const std::string&)> on_package_use;
  // Receives the message of an exception with which an import or the dynamic linker has ended the constructor.
  std::function<void(const std::string&)> on_load_error;

  std::vector<std::string> final_import_roots;  // Receives sys.path after the constructor.
  std::vector<std::string> module_paths;        // Receives the user's modules and zip files that a callback can import.
  // Receives the file or directory of each imported or expected package outside the standard library, by name, also if
  // the constructor throws.
  std::map<std::string, std::string> package_paths;
};

}  // namespace lomond
