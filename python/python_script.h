// The argument of lomond_create_python_strategy, which the program passes to liblomond_python.so.
#pragma once

#include <string>
#include <vector>

namespace lomond {

struct PythonScript {
  std::string path;
  std::vector<std::string> import_roots;    // They follow the script's directory in sys.path.
  std::vector<std::string> archived_paths;  // They can be opened, even if their directories no longer list them.
  bool prefers_standard_library = false;    // True for a build archive of version 1.

  std::vector<std::string> final_import_roots;  // Receives sys.path after the constructor.
};

}  // namespace lomond
