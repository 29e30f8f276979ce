#include "journal/journal_directory.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
#include "base/parallel.h"
#include "journal/file_disk.h"

namespace lomond::journal {
namespace {

constexpr std::string_view kReplicaPrefix = "journal-";

std::optional<std::uint16_t> parse_replica_number(const std::string& name) {
  if (!name.starts_with(kReplicaPrefix)) return std::nullopt;
  std::uint16_t number = 0;
  const char* end = name.data() + name.size();
  const auto result = std::from_chars(name.data() + kReplicaPrefix.size(), end, number);
  return result.ec == std::errc{} && result.ptr == end ? std::optional(number) : std::nullopt;
}

}  // namespace

void ReplicaDirectory::scan_files() {
  try {
    if (std::error_code error; !std::filesystem::exists(path, error) && !error)
      throw Error("{} is missing", path.string());
    const std::uint64_t scanned_size = scanner.get_segment_file_size();
    const auto files = std::make_shared<FileDisk>(path);
    scanner.scan_files(*files);
    if (scanner.get_segment_file_size() != scanned_size && path.filename() != kLocalDirectoryName) {
      files->flush_segments();
    }
    disk = files;
    failure.clear();
  } catch (const InputError&) {
    throw;
  } catch (const Error& error) {
    scanner.reset_scan();
    disk.reset();
    failure = error.what();
  }
}

StreamLog ReplicaDirectory::load_stream(const std::string& stream) const {
  return disk ? scanner.load_stream(*disk, stream) : StreamLog(stream);
}

RecordBuffer ReplicaDirectory::read_records(const StreamLog& log, std::uint64_t first_index,
                                            std::size_t max_size) const {
  if (!disk) throw Error("{}", failure);
  const std::uint64_t end_index = log.state.get_committed_record_count();
  if (first_index >= end_index)
    throw Error("{} lacks records of stream {} from index {}", path.string(), log.name, end_index);
  if (first_index >= log.get_tail_index()) return RecordBuffer(log.read_tail(first_index, end_index));
  const StreamLog::BlockRange range = log.find_blocks(first_index, end_index, max_size);
  return read_blocks(*disk, log.name, range.blocks, first_index, range.end_index);
}

std::vector<ReplicaGroup> find_replica_groups(const Path& journal_directory) {
  if (!std::filesystem::is_directory(journal_directory)) {
    throw InputError("journal directory {} does not exist", journal_directory.string());
  }
  std::size_t group_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(journal_directory)) {
    if (const auto number = parse_replica_number(entry.path().filename())) {
      group_count = std::max<std::size_t>(group_count, *number / kReplicaCount + 1);
    }
  }
  std::vector<ReplicaGroup> groups(group_count);
  for (std::size_t number = 0; number < group_count * kReplicaCount; ++number) {
    groups[number / kReplicaCount].push_back(
        {journal_directory / fmt::format("{}{}", kReplicaPrefix, number), DiskScanner(PayloadCheck::kAfterManifest)});
  }
  if (const Path path = journal_directory / kLocalDirectoryName; groups.empty() && std::filesystem::exists(path)) {
    groups.emplace_back().push_back({path, DiskScanner(PayloadCheck::kNone)});
  }
  return groups;
}

void scan_group(ReplicaGroup& group) {
  run_in_parallel(group.size(), group.size(), [&](std::size_t index) { group[index].scan_files(); });
  std::string failures;
  for (const ReplicaDirectory& replica : group) failures += "; " + replica.failure;
  if (std::ranges::none_of(group, [](const ReplicaDirectory& replica) { return replica.disk != nullptr; })) {
    throw Error("every replica of a group is missing or unreadable{}", failures);
  }
}

StreamCopies::StreamCopies(const ReplicaGroup& group, const std::string& stream) : group_(&group) {
  for (const ReplicaDirectory& replica : group) logs_.push_back(replica.load_stream(stream));
  std::vector<StreamState*> states(logs_.size());
  std::ranges::transform(logs_, states.begin(), [](StreamLog& log) { return &log.state; });
  prefix_ = prove_commits(states);
}

RecordBuffer StreamCopies::read_copy(std::size_t copy_index, std::uint64_t first_index) const {
  RecordBuffer records = (*group_)[copy_index].read_records(logs_[copy_index], first_index, 1);
  verify_batch(records.get_batch());
  return records;
}

}  // namespace lomond::journal
