#include <algorithm>
#include <set>

#include "base/parallel.h"
#include "journal/batch_source.h"
#include "journal/directory_store.h"
#include "journal/journal_directory.h"

namespace lomond {
namespace {

using namespace journal;

struct StreamVerification {
  std::uint64_t record_count = 0;
  std::uint64_t record_bytes = 0;
  bool is_sealed = false;
  std::optional<std::string> error;
  std::array<std::optional<std::string>, kReplicaCount> copy_defects;  // The first of each copy.
};

// Reads one copy in step with the others, whose blocks have other boundaries.
struct CopyCursor {
  RecordBuffer block;
  RecordBatch remainder;
};

void compare_copies(const StreamCopies& copies, const std::string& stream, StreamVerification& result) {
  std::vector<CopyCursor> cursors(copies.get_copy_count());
  std::uint64_t digest = 0;
  for (std::uint64_t index = 0; index < copies.get_record_count();) {
    std::uint64_t end_index = UINT64_MAX;
    for (std::size_t copy_index = 0; copy_index < cursors.size(); ++copy_index) {
      auto& [block, remainder] = cursors[copy_index];
      try {
        if (remainder.records.empty()) remainder = (block = copies.read_copy(copy_index, index)).get_batch();
        end_index = std::min(end_index, remainder.end_index);
      } catch (const Error& error) {
        if (!result.copy_defects[copy_index]) result.copy_defects[copy_index] = error.what();
      }
    }
    std::optional<RecordBatch> agreed;
    for (auto& [block, remainder] : cursors) {
      if (remainder.records.empty()) continue;
      const RecordBatch batch = slice_batch(remainder, index, end_index);
      if (batch.first_digest != digest || batch.end_digest != agreed.value_or(batch).end_digest) {
        throw Error("stream {}: the replicas disagree on committed records [{}, {})", stream, index, end_index);
      }
      agreed = batch;
      remainder = {end_index, remainder.end_index, batch.end_digest, remainder.end_digest,
                   remainder.records.subspan(batch.records.size())};
    }
    if (!agreed) throw make_lost_record_error(stream, index);
    for (Decoder decoder(agreed->records); !decoder.is_at_end();) {
      result.record_bytes += decoder.read<ByteSpan>().size();
    }
    index = end_index;
    digest = agreed->end_digest;
  }
}

StreamVerification verify_stream(const ReplicaGroup& group, const std::string& stream) {
  const StreamCopies copies(group, stream);
  StreamVerification result{.record_count = copies.get_record_count(), .is_sealed = copies.is_sealed()};
  try {
    compare_copies(copies, stream, result);
  } catch (const Error& error) {
    result.error = error.what();
  }
  for (std::size_t index = 0; index < group.size(); ++index) {
    if (copies.is_sealed() && !copies.get_state(index).is_sealed && !result.copy_defects[index]) {
      result.copy_defects[index] = fmt::format("{} lacks the seal of stream {}", group[index].path.string(), stream);
    }
  }
  return result;
}

// Unlike a scan that uses the index, this one also covers the frames that hold no committed record.
std::optional<std::string> find_file_damage(const ReplicaDirectory& replica) {
  if (!replica.disk) return replica.failure;
  DiskScanner scanner(PayloadCheck::kAll);
  scanner.scan_files(*replica.disk);
  const std::optional<std::string> damage = scanner.find_damage(*replica.disk);
  return damage ? damage : replica.scanner.find_damage(*replica.disk);
}

void verify_group(ReplicaGroup& group, JournalVerification& totals) {
  scan_group(group);
  std::set<std::string> names;
  for (const ReplicaDirectory& replica : group) {
    for (std::string& name : replica.scanner.list_streams()) names.insert(std::move(name));
  }
  const std::vector<std::string> streams(names.begin(), names.end());
  std::vector<StreamVerification> results(streams.size());
  std::vector<std::optional<std::string>> damages(group.size());
  // The scans of whole files are the longest tasks, so they start first.
  run_in_parallel(group.size() + streams.size(), get_core_count(), [&](std::size_t index) {
    if (index < group.size()) {
      damages[index] = find_file_damage(group[index]);
    } else {
      results[index - group.size()] = verify_stream(group, streams[index - group.size()]);
    }
  });

  // If every replica is damaged, then streams may be missing without a trace.
  const bool has_intact_replica = std::ranges::any_of(damages, [](const auto& damage) { return !damage; });
  for (std::size_t index = 0; index < group.size(); ++index) {
    const ReplicaDirectory& replica = group[index];
    if (damages[index]) (has_intact_replica ? totals.warnings : totals.errors).push_back(*damages[index]);
    if (!replica.disk) continue;
    ++totals.replica_count;
    for (const FileId file : kAllFiles) totals.disk_bytes += replica.disk->get_size(file);
  }
  for (const StreamVerification& result : results) {
    ++totals.stream_count;
    totals.sealed_stream_count += result.is_sealed;
    totals.record_count += result.record_count;
    totals.record_bytes += result.record_bytes;
    if (result.error) totals.errors.push_back(*result.error);
  }
  for (std::size_t index = 0; index < group.size(); ++index) {
    const auto has_defect = [&](const StreamVerification& result) { return result.copy_defects[index].has_value(); };
    if (const auto first = std::ranges::find_if(results, has_defect); first != results.end()) {
      totals.warnings.push_back(fmt::format("{} (incomplete streams on this replica: {})", *first->copy_defects[index],
                                            std::ranges::count_if(results, has_defect)));
    }
  }
}

}  // namespace

JournalVerification verify_journal(const Path& journal_directory) {
  JournalVerification totals;
  std::vector<ReplicaGroup> groups = find_replica_groups(journal_directory);
  if (groups.empty()) totals.errors.push_back(fmt::format("{} contains no replica", journal_directory.string()));
  for (ReplicaGroup& group : groups) {
    try {
      verify_group(group, totals);
    } catch (const Error& error) {
      totals.errors.emplace_back(error.what());
    }
  }
  return totals;
}

}  // namespace lomond
