#include <algorithm>
#include <map>
#include <set>

#include "base/parallel.h"
#include "journal/batch_source.h"
#include "journal/directory/directory_store.h"
#include "journal/directory/journal_directory.h"
#include "journal/directory/remote_directory_store.h"
#include "journal/rebuild_markers.h"

namespace lomond {
namespace {

using namespace journal;

// Each keeps one server of a remote group busy.
constexpr std::size_t kRemoteCheckThreadCount = 8;
constexpr std::size_t kMaxConcurrentGroupCount = 32;

// Of one extent.
struct StreamVerification {
  std::string name;
  CommittedPrefix prefix;
  std::uint64_t record_bytes = 0;
  std::optional<std::string> error;
  std::array<std::optional<std::string>, kReplicaCount> copy_defects;  // The first of each copy.
};

// Reads one copy in step with the others, whose blocks have other boundaries.
struct CopyCursor {
  RecordBuffer block;
  RecordBatch remainder;
};

Error make_disagreement_error(const std::string& stream, std::uint64_t first_index, std::uint64_t end_index) {
  return Error("stream {}: the replicas disagree on committed records [{}, {})", stream, first_index, end_index);
}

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
        throw make_disagreement_error(stream, index, end_index);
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

void add_missing_seal(const std::string& replica_name, const std::string& stream, std::optional<std::string>& defect) {
  if (!defect) defect = fmt::format("{} lacks the seal of stream {}", replica_name, stream);
}

StreamVerification verify_stream(const ReplicaGroup& group, const std::string& stream) {
  StreamVerification result{stream};
  try {
    const StreamCopies copies(group, stream);
    result.prefix = copies.get_prefix();
    if (copies.get_foreign_copy_index()) throw make_unrelated_copies_error(stream);
    compare_copies(copies, stream, result);
    for (std::size_t index = 0; index < group.size(); ++index) {
      if (copies.is_sealed() && !copies.get_state(index).is_sealed())
        add_missing_seal(group[index].path, stream, result.copy_defects[index]);
    }
  } catch (const Error& error) {
    result.error = error.what();
  }
  return result;
}

// Each server verifies the hash chain of its copy, so equal digests show equal records without a transfer.
StreamVerification verify_remote_stream(RemoteDirectoryStore& store, std::size_t first_replica,
                                        const std::string& stream) {
  StreamVerification result{stream};
  const auto query_copies = [&]<typename Reply>(const DirectoryRequest& request, std::span<Reply> replies) {
    for (std::size_t index = 0; index < replies.size(); ++index) {
      try {
        if (!result.copy_defects[index])
          replies[index] = std::get<Reply>(store.query_replica(first_replica + index, request));
      } catch (const Error& error) {
        result.copy_defects[index] = error.what();
      }
    }
  };
  std::vector<CopyStateReply> copies(kReplicaCount);
  query_copies(CopyStateRequest{stream}, std::span(copies));
  const std::array states{&copies[0].state, &copies[1].state, &copies[2].state};
  const CommittedPrefix& prefix = result.prefix = prove_commits(states);
  std::vector<CopyVerificationReply> checks(kReplicaCount);
  query_copies(CopyVerificationRequest{stream, *std::ranges::max(states, {}, &StreamState::commit_length)},
               std::span(checks));
  try {
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      const std::size_t next_index = (index + 1) % kReplicaCount;
      if (are_unrelated(*states[index], *states[next_index])) throw make_unrelated_copies_error(stream);
      const CopyVerificationReply& check = checks[index];
      if (check.record_count == checks[next_index].record_count && check.digest != checks[next_index].digest)
        throw make_disagreement_error(stream, 0, check.record_count);
      if (prefix.is_sealed() && !states[index]->is_sealed())
        add_missing_seal(fmt::format("journal-{}", first_replica + index), stream, result.copy_defects[index]);
    }
    // Copies that are each damaged can still have every record between them.
    if (std::ranges::max(checks, {}, &CopyVerificationReply::record_count).record_count < prefix.record_count) {
      for (const auto source = store.open_extent(stream, 0); source->read_record();) {
      }
    }
  } catch (const Error& error) {
    result.error = error.what();
  }
  return result;
}

struct GroupVerification {
  std::vector<FileVerification> replicas;
  std::vector<StreamVerification> streams;
};

GroupVerification verify_group(ReplicaGroup& group) {
  scan_group(group);
  std::set<std::string> names;
  for (const ReplicaDirectory& replica : group) {
    for (std::string& name : replica.scanner.list_streams()) names.insert(std::move(name));
  }
  std::erase_if(names, is_marker);
  const std::vector<std::string> streams(names.begin(), names.end());
  GroupVerification result{std::vector<FileVerification>(group.size()),
                           std::vector<StreamVerification>(streams.size())};
  // The scans of whole files are the longest tasks, so they start first.
  run_in_parallel(group.size() + streams.size(), get_core_count(), [&](std::size_t index) {
    if (index < group.size()) {
      result.replicas[index] = group[index].check_files();
    } else {
      result.streams[index - group.size()] = verify_stream(group, streams[index - group.size()]);
    }
  });
  return result;
}

GroupVerification verify_remote_group(const RemoteStoreOpener& open_store, std::size_t first_replica) {
  GroupVerification result{std::vector<FileVerification>(kReplicaCount)};
  std::array<StreamNamesReply, kReplicaCount> listings;
  run_in_parallel(kReplicaCount, kReplicaCount, [&](std::size_t index) {
    try {
      const auto store = open_store();
      result.replicas[index] =
          std::get<FileVerification>(store->query_replica(first_replica + index, FileVerificationRequest{}));
      if (!result.replicas[index].is_readable) return;
      listings[index] = std::get<StreamNamesReply>(store->query_replica(first_replica + index, StreamNamesRequest{}));
    } catch (const Error& error) {
      result.replicas[index] = {fmt::format("journal-{} was not checked: {}", first_replica + index, error.what())};
    }
  });
  std::set<std::string> names;
  for (const StreamNamesReply& listing : listings) names.insert(listing.names.begin(), listing.names.end());
  const std::vector<std::string> streams(names.begin(), names.end());
  result.streams.resize(streams.size());
  std::atomic<std::size_t> next_index = 0;
  run_in_parallel(kRemoteCheckThreadCount, kRemoteCheckThreadCount, [&](std::size_t) {
    const auto store = open_store();
    for (std::size_t index = next_index++; index < streams.size(); index = next_index++)
      result.streams[index] = verify_remote_stream(*store, first_replica, streams[index]);
  });
  return result;
}

void add_group(const GroupVerification& group, JournalVerification& totals) {
  // If every replica is damaged, then streams may be missing without a trace.
  const bool has_intact_replica = std::ranges::any_of(group.replicas, [](const auto& files) { return !files.damage; });
  for (const FileVerification& files : group.replicas) {
    if (files.damage)
      (has_intact_replica && !files.is_foreign ? totals.warnings : totals.errors).push_back(*files.damage);
    totals.replica_count += files.is_readable;
    totals.disk_bytes += files.disk_bytes;
  }
  for (const StreamVerification& result : group.streams) {
    totals.stream_count += !find_linked_group(result.name);
    totals.sealed_stream_count += result.prefix.seal == kFinalSeal;
    totals.record_count += result.prefix.record_count;
    totals.record_bytes += result.record_bytes;
    if (result.error) totals.errors.push_back(*result.error);
  }
  for (std::size_t index = 0; index < group.replicas.size(); ++index) {
    const auto has_defect = [&](const StreamVerification& result) { return result.copy_defects[index].has_value(); };
    if (const auto first = std::ranges::find_if(group.streams, has_defect); first != group.streams.end()) {
      totals.warnings.push_back(fmt::format("{} (incomplete streams on this replica: {})", *first->copy_defects[index],
                                            std::ranges::count_if(group.streams, has_defect)));
    }
  }
}

// A writer creates an extent on all its replicas before it links to it. The rebuild of a group can leave extents to
// which no link leads. They belong to no stream, so their own links do not matter.
void check_links(const std::vector<GroupVerification>& groups, JournalVerification& totals) {
  std::map<std::string, Seal> seals;  // By extent.
  for (const GroupVerification& group : groups) {
    for (const StreamVerification& extent : group.streams) seals.emplace(extent.name, extent.prefix.seal);
  }
  for (auto first = seals.begin(); first != seals.end(); ++first) {
    if (find_linked_group(first->first)) continue;
    for (auto extent = first; is_link(extent->second);) {
      const std::string next_name = get_linked_extent(extent->first, extent->second);
      const auto next = seals.find(next_name);
      if (next == seals.end()) {
        totals.errors.push_back(
            fmt::format("stream {} continues in {}, which no replica has", extent->first, next_name));
        break;
      }
      extent->second = kNoSeal;  // A cycle of links ends here.
      extent = next;
    }
  }
}

}  // namespace

JournalVerification verify_journal(const Path& journal_directory, const JournalIdentity& identity) {
  JournalVerification totals;
  std::vector<ReplicaGroup> groups = find_replica_groups(journal_directory, identity);
  if (groups.empty()) totals.errors.push_back(fmt::format("{} contains no replica", journal_directory.string()));
  std::vector<GroupVerification> results;
  for (ReplicaGroup& group : groups) {
    try {
      add_group(results.emplace_back(verify_group(group)), totals);
    } catch (const Error& error) {
      totals.errors.emplace_back(error.what());
    }
  }
  check_links(results, totals);
  return totals;
}

JournalVerification verify_remote_journal(const RemoteStoreOpener& open_store) {
  std::vector<GroupVerification> groups(open_store()->get_group_count());
  run_in_parallel(groups.size(), kMaxConcurrentGroupCount,
                  [&](std::size_t index) { groups[index] = verify_remote_group(open_store, index * kReplicaCount); });
  JournalVerification totals;
  for (const GroupVerification& group : groups) add_group(group, totals);
  check_links(groups, totals);
  return totals;
}

}  // namespace lomond
