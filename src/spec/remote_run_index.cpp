#include "spec/remote_run_index.h"

#include "base/codec.h"

namespace lomond {
namespace {

constexpr std::uint32_t kRemoteRunFormatVersion = 1;
constexpr std::string_view kRemoteRunFile = "remote.bin";
constexpr std::string_view kIndexDirectoryName = ".lomond-remote-runs";

}  // namespace

Path add_remote_run(const Path& run_directory, const RemoteRun& run) {
  const Path path = run_directory / kRemoteRunFile;
  const Path index_directory = std::filesystem::canonical(run_directory).parent_path() / kIndexDirectoryName;
  Path entry = index_directory / fmt::format("run-{:016x}", run.run_id);
  // Whoever may create runs in the parent directory may add entries.
  if (std::filesystem::create_directory(index_directory))
    std::filesystem::permissions(index_directory, std::filesystem::status(index_directory.parent_path()).permissions());
  // The former entry must not appear orphaned, even for a moment.
  std::filesystem::remove(entry);
  replace_file_durably(path, to_text(encode_value(kRemoteRunFormatVersion, run)));
  std::filesystem::last_write_time(path, std::filesystem::last_write_time(run_directory / kRunRecordFile));
  std::filesystem::create_hard_link(path, entry);
  return entry;
}

std::vector<Path> list_orphaned_entries(const Path& parent_directory) {
  const Path index_directory = parent_directory / kIndexDirectoryName;
  std::vector<Path> entries;
  if (!std::filesystem::exists(index_directory)) return entries;
  for (const auto& entry : std::filesystem::directory_iterator(index_directory)) {
    if (std::error_code error; entry.hard_link_count(error) == 1) entries.push_back(entry.path());
  }
  return entries;
}

RemoteRun read_remote_run(const Path& entry) {
  const std::string content = read_file(entry);
  Decoder decoder(to_bytes(content));
  if (const auto version = decoder.read<std::uint32_t>(); version != kRemoteRunFormatVersion)
    throw Error("it has format version {}; expected {}", version, kRemoteRunFormatVersion);
  return decoder.read_last<RemoteRun>();
}

}  // namespace lomond
