#include "journal/journal_directory.h"

#include <algorithm>
#include <charconv>

#include "base/error.h"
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

bool is_vote(const StreamState& state) { return state.get_position().epoch == state.promised_epoch; }

}  // namespace

void ReplicaDirectory::scan_files() {
  const std::uint64_t scanned_size = scanner.get_segment_file_size();
  const auto files = std::make_shared<FileDisk>(path);
  disk = files;
  scanner.scan_files(*disk);
  if (scanner.get_segment_file_size() != scanned_size && path.filename() != kLocalDirectoryName) {
    files->flush_segments();
  }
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
  if (std::ranges::none_of(group, [](const auto& replica) { return std::filesystem::exists(replica.path); })) {
    throw Error("{} and every other replica of its group are missing", group.front().path.string());
  }
  for (ReplicaDirectory& replica : group) replica.scan_files();
}

StreamCopies::StreamCopies(const ReplicaGroup& group, const std::string& stream) : group_(&group) {
  for (const ReplicaDirectory& replica : group) logs_.push_back(replica.scanner.load_stream(*replica.disk, stream));
  for (StreamLog& log : logs_) {
    StreamState& state = log.state;
    for (const StreamLog& other : logs_) {
      if (&other != &log && is_vote(state) && is_vote(other.state) &&
          state.promised_epoch == other.state.promised_epoch) {
        state.commit_length = std::max(state.commit_length, get_common_length(state, other.state));
      }
    }
  }
  // A writer seals only committed records.
  StreamState& greatest =
      std::ranges::max_element(logs_, {}, [](const StreamLog& log) { return log.state.get_position(); })->state;
  if (greatest.is_sealed) greatest.commit_length = greatest.get_length();

  std::uint64_t length = 0;
  for (StreamLog& log : logs_) {
    for (const StreamLog& other : logs_) merge_commit_length(log.state, other.state);
    length = std::max({length, log.state.commit_length, log.state.expected_length});
  }
  is_sealed_ = greatest.is_sealed && greatest.get_length() == length;
  record_count_ = is_sealed_ ? length - 1 : length;
}

RecordBuffer StreamCopies::read_copy(std::size_t copy_index, std::uint64_t first_index) const {
  const ReplicaDirectory& replica = (*group_)[copy_index];
  const StreamLog& log = logs_[copy_index];
  const std::uint64_t end_index = log.state.get_committed_record_count();
  if (first_index >= end_index) {
    throw Error("{} lacks records [{}, {}) of stream {}", replica.path.string(), end_index, record_count_, log.name);
  }
  RecordBuffer records;
  if (first_index >= log.get_tail_index()) {
    records = RecordBuffer(log.read_tail(first_index, end_index));
  } else {
    const StreamLog::BlockRange range = log.find_blocks(first_index, end_index, 1);
    records = read_blocks(*replica.disk, log.name, range.blocks, first_index, range.end_index);
  }
  verify_batch(records.get_batch());
  return records;
}

}  // namespace lomond::journal
