#pragma once

#include <optional>

#include "io/temporary_directory.h"
#include "strategy_package/mapped_file.h"
#include "strategy_package/unpacked_build.h"

namespace lomond {

// A build archive with its unpacked files. Those are in unpacked/ beside the run's builds/ directory, where all of a
// machine's processes share them. For any other archive, and in a read-only run, they are temporary.
class ArchiveFile {
 public:
  explicit ArchiveFile(const Path& path);

  const UnpackedBuild& get_build() const { return build_; }
  bool is_version_1() const { return is_build_archive_version_1(file_.get_content()); }

 private:
  Path select_directory(const Path& path);

  MappedFile file_;
  std::optional<TemporaryDirectory> temporary_directory_;
  UnpackedBuild build_;
};

// Throws Error unless the file `path` in a run's builds/ directory has the hash in its name.
void check_run_build(const Path& path);

// If `path` is a build archive, unpacks it, so that the processes which are about to load it do not all try to. It
// leaves any error for them to report.
void unpack_run_build(const Path& path);

}  // namespace lomond
