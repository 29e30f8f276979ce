#include "parity/verification.h"

#include "base/parallel.h"
#include "feed/journal_chunk_source.h"
#include "parity/session_audit.h"
#include "parity/trading_reader.h"

namespace lomond {
namespace {

using enum VerificationMessage::Severity;

// Checks the partitions whose number is congruent to task_index.
void verify_feed(const RunReader& run, std::size_t task_index, std::size_t task_count, Verification& result) {
  PartitionSet partitions;
  for (std::size_t partition = task_index; partition < kPartitionCount; partition += task_count)
    partitions.set(partition);
  JournalChunkSource source(run.get_store(), ReadMode::kCommitted);
  while (const SliceManifest* manifest = source.read_manifest()) {
    for (const ChunkInfo& chunk : manifest->chunks)
      result.feed_message_count += partitions[chunk.partition] ? chunk.message_count : 0;
    source.read_chunks(partitions);
  }
  if (task_index == 0 && !run.is_feed_sealed({.is_all = true}))
    result.messages.push_back({kUnfinished, "The feed is not sealed."});
}

// Throws Error for a violation.
void verify_events(const SessionScan& session) {
  // A replay's reports answer the orders of the session that it follows, not its own.
  if (!session.header->is_replay) {
    TradingReader reader(session);
    while (reader.read_event() != nullptr) {
    }
    const std::string violation = reader.get_ledger().find_violation(session.is_finished());
    if (!violation.empty()) throw Error("{}", violation);
  }
  if (const auto violation = audit_session(session).violation) throw Error("{}", violation->description);
}

void run_check(std::string_view subject, Verification& result, const std::function<void()>& check) {
  try {
    check();
  } catch (const Error& error) {
    result.messages.push_back({kViolation, fmt::format("{}: {}", subject, error.what())});
  }
}

void verify_strategy(const RunReader& run, const std::string& name, Verification& result) {
  std::vector<std::string> paths = run.get_contents().paths;
  paths.insert(paths.end(), {kReconcilePath, kRecheckPath});
  std::vector<SessionScan> verified;
  for (const std::string& path : paths) {
    run_check(get_session_stream(path, name), result, [&] {
      SessionScan session = scan_session(run, path, name);
      if (!session.damage.empty()) throw Error("{}", session.damage);
      if (!session.header && (path == kReconcilePath || path == kRecheckPath)) return;
      if (!session.is_complete()) {
        result.messages.push_back(
            {session.is_sealed ? kNote : kUnfinished, fmt::format("{}: {}", name, session.explain_incompleteness())});
      }
      if (!session.header) return;
      ++result.session_count;
      // In virtual time, equal entries with an equal configuration reference the same inputs.
      const auto is_equivalent = [&](const SessionScan& other) {
        return session.get_config().clock == ClockMode::kVirtual && session.get_config() == other.get_config() &&
               are_identical(session, other);
      };
      if (std::ranges::any_of(verified, is_equivalent)) return;
      verify_events(session);
      verified.push_back(std::move(session));
    });
  }
}

}  // namespace

Verification verify_run(const RunReader& run) {
  const std::vector<std::string>& names = run.get_contents().strategy_names;
  const std::size_t core_count = get_core_count();
  std::vector<Verification> results(names.size() + core_count);
  run_in_parallel(results.size(), core_count, [&](std::size_t index) {
    if (index < names.size()) return verify_strategy(run, names[index], results[index]);
    run_check("feed", results[index], [&] { verify_feed(run, index - names.size(), core_count, results[index]); });
  });
  Verification total;
  for (const Verification& result : results) {
    total.feed_message_count += result.feed_message_count;
    total.session_count += result.session_count;
    for (const VerificationMessage& message : result.messages) {
      // Every feed task reports a damaged manifest.
      if (total.messages.empty() || total.messages.back().text != message.text) total.messages.push_back(message);
    }
  }
  return total;
}

}  // namespace lomond
