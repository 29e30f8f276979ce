#include "spec/remote_run_index.h"

#include "base/codec.h"

namespace lomond {
namespace {

constexpr std::uint32_t kRemoteRunFormatVersion = 2;
constexpr std::string_view kIndexDirectoryName = ".lomond-remote-runs";
constexpr std::string_view kDeletionRequestExtension = ".deleted";
constexpr std::uint32_t kMachineListFormatVersion = 1;
constexpr std::string_view kMachineListExtension = ".machines";

Path get_entry_path(const Path& parent_directory, std::uint64_t run_id, std::string_view extension = "") {
  return parent_directory / kIndexDirectoryName / fmt::format("run-{:016x}{}", run_id, extension);
}

// Whoever may create runs in the parent directory may add entries.
void create_index_directory(const Path& parent_directory) {
  const Path directory = parent_directory / kIndexDirectoryName;
  if (std::filesystem::create_directory(directory))
    std::filesystem::permissions(directory, std::filesystem::status(parent_directory).permissions());
}

void write_remote_run(const Path& path, const RemoteRun& run, const Path& run_directory) {
  replace_file_durably(path, to_text(encode_value(kRemoteRunFormatVersion, run)));
  std::filesystem::last_write_time(path, std::filesystem::last_write_time(run_directory / kRunRecordFile));
}

std::string read_launch_directory(const Path& run_directory) {
  try {
    return read_remote_run(run_directory / kRemoteRunFile).launch_directory;
  } catch (const Error&) {
    return "";
  }
}

}  // namespace

void add_remote_run(const Path& run_directory, RemoteRun run) {
  const Path directory = std::filesystem::canonical(run_directory);
  run.launch_directory = directory;
  write_remote_run(directory / kRemoteRunFile, run, directory);
  create_index_directory(directory.parent_path());
  remove_remote_run(directory.parent_path(), run.run_id);
  std::filesystem::create_hard_link(directory / kRemoteRunFile, get_entry_path(directory.parent_path(), run.run_id));
}

void update_remote_run(const Path& run_directory, const RemoteRun& run) {
  const Path directory = std::filesystem::canonical(run_directory);
  std::error_code error;
  if (directory == read_launch_directory(directory) &&
      equivalent(directory / kRemoteRunFile, get_entry_path(directory.parent_path(), run.run_id), error))
    add_remote_run(directory, run);
}

void record_directory_deletion(const Path& run_directory, RemoteRun run, bool is_finished) {
  const Path parent_directory = std::filesystem::canonical(run_directory).parent_path();
  const Path entry = get_entry_path(parent_directory, run.run_id);
  run.launch_directory = read_launch_directory(run_directory);
  // An existing entry is only renamed, which also works on a full disk.
  if (!std::filesystem::exists(entry)) {
    create_index_directory(parent_directory);
    write_remote_run(entry, run, run_directory);
  }
  if (is_finished && std::filesystem::canonical(run_directory) == run.launch_directory)
    std::filesystem::rename(entry, get_entry_path(parent_directory, run.run_id, kDeletionRequestExtension));
  flush_directory(entry.parent_path());
}

void remove_remote_run(const Path& parent_directory, std::uint64_t run_id) {
  remove_entry(get_entry_path(parent_directory, run_id));
  remove_entry(get_entry_path(parent_directory, run_id, kDeletionRequestExtension));
}

void store_replica_machines(const Path& parent_directory, std::uint64_t run_id, const std::vector<std::string>& names) {
  const Path path = get_entry_path(parent_directory, run_id, kMachineListExtension);
  try {
    create_index_directory(parent_directory);
    replace_file_durably(path, to_text(encode_value(kMachineListFormatVersion, names)));
  } catch (const std::exception&) {
    std::error_code error;
    std::filesystem::remove(path.string() + ".tmp", error);
  }
}

std::optional<std::vector<std::string>> read_replica_machines(const Path& parent_directory, std::uint64_t run_id) try {
  const std::string content = read_file(get_entry_path(parent_directory, run_id, kMachineListExtension));
  Decoder decoder(to_bytes(content));
  if (decoder.read<std::uint32_t>() != kMachineListFormatVersion) return std::nullopt;
  return decoder.read_last<std::vector<std::string>>();
} catch (const Error&) {
  return std::nullopt;
}

void remove_entry(const Path& entry) {
  std::filesystem::remove(Path(entry).replace_extension(kMachineListExtension));
  std::filesystem::remove(entry);
}

std::vector<Path> list_orphaned_entries(const Path& parent_directory) {
  const Path index_directory = parent_directory / kIndexDirectoryName;
  std::vector<Path> entries;
  if (!std::filesystem::exists(index_directory)) return entries;
  for (const auto& entry : std::filesystem::directory_iterator(index_directory)) {
    if (entry.path().extension() == ".tmp" || entry.path().extension() == kMachineListExtension) continue;
    if (std::error_code error; entry.hard_link_count(error) == 1) entries.push_back(entry.path());
  }
  return entries;
}

bool is_deletion_request(const Path& entry) { return entry.extension() == kDeletionRequestExtension; }

RemoteRun read_remote_run(const Path& entry) {
  const std::string content = read_file(entry);
  Decoder decoder(to_bytes(content));
  const auto version = decoder.read<std::uint32_t>();
  if (version == 1) return {decoder.read<std::uint64_t>(), decoder.read<std::string>(), decoder.read_last<Duration>()};
  if (version != kRemoteRunFormatVersion)
    throw Error("it has format version {}; this program reads 1 to {}", version, kRemoteRunFormatVersion);
  return decoder.read_last<RemoteRun>();
}

}  // namespace lomond
