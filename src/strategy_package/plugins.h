// Loads a strategy's library, or the plugin that runs Python strategies in an interpreter.
#pragma once

#include "io/file.h"
#include "lomond/strategy.h"
#include "python/python_script.h"
#include "runtime/stream/session_config.h"

namespace lomond {

using LibraryFactory = Strategy*(const Parameters&);
using PythonFactory = Strategy*(PythonScript&, const Parameters&);

// The libraries stay loaded until the process ends. Both functions throw InputError.
LibraryFactory* load_strategy_library(const Path& path);
// Sets script.executable. Without a python_executable, that is the interpreter whose wheel has installed this program,
// if there is one.
PythonFactory* load_python_plugin(const std::string& python_executable, PythonScript& script);

// What the strategies that one template forks have in common.
struct PythonLibraries {
  std::string executable;
  std::vector<std::string> module_names;  // The installed modules that they import before they run any other code.
  std::vector<InstalledPackage> packages;
};

// Starts the interpreter in this template process, and imports and hashes the libraries. Throws if that fails, or
// leaves a thread or an open file, which a child would lack.
void import_python_libraries(const PythonLibraries& libraries);

}  // namespace lomond
