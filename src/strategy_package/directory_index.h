// The names below the directories that a build omits. It has only their hashes, because a bundle must not reveal them.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "io/file.h"

namespace lomond {

class DirectoryIndex {
 public:
  // Reads the trees breadth first, and at most max_entry_count of their entries. It follows no symbolic link below
  // them.
  void add_trees(const std::vector<Path>& directories, std::size_t max_entry_count);

  // Whether the index has all the names that `directory` had.
  bool has_directory(const Path& directory) const;
  bool is_empty_directory(const Path& directory) const;
  bool has_entry(const Path& path) const;
  // Whether the index proves that `path` did not exist.
  bool was_absent(const Path& path) const;

  bool empty() const { return hashes_.empty(); }
  std::string encode_hashes() const;
  // Returns nullopt if `text` is invalid.
  static std::optional<DirectoryIndex> decode_hashes(std::string_view text);

 private:
  std::set<std::uint64_t> hashes_;
};

}  // namespace lomond
