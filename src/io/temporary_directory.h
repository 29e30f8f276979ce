#pragma once

#include <cstdlib>

#include "base/error.h"
#include "io/file.h"

namespace lomond {

// A new private directory in `parent`. Destroying the object deletes it.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const Path& parent = std::filesystem::temp_directory_path()) {
    std::string pattern = parent / "lomond-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) throw_system_error("cannot create " + pattern);
    path_ = pattern;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const Path& get_path() const { return path_; }

 private:
  Path path_;
};

}  // namespace lomond
