#include "journal/directory/journal_directory.h"

#include <algorithm>

#include "base/error.h"
#include "base/parallel.h"
#include "journal/directory/replica_markers.h"
#include "journal/rebuild_markers.h"
#include "journal/storage/file_disk.h"

namespace lomond::journal {
namespace {

bool is_foreign_error(const Error& error) {
  return dynamic_cast<const ForeignReplicaError*>(&error) != nullptr ||
         dynamic_cast<const ForeignFileError*>(&error) != nullptr;
}

// Tells the copies of a journal whose frames have no identity from a copy of another.
std::optional<std::size_t> find_foreign_copy(std::span<StreamState* const> states, const std::string& stream) {
  std::vector<std::ptrdiff_t> conflict_counts;
  for (const StreamState* state : states) {
    conflict_counts.push_back(
        std::ranges::count_if(states, [&](const StreamState* other) { return are_unrelated(*state, *other); }));
  }
  const auto greatest = std::ranges::max_element(conflict_counts);
  if (*greatest == 0) return std::nullopt;
  if (std::ranges::count(conflict_counts, *greatest) > 1) throw make_unrelated_copies_error(stream);
  return greatest - conflict_counts.begin();
}

bool has_segment_after(const Disk& disk, std::uint64_t offset) {
  for (const std::uint64_t file_size = disk.get_size(kSegmentFile); offset < file_size;) {
    offset = find_frame_header(disk, kSegmentFile, offset + 1);
    const std::optional<Frame> frame = read_frame(disk, kSegmentFile, offset);
    if (frame && read_payload(disk, kSegmentFile, *frame)) return true;
  }
  return false;
}

}  // namespace

bool are_unrelated(const StreamState& left, const StreamState& right) {
  return left.commit_length > 0 && right.commit_length > 0 && get_common_length(left, right) == 0;
}

Error make_unrelated_copies_error(const std::string& stream) {
  return Error("stream {}: the replicas disagree on its first record, so they belong to different runs", stream);
}

bool ReplicaDirectory::is_still_shut_down() const {
  std::error_code error;
  return is_final && scanner.is_shut_down() && std::filesystem::last_write_time(path, error) == write_time && !error;
}

void ReplicaDirectory::scan_files() {
  std::error_code time_error;  // The scan reports an unreadable directory.
  write_time = std::filesystem::last_write_time(path, time_error);
  try {
    if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
      constexpr std::string_view kDeletionHint =
          ", with the machine's whole journal; `runs --delete-older-than` or `collect --delete-replicas` on another "
          "copy "
          "of the output directory deletes that";
      throw Error("{} is missing{}", path.string(),
                  std::filesystem::exists(path.parent_path(), error) ? "" : kDeletionHint);
    }
    if (!disk) identity.check_directory(path);
    const auto may_change = [this] { return is_replica_unrecovered(path) || is_replica_running(path); };
    const bool could_change = may_change();
    const auto files = std::make_shared<FileDisk>(path);
    const std::optional<std::uint64_t> manifest_checksum = scanner.get_manifest_checksum();
    scanner.scan_files(*files);
    is_final = !could_change && !may_change() && !scanner.find_damage(*files);
    if (!is_final || scanner.get_manifest_checksum() != manifest_checksum) shutdown_incarnations.reset();
    if (is_final && scanner.is_shut_down() && !shutdown_incarnations)
      shutdown_incarnations = read_shutdown_incarnations(path);
    disk = files;
    failure.clear();
    is_foreign = false;
  } catch (const InputError&) {
    throw;
  } catch (const Error& error) {
    scanner.reset_scan();
    disk.reset();
    is_final = false;
    failure = error.what();
    is_foreign = is_foreign_error(error);
  }
}

StreamLog ReplicaDirectory::load_stream(const std::string& stream) const {
  return disk ? scanner.load_stream(*disk, stream) : StreamLog(stream);
}

bool ReplicaDirectory::is_unconfirmed(const std::string& extent) const {
  const std::uint64_t number = load_stream(std::string(kRebuildMarker)).state.fence_epoch.number;
  return number > 0 && load_stream(get_confirmation_marker(extent)).state.fence_epoch.number < number;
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

FileVerification ReplicaDirectory::check_files() const try {
  if (!disk) return {.damage = failure, .is_foreign = is_foreign};
  const std::uint64_t size = disk->get_size(kSegmentFile);
  const std::uint64_t durable_size = disk->find_durable_end(0);
  DiskScanner full_scanner(PayloadVerification::kAll);
  full_scanner.scan_files(*disk);
  FileVerification check{
      .damage = full_scanner.find_damage(*disk), .is_readable = true, .is_unrecovered = is_replica_unrecovered(path)};
  check.shutdown_incarnations = read_shutdown_incarnations(path);
  if (!check.damage) check.damage = scanner.find_damage(*disk);
  // No manifest covers the latest segments, and no log has those of bulk streams.
  const std::uint64_t intact_size = full_scanner.get_segment_file_size();
  if (!check.damage && is_final && path.filename() != kLocalDirectoryName && has_segment_after(*disk, intact_size) &&
      !is_replica_running(path)) {
    check.damage = fmt::format("{} is damaged at offset {}", disk->get_path(kSegmentFile), intact_size);
  }
  if (durable_size < size) {
    check.damage = fmt::format("{} differs from what its device holds, from offset {} of {}",
                               disk->get_path(kSegmentFile), durable_size, size);
  }
  for (const FileId file : kAllFiles) check.disk_bytes += disk->get_size(file);
  return check;
} catch (const InputError&) {
  throw;
} catch (const Error& error) {
  return {.damage = error.what(), .is_foreign = is_foreign_error(error)};
}

std::vector<ReplicaGroup> find_replica_groups(const Path& journal_directory, const JournalIdentity& identity) {
  if (!std::filesystem::is_directory(journal_directory)) {
    throw InputError("journal directory {} does not exist", journal_directory.string());
  }
  std::vector<ReplicaGroup> groups(identity.groups.group_count);
  bool has_replica = false;
  for (std::size_t number = 0; number < groups.size() * kReplicaCount; ++number) {
    const std::size_t group_index = number / kReplicaCount;
    const Path path = journal_directory / fmt::format("journal-{}", number);
    std::error_code error;
    has_replica |= std::filesystem::symlink_status(path, error).type() != std::filesystem::file_type::not_found;
    groups[group_index].push_back({path, DiskScanner(PayloadVerification::kAfterManifest), {identity, group_index}});
  }
  if (has_replica) return groups;
  const Path path = journal_directory / kLocalDirectoryName;
  if (!std::filesystem::exists(path)) return {};
  return {ReplicaGroup{{path, DiskScanner(PayloadVerification::kNone), {identity}}}};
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
  foreign_copy_index_ = find_foreign_copy(states, stream);
  if (foreign_copy_index_) logs_[*foreign_copy_index_] = StreamLog(stream);
  prefix_ = prove_commits(states);
  std::vector<FinalCopy> final_copies;
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (group[index].is_final && index != foreign_copy_index_ && !prefix_.is_sealed() &&
        !group[index].is_unconfirmed(stream))
      final_copies.push_back({*states[index], group[index].shutdown_incarnations});
  }
  is_end_proven_ = journal::is_end_proven(prefix_, final_copies, group.size());
}

RecordBuffer StreamCopies::read_copy(std::size_t copy_index, std::uint64_t first_index) const {
  RecordBuffer records = (*group_)[copy_index].read_records(logs_[copy_index], first_index, 1);
  verify_batch(records.get_batch());
  return records;
}

}  // namespace lomond::journal
