// Loads a strategy's library, or the plugin that runs Python strategies in an interpreter.
#pragma once

#include "io/file.h"
#include "lomond/strategy.h"
#include "python/python_script.h"

namespace lomond {

using LibraryFactory = Strategy*(const Parameters&);
using PythonFactory = Strategy*(PythonScript&, const Parameters&);

// The libraries stay loaded until the process ends. The functions throw InputError.
LibraryFactory* load_strategy_library(const Path& path);
// Sets script.executable. Without a python_executable, that is the interpreter whose wheel has installed this program,
// if there is one.
PythonFactory* load_python_plugin(const std::string& python_executable, PythonScript& script);
// Starts the interpreter, and imports script.library_imports for the children of this process.
void import_python_libraries(const std::string& python_executable, PythonScript& script);

}  // namespace lomond
