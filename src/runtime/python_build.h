// The build of a Python strategy: its script and its own modules, as one file. docs/formats.md has the format.
#pragma once

#include <map>

#include "io/file.h"

namespace lomond {

inline constexpr std::string_view kPythonArchiveExtension = ".pybuild";  // Of an archived build that has modules.

// File contents by path below the import root, such as "signals/fast.py".
using PythonModules = std::map<std::string, std::string>;

struct PythonBuild {
  std::string script;
  PythonModules modules;
};

bool is_python_build(const Path& path);

// Reads an archived build, or a script with the modules that it imports from its directory and PYTHONPATH.
PythonBuild read_python_build(const Path& path);

// A build without modules is archived as its script.
std::string encode_python_build(const PythonBuild& build);

}  // namespace lomond
