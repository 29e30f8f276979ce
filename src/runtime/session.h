// One strategy on one path: saves inputs, delivers them, saves outputs, and recovers all that from its stream.
// A driver supplies the reports and stamps, and decides how far delivery may go.
#pragma once

#include <functional>

#include "runtime/delivery/feed_checksums.h"
#include "runtime/delivery/input_queue.h"
#include "runtime/strategy/strategy_runner.h"
#include "runtime/stream/handover.h"
#include "runtime/stream/session_writer.h"
#include "runtime/stream/state_store.h"

namespace lomond {

class Session;

class SessionDriver {
 public:
  virtual ~SessionDriver() = default;

  // Precedes the other calls.
  virtual void attach_session(Session& session) = 0;
  // Receives each entry that recovery reads, starting with the latest checkpoint's driver entry.
  virtual void recover_entry(const SessionEntry& entry) = 0;
  // Receives each new order. Orders that recovery repeats come through recover_entry instead.
  virtual void handle_order(Timestamp send_time, const OrderOutput& order) = 0;
  // Whether a committed entry already holds this new command, so that the timer may fire without another commit.
  virtual bool is_timer_saved(const TimerOutput& /*timer*/) const { return false; }
  // Delivers all remaining inputs.
  virtual void drive_session() = 0;
};

struct SessionSetup {
  SessionHeader header;
  std::string stream;
  std::function<std::unique_ptr<Strategy>()> create_strategy;
  // False where inputs are saved elsewhere (replay) or need not be saved (backtest, reconciliation).
  bool wait_for_commits = true;
  std::uint32_t checkpoint_slices = 0;    // Slices between checkpoints of the strategy; 0 for none.
  StagedRecord* staged_record = nullptr;  // Requires wait_for_commits.
  SessionHandover* handover = nullptr;    // Likewise.
  // For a predictor: the new records lack reports and valid digests, and each VenueCheckpoint ends one. Requires
  // !wait_for_commits.
  bool records_only_outputs = false;
};

// Runs or resumes the session to its end or halt, and seals its stream. A follower that does not reproduce the stream
// throws HaltError, and writes nothing.
SessionEnd run_session(const SessionSetup& setup, JournalStore& store, SliceSource& slices, SessionDriver& driver,
                       CallMonitor& monitor);

enum class DeliveryStop : std::uint8_t {
  kLimit,          // A report at the barrier would be next, or the input limit is reached.
  kOutputs,        // They may have moved the barrier.
  kUnsavedInput,   // The next input has left the queue and needs a commit, which must follow at once.
  kUnsavedReport,  // The next input is a report that needs a commit. The driver may add further entries first.
};

class Session {
 public:
  // Adds an entry of the driver to the stream. A report or a forecast commits before the first of its reports is
  // delivered, and any other entry before the next input.
  void add_entry(const SessionEntry& entry);
  // Adds a report of an earlier SavedForecast, which therefore needs no commit of its own.
  void add_saved_report(const ReportInput& report);
  // Delivers inputs until a report at `barrier` would be next, or until input_limit inputs have been delivered.
  DeliveryStop deliver_saved_inputs(Timestamp barrier, std::uint64_t input_limit = UINT64_MAX);
  // As deliver_saved_inputs, but waits for the commits itself. Returns true for kOutputs.
  bool deliver_inputs(Timestamp barrier, std::uint64_t input_limit = UINT64_MAX);
  // The delivery time of the first report that needs a commit, or kNever.
  Timestamp get_unsaved_report_time() const;
  // Starts replicating all entries so far. No input may be delivered before finish_commit, which waits for them.
  void start_commit();
  void finish_commit();
  // Saves the strategy, if it has on_save. driver_entry must hold the driver's whole current state. journal_slice
  // contains the feed's position, so that checkpoints closely follow those of the books. After the first period,
  // is_requested makes one due.
  void write_checkpoint_if_due(SliceIndex journal_slice, const SessionEntry& driver_entry, bool is_requested);
  // Commits all entries and checkpoints so far, so that another process can recover them. Returns the record count.
  std::uint64_t commit_streams();

  bool waits_for_commits() const { return setup_.wait_for_commits; }
  InputQueue& get_queue() { return *queue_; }
  const OrderTracker& get_orders() { return runner_->get_context().get_orders(); }

 private:
  friend SessionEnd run_session(const SessionSetup&, JournalStore&, SliceSource&, SessionDriver&, CallMonitor&);

  Session(const SessionSetup& setup, JournalStore& store, SessionDriver& driver, CallMonitor& monitor);

  void open_stream();
  std::optional<SessionEnd> read_end();
  std::optional<SessionEnd> follow_stream(SliceSource& slices);
  void pause_for_handover();
  void start_strategy(SliceSource& slices);
  void start_or_recover(SliceSource& slices);
  Bytes read_last_checkpoint();
  bool is_checkpoint_covered(std::uint64_t record_count, ByteSpan encoding);
  std::optional<std::uint64_t> restore_checkpoint(SliceSource& slices, ByteSpan encoding);
  void append_checkpoint(ByteSpan encoding);
  std::optional<SessionEnd> recover_entries(SessionReader& reader);
  void recover_inputs(std::uint64_t frontier, std::optional<FrontierDigest> digest);
  bool deliver_feed_run(Timestamp barrier, std::uint64_t input_limit);
  void append_record();
  void stage_record(std::uint64_t delivered_report_count);
  void collect_outputs();
  void write_delivered_reports(Timestamp output_time);
  void digest_output(const Output& output);
  void check_recovered_outputs();
  Mark make_mark();
  SessionEnd finish_session();
  SessionEnd halt_session(HaltCause cause, const std::string& reason, bool is_at_input);

  const SessionSetup& setup_;
  JournalStore& store_;
  SessionDriver& driver_;
  CallMonitor& monitor_;
  std::unique_ptr<RecordSink> sink_;
  std::unique_ptr<RecordSink> checkpoint_sink_;
  std::optional<SessionWriter> writer_;  // A follower has no sink yet.
  StateStore states_{store_, setup_.stream};
  std::optional<InputQueue> queue_;
  std::optional<StrategyRunner> runner_;
  std::uint64_t input_count_ = 0;  // Inputs whose callbacks have returned.
  std::uint64_t input_digest_ = 0;
  std::uint64_t output_digest_ = 0;
  FeedChecksums feed_checksums_;
  std::vector<std::uint64_t> restored_event_indices_;
  std::optional<std::uint64_t> recomputed_from_event_;
  SliceIndex checkpoint_period_index_ = 0;
  TimerId last_timer_id_ = 0;
  TimerId saved_timer_id_ = 0;
  std::uint64_t saved_report_count_ = UINT64_MAX;  // The reports from this index on need a commit.
  const Input* unsaved_input_ = nullptr;           // It has left the queue, and waits for a commit.
  Timestamp commit_start_time_ = 0;
  bool has_unsaved_inputs_ = false;
  bool has_unstaged_inputs_ = false;  // They were saved ahead, and only the open record confirms them.
  bool is_recovering_ = false;
  std::deque<Output> expected_outputs_;
};

}  // namespace lomond
