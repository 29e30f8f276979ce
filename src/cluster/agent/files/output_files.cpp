#include "cluster/agent/files/output_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "lomond/types.h"

namespace lomond {

bool is_output_path(const Path& path) {
  return path.is_relative() && std::distance(path.begin(), path.end()) >= 3 &&
         std::ranges::none_of(path, [](const Path& name) { return name == ".." || name == "." || name.empty(); });
}

std::vector<OutputFile> list_output_files(const Path& run_directory) {
  std::vector<OutputFile> files;
  const Path directory = run_directory / "work";
  if (!std::filesystem::exists(directory)) return files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const Path path = entry.path().lexically_relative(directory);
    struct stat status{};
    if (lstat(entry.path().c_str(), &status) != 0 || !S_ISREG(status.st_mode) || !is_output_path(path)) continue;
    files.push_back({path, status.st_ino, status.st_mtim.tv_sec * kSecond + status.st_mtim.tv_nsec, status.st_mode});
  }
  return files;
}

OutputChunk read_output_chunk(const Path& run_directory, const ReadOutputFile& request) {
  constexpr std::size_t kMaxChunkSize = 1 << 20;
  if (!is_output_path(request.path)) throw Error("path={} is no output of a strategy", request.path);
  const FileDescriptor file = open_file(run_directory / "work" / request.path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  std::string content(kMaxChunkSize, '\0');
  const ssize_t size = pread(file.get(), content.data(), content.size(), static_cast<off_t>(request.offset));
  if (size < 0) throw_system_error("cannot read " + request.path);
  content.resize(size);
  const bool is_last = size == 0 || std::cmp_greater_equal(request.offset + size, lseek(file.get(), 0, SEEK_END));
  return {std::move(content), is_last};
}

}  // namespace lomond
