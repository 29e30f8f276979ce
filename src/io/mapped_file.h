#pragma once

#include <fcntl.h>

#include <optional>

#include "io/process.h"

namespace lomond {

// The content of a file, which takes no heap memory from the strategy.
class MappedFile {
 public:
  explicit MappedFile(const Path& path) {
    const FileDescriptor file = open_file(path, O_RDONLY);
    if (!std::filesystem::is_empty(path)) mapping_.emplace(file.get(), false);
  }

  std::string_view get_content() const {
    return mapping_ ? std::string_view(mapping_->get_data<char>(), mapping_->get_size()) : "";
  }

 private:
  std::optional<SharedMapping> mapping_;
};

}  // namespace lomond
