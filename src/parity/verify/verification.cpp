#include "parity/verify/verification.h"

#include "adapters/checks/check_stream.h"
#include "base/parallel.h"
#include "book/partition_normalizer.h"
#include "feed/storage/journal_chunk_source.h"
#include "parity/source/shared_feed.h"
#include "parity/source/trading_reader.h"
#include "parity/verify/session_audit.h"
#include "strategy_package/build_archive.h"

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

// A session whose events are checked, and the streams of all sessions that are equivalent to it.
struct SessionVerification {
  SessionScan session;
  std::vector<std::string> streams;
  std::string violation;
};

// In virtual time, equal entries with an equal configuration reference the same inputs.
bool are_equivalent(const SessionScan& left, const SessionScan& right) {
  return !left.get_config().has_stamps() && left.get_config() == right.get_config() && are_identical(left, right);
}

std::string find_order_violation(const SessionScan& session) {
  // A replay's reports answer the orders of the session that it follows, not its own.
  if (session.header->is_replay) return "";
  // A real venue promises less, and a capture can end while orders are open.
  if (session.run->is_imported()) return "";
  TradingReader reader(session);
  while (reader.read_event() != nullptr) {
  }
  return reader.get_ledger().find_violation(session.is_finished());
}

SessionAudit audit_with_shared_feed(const SessionScan& session, std::unique_ptr<SliceSource> slices) {
  try {
    return audit_session(session, std::move(slices));
  } catch (const InconsistentMessageError&) {
    // A backtest validates only what its strategies read, so the message can belong to an instrument of a halted one.
    return audit_session(session);
  }
}

void audit_sessions(const RunReader& run, std::vector<std::vector<SessionVerification>>& checks_by_strategy) {
  std::vector<const SessionScan*> sessions;
  std::vector<std::string*> violations;
  for (std::vector<SessionVerification>& checks : checks_by_strategy) {
    for (SessionVerification& check : checks) {
      if (!check.violation.empty()) continue;
      sessions.push_back(&check.session);
      violations.push_back(&check.violation);
    }
  }
  visit_sessions(run, sessions,
                 [&](std::size_t index, const SessionScan& session, std::unique_ptr<SliceSource> slices) {
                   try {
                     if (const auto violation = audit_with_shared_feed(session, std::move(slices)).violation)
                       *violations[index] = violation->description;
                   } catch (const Error& error) {
                     *violations[index] = error.what();
                   }
                 });
}

void run_check(std::string_view subject, Verification& result, const std::function<void()>& check) {
  try {
    check();
  } catch (const Error& error) {
    result.messages.push_back({kViolation, fmt::format("{}: {}", subject, error.what())});
  }
}

// Runs the checks that need no feed events.
std::vector<SessionVerification> verify_strategy(const RunReader& run, const std::string& name, Verification& result) {
  std::vector<std::string> paths = run.get_contents().paths;
  paths.insert(paths.end(), {get_second_simulation_path("live"), get_second_simulation_path("sim")});
  std::vector<SessionVerification> checks;
  for (const std::string& path : paths) {
    run_check(get_session_stream(path, name), result, [&] {
      SessionScan session = scan_session(run, path, name);
      if (!session.damage.empty()) throw Error("{}", session.damage);
      if (!session.header && std::ranges::count(run.get_contents().paths, path) == 0) return;
      if (!session.is_complete()) {
        result.messages.push_back(
            {session.is_sealed ? kNote : kUnfinished, fmt::format("{}: {}", name, session.explain_incompleteness())});
      }
      if (!session.header) return;
      check_shared_inputs(session.get_config());
      ++result.session_count;
      auto check =
          std::ranges::find_if(checks, [&](const auto& other) { return are_equivalent(session, other.session); });
      if (check == checks.end()) check = checks.insert(check, {session, {}, find_order_violation(session)});
      check->streams.push_back(get_session_stream(path, name));
    });
  }
  if (!checks.empty()) {
    const StrategyConfig& strategy = checks.front().session.get_config().strategy;
    if (strategy.kind != StrategyKind::kBundled)
      run_check(name, result, [&] { check_run_build(run.get_location().builds_directory / strategy.build); });
  }
  for (const char* path : kCheckPathNames) {
    const std::string stream = get_session_stream(path, name);
    run_check(stream, result, [&] { read_check_result(run.get_store(), stream); });
  }
  return checks;
}

}  // namespace

Verification verify_run(const RunReader& run) {
  const std::vector<std::string>& names = run.get_contents().strategy_names;
  const std::size_t core_count = get_core_count();
  std::vector<Verification> results(names.size() + core_count);
  std::vector<std::vector<SessionVerification>> checks(names.size());
  run_in_parallel(results.size(), core_count, [&](std::size_t index) {
    if (index < names.size()) {
      checks[index] = verify_strategy(run, names[index], results[index]);
    } else {
      run_check("feed", results[index], [&] { verify_feed(run, index - names.size(), core_count, results[index]); });
    }
  });
  audit_sessions(run, checks);
  for (std::size_t index = 0; index < names.size(); ++index) {
    for (const auto& [session, streams, violation] : checks[index]) {
      if (violation.empty()) continue;
      for (const std::string& stream : streams)
        results[index].messages.push_back({kViolation, fmt::format("{}: {}", stream, violation)});
    }
  }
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
