// The dependencies of 64-bit ELF shared libraries. A damaged image has none; the dynamic linker reports the damage.
#pragma once

#include <vector>

#include "io/file.h"

namespace lomond {

bool is_elf_image(std::string_view content);
// Unlike a program, it has a name such as libm.so.6.
inline bool is_shared_library(const Path& path, std::string_view content) {
  return is_elf_image(content) && path.filename().native().find(".so") != std::string::npos;
}
inline bool is_python_extension(std::string_view image) { return image.find("PyInit_") != image.npos; }

// Returns the names in DT_NEEDED, without directories.
std::vector<std::string> list_needed_libraries(std::string_view image);
// Returns the directories of DT_RUNPATH and DT_RPATH for a library in the directory `origin`.
std::vector<Path> list_run_path(std::string_view image, const Path& origin);
// Returns a copy in which no name in DT_NEEDED has a directory, or an empty string if none has. The dynamic linker does
// not search for such a name.
std::string remove_needed_directories(std::string_view image);

// Returns a library without code, for the processor of model_image, that only needs needed_names from run_path.
// The dynamic linker loads each name once, breadth first, so the libraries' own run paths and LD_LIBRARY_PATH then
// have no effect on those names. A later dlopen of own_name, which may be empty, gives this library.
std::string make_stub_library(std::string_view model_image, const std::vector<std::string>& needed_names,
                              const std::string& run_path, const std::string& own_name);

}  // namespace lomond
