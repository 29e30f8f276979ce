// Serves the files that a run's strategies have left in work/ on this machine.
#pragma once

#include <vector>

#include "io/file.h"

namespace lomond {

// Answered by a vector of OutputFile.
struct ListOutputFiles {
  std::uint64_t run_id = 0;
};

struct OutputFile {
  std::string path;  // PATH/STRATEGY/NAME, relative to work/.
  std::uint64_t inode = 0;
  std::int64_t modification_time = 0;
  std::uint32_t mode = 0;

  auto operator<=>(const OutputFile&) const = default;
};

// Answered by an OutputChunk.
struct ReadOutputFile {
  std::uint64_t run_id = 0;
  std::string path;
  std::uint64_t offset = 0;
};

struct OutputChunk {
  std::string content;
  bool is_last = false;
};

// Returns whether `path` has the form of OutputFile::path, and stays below work/.
bool is_output_path(const Path& path);
// Returns the regular files, and follows no symbolic link.
std::vector<OutputFile> list_output_files(const Path& run_directory);
OutputChunk read_output_chunk(const Path& run_directory, const ReadOutputFile& request);

}  // namespace lomond
