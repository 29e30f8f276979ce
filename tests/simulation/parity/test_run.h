// Runs in memory, with planted defects.
#pragma once

#include "parity/compare/comparison.h"
#include "parity/export/export.h"
#include "tests/support/memory_store.h"

namespace lomond::test {

inline constexpr const char* kStrategyName = "quoter";
inline constexpr const char* kChangedBuild = "changed";

enum class Defect : std::uint8_t {
  kNone,
  kSystemClock,
  kUnseededRandom,
  kAddressOrder,
  kThreadRace,
  kFileState,
  kChangedParameter,
  kLastOrderShare,
  kSlowAcknowledgement,
  kFastAcknowledgement,
  kFillPrice,
  kMissingFill,
  kDuplicatedFill,
  kOtherTape,
  kDroppedReport,
  kDuplicatedReport,
  kReorderedReports,
  kHostOmitsReport,
  kHostRepeatsReport,
  kHostReordersReports,
  kLateReport,
  kDroppedFeedEvent,
  kDroppedFeedEvents,
  kDroppedLastFeedEvent,
  kAlteredFeedEvent,
  kAlteredFeedEvents,
  kDuplicatedFeedEvent,
  kReorderedFeedEvents,
  kLateSnapshot,
  kEarlyArrivalStamp,
  kEarlyFeedStamp,
  kException,
  kTruncatedJournal,
  kUnsealedJournal,
  kCorruptedJournal,
  kCorruptedFeed,
};

constexpr bool is_nondeterministic(Defect defect) {
  return defect >= Defect::kSystemClock && defect <= Defect::kFileState;
}

struct Plant {
  Defect defect = Defect::kNone;
  // The defect takes effect at the first opportunity from this order, report, feed event or record on.
  std::uint64_t ordinal = 0;
};

// A generated tape after sequencing.
struct TestTape {
  // If `variant` is not 0, one hidden trade has that many more shares.
  TestTape(std::uint64_t seed, std::uint64_t message_count, std::uint32_t slice_messages, std::uint32_t variant = 0);
  // No defect of the feed can be planted on this tape.
  explicit TestTape(const std::function<void(JournalStore&)>& write_feed) : events(1) { write_feed(feed); }

  mutable MemoryStore feed;
  std::vector<MarketEvent> events;
};

struct SessionResult {
  SessionEnd end;
  std::optional<std::uint64_t> logged_event_index;      // Where a defect of the strategy or of a stamp took effect.
  std::optional<std::uint64_t> logged_report_sequence;  // The first that a defect changed.
  TapeKey logged_feed_key = 0;                          // Of the event that a defect dropped, repeated or reordered.
};

class TestRun {
 public:
  explicit TestRun(const TestTape& tape, std::uint64_t program_hash = get_program_hash(),
                   RuleVersions rules = kCurrentRules);

  // On the wall clock, `config` does not reveal the seed from which the stamps are drawn.
  SessionResult run_path(const std::string& path, const SessionConfig& config, Plant plant = {});
  void run_replay(const SessionConfig& config, Plant plant = {});
  // These store the checks of `path`, as the workers of a run do. An audit resumes from the stream's last checkpoint.
  void store_replay_check(const std::string& path);
  CheckResult store_audit(const std::string& path, const std::string& audit_path);
  // Opens a new reader, for which the `live` stream or the feed fails or ends early if `plant` says so.
  void damage_journal(Plant plant);

  const RunReader& get_reader() const { return *reader_; }
  SessionScan scan_path(const std::string& path) const { return scan_session(*reader_, path, kStrategyName); }
  // Returns the greatest input count <= event_index for which the stream of `path` has a digest.
  std::uint64_t find_digest_before(const std::string& path, std::uint64_t event_index);
  // Starts the stream of `path` as that of `original_path` was after a crash: without its last record, and with at most
  // max_record_count.
  void copy_unfinished_stream(const std::string& original_path, const std::string& path,
                              std::uint64_t max_record_count = UINT64_MAX);
  // Extends the stream of `path` with the records of `original` before end_index, and seals it after the last.
  void copy_records(const TestRun& original, const std::string& path, std::uint64_t end_index = UINT64_MAX);
  // Returns the CSV rows without the header.
  std::vector<std::string> export_rows(const std::string& path, ExportStream stream) const;

 private:
  const TestTape& tape_;
  std::uint64_t program_hash_;
  RuleVersions rules_;
  MemoryStore sessions_;
  std::optional<RunReader> reader_;
};

// Runs the test strategy in the calling process: with changed_plant for the build kChangedBuild, else with `plant`.
Replayer make_replayer(Plant plant = {}, Plant changed_plant = {});

}  // namespace lomond::test
