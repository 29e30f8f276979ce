// Finds a Python script's own modules without an interpreter. journal/python-strategies.md gives the reasons.
#pragma once

#include "runtime/python_build.h"

namespace lomond {

// Returns the modules that `script` can import, directly or not, from the directory of script_path and from those
// directories of PYTHONPATH that hold no installed packages. The search is lexical, so it may include unused modules.
PythonModules collect_imported_modules(const Path& script_path, std::string_view script);

}  // namespace lomond
