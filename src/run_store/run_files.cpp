#include "run_store/run_files.h"

#include <regex>

#include "cluster/agent/credentials.h"

namespace lomond {
namespace {

// Regular expressions for paths in the output directory. docs/reference/formats.md and docs/internals/journal.md
// describe the files.
constexpr std::string_view kTopFilePattern =
    R"(annotations\.txt|(endpoints|profile)\.json|(launch|placement|status|tape-profile)\.bin|report\.html|spec\.toml|)"
    R"(summary\.json|table\.txt|verdicts\.jsonl|cleaned\.itch\.zst|(order|report)_delays\.csv)";
constexpr std::string_view kSubdirectoryPattern =
    R"(builds|inputs|journal(\.partial)?|logs|old-disks|pending-results|predictors|served-replicas|)"
    R"(unpacked(/package-data)?|work)";
constexpr std::string_view kSubdirectoryFilePattern =
    R"(inputs/[0-9a-f]{16}|logs/(journal|coordinator|sequencer|engine|gateway|host|publisher)-\d+\.log|)"
    R"(pending-results/\d+|served-replicas/journal-\d+|)"
    R"(unpacked/(written-paths|package-data/[0-9a-f]{16}(\.written)?))";
constexpr std::string_view kBuildPattern = R"([^/]*-[0-9a-f]{16}(\.\w+)?)";
constexpr std::string_view kReplicaPattern =
    R"((journal(\.partial)?|old-disks)/(local|journal-\d+(\.(abandoned-)?\d+)?))";
constexpr std::string_view kReplicaFilePattern =
    R"(segments|wal-[01]|log-sizes|manifest|salvage|lock|unrecovered|lost-files|damaged-log|rebuild|shutdown|)"
    R"(identity-v\d-run-[0-9a-f]{16}-group-\d+)";

struct RunFilePatterns {
  std::regex directory{fmt::format("{}|{}", kSubdirectoryPattern, kReplicaPattern)};
  std::regex file{fmt::format(R"(({}|{}|builds/{}|{}/({}))(\.tmp)?)", kTopFilePattern, kSubdirectoryFilePattern,
                              kBuildPattern, kReplicaPattern, kReplicaFilePattern)};
  std::regex unpacked_build{fmt::format("unpacked/{}|work/[a-z_-]+|predictors/[0-9]+-(live|sim)-[^/]+",
                                        kBuildPattern)};  // Their files can have any names.
};

void check_no_nested_run(const Path& run_directory) {
  const std::regex pattern{std::string(kSubdirectoryPattern)};
  for (const auto& subdirectory : std::filesystem::directory_iterator(run_directory)) {
    if (subdirectory.is_symlink() || !subdirectory.is_directory() ||
        !std::regex_match(subdirectory.path().filename().native(), pattern))
      continue;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(subdirectory)) {
      if (entry.path().filename() == kRunRecordFile && !entry.is_symlink())
        throw Error("it contains another run, {}; move or delete that first", entry.path().parent_path().string());
    }
  }
}

// `subdirectory` is relative to run_directory. Symbolic links are not followed.
void delete_matching_files(const Path& run_directory, const Path& subdirectory, const RunFilePatterns& patterns) {
  const std::vector<std::filesystem::directory_entry> entries(
      std::filesystem::directory_iterator(run_directory / subdirectory), {});
  for (const auto& entry : entries) {
    const Path path = subdirectory / entry.path().filename();
    const bool is_directory = !entry.is_symlink() && entry.is_directory();
    if (std::regex_match(path.native(), patterns.directory)) {
      if (is_directory) delete_matching_files(run_directory, path, patterns);
      if (!is_directory || std::filesystem::is_empty(entry.path())) std::filesystem::remove(entry.path());
    } else if (std::regex_match(path.native(), patterns.file) ||
               std::regex_match(path.native(), patterns.unpacked_build)) {
      std::filesystem::remove_all(entry.path());
    }
  }
}

}  // namespace

void delete_run_content(const RunArchive& archive) {
  check_no_nested_run(archive.get_directory());
  delete_matching_files(archive.get_directory(), {}, {});
  for (const OutsideSession& session : archive.get_spec().sessions) {
    if (!session.password_file.empty()) continue;
    const Path path = get_password_path(archive.get_directory(), session);
    std::filesystem::remove(path);
    std::filesystem::remove(path.string() + ".tmp");
  }
}

}  // namespace lomond
