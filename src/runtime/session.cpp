#include "runtime/session.h"

#include "base/counters.h"
#include "base/hash.h"
#include "base/planted_bug.h"
#include "base/profiling/activity_timer.h"
#include "io/event_loop.h"
#include "journal/last_record.h"
#include "runtime/stream/halt_error.h"

namespace lomond {
namespace {

constexpr std::uint32_t kCheckpointFormatVersion = 10;

// A record of the session's checkpoint stream has kCheckpointFormatVersion, SessionEnd::recomputed_from_event and, as
// bytes, either nothing or this, the queue's delivery stamps and the FeedChecksums.
struct Checkpoint {
  std::uint64_t record_count = 0;  // Of the session stream.
  Mark mark;
  std::vector<ReportInput> pending_reports;
  Bytes driver_entry;
  StoredState runner_state;
  std::vector<std::uint64_t> restored_event_indices;
};

std::string get_checkpoint_stream(const SessionSetup& setup) { return "checkpoint/" + setup.stream; }

std::uint64_t read_last_frontier(RecordSource& source) {
  std::uint64_t input_count = 0;
  for (SessionReader reader(source); const SessionEntry* entry = reader.read_entry();) {
    if (const auto* frontier = std::get_if<Frontier>(entry)) input_count = frontier->input_count;
  }
  return input_count;
}

}  // namespace

SessionEnd run_session(const SessionSetup& setup, JournalStore& store, SliceSource& slices, SessionDriver& driver,
                       CallMonitor& monitor) {
  Session session(setup, store, driver, monitor);
  const bool is_follower = setup.handover != nullptr && setup.handover->is_follower();
  if (!is_follower) session.open_stream();
  if (const auto end = is_follower ? session.follow_stream(slices) : session.read_end()) return *end;
  try {
    if (!is_follower) session.start_or_recover(slices);
    session.collect_outputs();
    driver.drive_session();
    return session.finish_session();
  } catch (const InputHaltError& error) {
    return session.halt_session(error.get_cause(), error.what(), true);
  } catch (const HaltError& error) {
    return session.halt_session(error.get_cause(), error.what(), false);
  }
}

Session::Session(const SessionSetup& setup, JournalStore& store, SessionDriver& driver, CallMonitor& monitor)
    : setup_(setup), store_(store), driver_(driver), monitor_(monitor) {}

void Session::open_stream() {
  sink_ = store_.open_sink(setup_.stream, StreamClass::kDependent);
  writer_.emplace(*sink_);
  if (sink_->get_record_count() == 0) sink_->append_record(encode_session_header(setup_.header));
  if (setup_.staged_record == nullptr) return;
  if (const Bytes record = setup_.staged_record->find_record(sink_->get_record_count()); !record.empty()) {
    sink_->append_record(record);
    sink_->wait_for_commit();
  }
  // The stream may reach the staged record's index again, with other records before it.
  if (sink_->may_have_lost_records()) setup_.staged_record->clear_records();
}

// It restores no checkpoint, so that a defect in on_load cannot change a session that was running well.
std::optional<SessionEnd> Session::follow_stream(SliceSource& slices) {
  stop_activity_timer();  // The writer counts the session's time.
  is_recovering_ = true;
  runner_.emplace(setup_.header, construct_strategy(setup_.create_strategy, monitor_), monitor_);
  start_strategy(slices);
  FollowerSource source(store_, setup_.stream, *setup_.handover);
  SessionReader reader(source);
  try {
    if (auto end = recover_entries(reader)) return end;
  } catch (const HaltError&) {
    // The last record has the outputs of on_stop, or those before a halt, which no recovery reproduces.
    source.stop_waiting();
    const SessionEntry* entry = reader.read_entry();
    while (entry != nullptr && !std::holds_alternative<SessionEnd>(*entry)) entry = reader.read_entry();
    if (entry == nullptr) throw;
    store_.open_source(setup_.stream, source.get_record_count(), ReadMode::kFollow)->verify_remaining_records();
    return std::get<SessionEnd>(*entry);
  }
  open_stream();
  // After a fault, the previous writer may have continued. The next process then recovers as usual.
  if (sink_->get_record_count() != source.get_record_count()) {
    throw Error("{} has {} records at the handover; expected {}", setup_.stream, sink_->get_record_count(),
                source.get_record_count());
  }
  read_last_checkpoint();  // For recomputed_from_event_.
  start_activity_timer();
  return std::nullopt;
}

void Session::pause_for_handover() {
  append_record();
  sink_->wait_for_commit();
  stop_activity_timer();  // The process normally ends during the pause.
  setup_.handover->pause_session(sink_->get_record_count());
  start_activity_timer();
}

void Session::start_strategy(SliceSource& slices) {
  queue_.emplace(setup_.header, slices, QueuePosition{});
  driver_.attach_session(*this);
  runner_->start_strategy();
}

std::optional<SessionEnd> Session::read_end() {
  if (sink_->get_record_count() == 1) return std::nullopt;
  const Bytes record = read_last_record(store_, setup_.stream, *sink_);
  SessionEntry entry;
  SessionDecoder decoder;
  decoder.context.ignore_missing_context();
  for (Decoder entries(record); !entries.is_at_end();) decoder.decode_entry(entries, entry);
  // This process halts without recovery, at the first event that the stream lacks.
  if (std::holds_alternative<Frontier>(entry) && monitor_.fatal_call == CallMonitor::kFirstCall)
    input_count_ = read_last_frontier(*store_.open_source(setup_.stream, 1, ReadMode::kCommitted));
  if (!std::holds_alternative<SessionEnd>(entry)) return std::nullopt;
  sink_->seal_stream();
  return std::get<SessionEnd>(entry);
}

void Session::start_or_recover(SliceSource& slices) {
  is_recovering_ = sink_->get_record_count() > 1;
  std::optional<ScopedActivity> activity;
  if (is_recovering_) activity.emplace(Activity::kRecovery);
  runner_.emplace(setup_.header, construct_strategy(setup_.create_strategy, monitor_), monitor_);
  const bool may_have_lost_records = setup_.wait_for_commits && sink_->may_have_lost_records();
  Bytes checkpoint = is_recovering_ || may_have_lost_records ? read_last_checkpoint() : Bytes();
  const std::optional<std::uint64_t> first_record_index =
      checkpoint.empty() ? 1 : restore_checkpoint(slices, checkpoint);
  const bool is_stale = !first_record_index;
  if (is_stale) checkpoint.clear();
  if (!queue_) start_strategy(slices);
  // A takeover at the first checkpoint would become part of the recorded delays.
  if (!checkpoint_sink_ && setup_.checkpoint_slices > 0 && setup_.header.config.clock == ClockMode::kWall) {
    checkpoint_sink_ = store_.open_sink(get_checkpoint_stream(setup_), StreamClass::kDependent);
  }
  if (is_recovering_) {
    const auto source = store_.open_source(setup_.stream, first_record_index.value_or(1), ReadMode::kCommitted);
    SessionReader reader(*source);
    recover_entries(reader);
    ++get_counter("sessions_recovered");
  }
  if (may_have_lost_records && setup_.header.config.clock == ClockMode::kWall)
    throw HaltError(HaltCause::kWorkerFailure, "{}", kLostRecordsReason);
  if (is_stale || (may_have_lost_records && input_count_ < recomputed_from_event_.value_or(UINT64_MAX))) {
    recomputed_from_event_ = std::min(input_count_, recomputed_from_event_.value_or(UINT64_MAX));
    append_checkpoint(checkpoint);
    checkpoint_sink_->wait_for_commit();
  }
}

// Returns its encoding, which is empty if there is none.
Bytes Session::read_last_checkpoint() {
  checkpoint_sink_ = store_.open_sink(get_checkpoint_stream(setup_), StreamClass::kDependent);
  if (checkpoint_sink_->get_record_count() == 0) return {};
  const Bytes record = read_last_record(store_, get_checkpoint_stream(setup_), *checkpoint_sink_);
  Decoder decoder(record);
  const auto version = decoder.read<std::uint32_t>();
  LOMOND_CHECK(version <= kCheckpointFormatVersion, "checkpoint version={}", version);
  decoder.read_into(recomputed_from_event_);
  return version == kCheckpointFormatVersion ? decoder.read_last<Bytes>() : Bytes();
}

// Returns false if the journal has lost the last record that the checkpoint covers, even if it has another in its
// place.
bool Session::is_checkpoint_covered(std::uint64_t record_count, ByteSpan encoding) {
  if (record_count > sink_->get_record_count()) return false;
  const auto source = store_.open_source(setup_.stream, record_count - 1, ReadMode::kCommitted);
  SessionEntry entry;
  SessionDecoder decoder;
  decoder.context.ignore_missing_context();
  for (Decoder entries(source->read_record().value()); !entries.is_at_end();) {
    decoder.decode_entry(entries, entry);
    if (const auto* digest = std::get_if<CheckpointDigest>(&entry)) return digest->hash == hash_bytes(encoding);
  }
  return is_bug_planted("match_checkpoint_by_count");
}

void Session::append_checkpoint(ByteSpan encoding) {
  if (!checkpoint_sink_) checkpoint_sink_ = store_.open_sink(get_checkpoint_stream(setup_), StreamClass::kDependent);
  checkpoint_sink_->append_record(encode_value(kCheckpointFormatVersion, recomputed_from_event_, encoding));
}

// Returns the index of the first record that the restored state does not cover, or nullopt, and changes nothing, if the
// journal has lost records to which the checkpoint refers.
std::optional<std::uint64_t> Session::restore_checkpoint(SliceSource& slices, ByteSpan encoding) {
  Decoder decoder(encoding);
  auto checkpoint = decoder.read<Checkpoint>();
  if (!is_checkpoint_covered(checkpoint.record_count, encoding)) return std::nullopt;
  const std::optional<Bytes> runner_state = states_.read_state(checkpoint.runner_state);
  if (!runner_state) return std::nullopt;
  std::vector<DeliveryStamp> stamps;
  decoder.read_into(stamps, feed_checksums_);
  input_count_ = checkpoint.mark.position.input_count;
  restored_event_indices_ = std::move(checkpoint.restored_event_indices);
  restored_event_indices_.push_back(input_count_);
  input_digest_ = checkpoint.mark.input_digest;
  output_digest_ = checkpoint.mark.output_digest;
  queue_.emplace(setup_.header, slices, checkpoint.mark.position);
  for (const ReportInput& report : checkpoint.pending_reports) queue_->add_report(report);
  runner_->restore_state(*runner_state);
  driver_.attach_session(*this);
  driver_.recover_entry(decode_value<SessionEntry>(checkpoint.driver_entry));
  for (const DeliveryStamp& stamp : stamps) {
    queue_->add_entry(stamp);
    driver_.recover_entry(stamp);
  }
  ++get_counter("checkpoints_restored");
  return checkpoint.record_count;
}

// Returns the session's end if the stream has one.
std::optional<SessionEnd> Session::recover_entries(SessionReader& reader) {
  std::optional<SessionEnd> end;
  std::optional<FrontierDigest> digest;
  while (const SessionEntry* entry = reader.read_entry()) {
    queue_->add_entry(*entry);
    if (const auto* session_end = std::get_if<SessionEnd>(entry)) {
      end = *session_end;
    } else if (const auto* output = std::get_if<Output>(entry)) {
      expected_outputs_.push_back(*output);
    } else if (const auto* frontier_digest = std::get_if<FrontierDigest>(entry)) {
      digest = *frontier_digest;
    } else if (const auto* frontier = std::get_if<Frontier>(entry)) {
      recover_inputs(frontier->input_count, std::exchange(digest, std::nullopt));
    }
    driver_.recover_entry(*entry);
  }
  is_recovering_ = false;
  return end;
}

// Other outputs prove nondeterminism only if the inputs were the same.
void Session::recover_inputs(std::uint64_t frontier, std::optional<FrontierDigest> digest) {
  const std::uint64_t verified_count = input_count_;
  const auto check_digest = [&] {
    std::uint64_t input_digest = input_digest_;
    while (queue_->get_input_count() < frontier) {
      const Input* input = queue_->take_input(kNever);
      if (input == nullptr) break;
      input_digest = extend_digest(input_digest, *input);
    }
    if (queue_->get_input_count() == frontier && (!digest || digest->matches_digest(input_digest))) return;
    input_count_ = verified_count;
    throw HaltError(HaltCause::kMisdelivery, "after a restart, inputs {} to {} differ from those delivered before it",
                    verified_count, frontier);
  };
  try {
    if (input_count_ == 0) check_recovered_outputs();
    deliver_inputs(kNever, frontier);
  } catch (const HaltError& error) {
    if (error.get_cause() == HaltCause::kNondeterminism) check_digest();
    throw;
  }
  check_digest();
}

void Session::add_entry(const SessionEntry& entry) {
  if (!setup_.records_only_outputs) {
    writer_->write_entry(entry);
  } else if (std::holds_alternative<VenueCheckpoint>(entry)) {
    writer_->write_entry(entry);
    append_record();
  }
  if (!std::holds_alternative<ReportInput>(entry) && !std::holds_alternative<SavedForecast>(entry)) {
    has_unsaved_inputs_ = setup_.wait_for_commits;
  } else if (setup_.wait_for_commits && !is_bug_planted("deliver_unsaved_report")) {
    const std::uint64_t report_count = queue_->get_report_count() + queue_->get_pending_reports().size();
    saved_report_count_ = std::min(saved_report_count_, report_count);
  }
  queue_->add_entry(entry);
}

Timestamp Session::get_unsaved_report_time() const {
  const auto& reports = queue_->get_pending_reports();
  const std::uint64_t index = saved_report_count_ - queue_->get_report_count();
  return index < reports.size() ? reports[index].get_delivery_time() : kNever;
}

void Session::add_saved_report(const ReportInput& report) {
  writer_->write_entry(report);
  queue_->add_report(report);
  has_unstaged_inputs_ = true;
}

bool Session::deliver_inputs(Timestamp barrier, std::uint64_t input_limit) {
  for (;;) {
    const DeliveryStop stop = deliver_saved_inputs(barrier, input_limit);
    if (stop == DeliveryStop::kLimit || stop == DeliveryStop::kOutputs) return stop == DeliveryStop::kOutputs;
    start_commit();
    finish_commit();
  }
}

// Returns false if the next input needs take_input.
bool Session::deliver_feed_run(Timestamp barrier, std::uint64_t input_limit) {
  if (has_unsaved_inputs_ || unsaved_input_ != nullptr) return false;
  // A run ends at the first input that needs more than delivery.
  const std::uint64_t first_index = input_count_;
  const std::uint64_t end_index =
      std::min({input_limit, (first_index / kMarkInterval + 1) * kMarkInterval,
                expected_outputs_.empty() ? UINT64_MAX : std::max(first_index, expected_outputs_.front().input_count)});
  FeedRun run = queue_->peek_feed_run(barrier, end_index - first_index, input_digest_);
  if (run.events.empty()) return false;
  run.checksum = feed_checksums_.current;
  run.needs_digest = !setup_.records_only_outputs || is_recovering_;
  runner_->deliver_feed_run(run, first_index, [&] {
    feed_checksums_.current = run.checksum;
    input_digest_ = run.digest;
    input_count_ += run.count;
    queue_->take_feed_run(run);
  });
  return true;
}

DeliveryStop Session::deliver_saved_inputs(Timestamp barrier, std::uint64_t input_limit) {
  const std::vector<Output>& outputs = runner_->get_context().get_outputs();
  while (input_count_ < input_limit) {
    if (setup_.handover != nullptr && !is_recovering_ && setup_.handover->is_pause_requested()) pause_for_handover();
    bool has_delivered_report = false;
    if (!deliver_feed_run(barrier, input_limit)) {
      const Input* input = unsaved_input_ != nullptr ? std::exchange(unsaved_input_, nullptr)
                                                     : queue_->take_input(barrier, saved_report_count_);
      if (input == nullptr) {
        const bool is_report_due = get_unsaved_report_time() <= std::min(barrier, kNever - 1);
        return is_report_due ? DeliveryStop::kUnsavedReport : DeliveryStop::kLimit;
      }
      const bool is_unsaved_timer = input->timer_id > saved_timer_id_ && last_timer_id_ > saved_timer_id_;
      if (has_unsaved_inputs_ || is_unsaved_timer) {
        unsaved_input_ = input;
        return DeliveryStop::kUnsavedInput;
      }
      has_delivered_report = input->source == InputSource::kReport;
      if (has_unstaged_inputs_ && input->source != InputSource::kFeed)
        stage_record(queue_->get_report_count() - (has_delivered_report ? 1 : 0));
      runner_->deliver_input(*input, input_count_);
      input_digest_ = extend_digest(input_digest_, *input);
      if (input->source == InputSource::kFeed) add_to_checksum(feed_checksums_.current, *input->event);
      ++input_count_;
    }
    if (input_count_ % kMarkInterval == 0) feed_checksums_.add_sample_if_due(input_count_);
    if (is_recovering_) {
      check_recovered_outputs();
    } else if (!outputs.empty() || input_count_ % kMarkInterval == 0) {
      collect_outputs();
      if (input_count_ % kMarkInterval == 0) writer_->write_entry(make_mark());
      if (has_delivered_report) stage_record(queue_->get_report_count());
      if (writer_->is_record_full()) append_record();
      return DeliveryStop::kOutputs;
    } else if (has_delivered_report) {
      stage_record(queue_->get_report_count());
    }
  }
  return DeliveryStop::kLimit;
}

void Session::start_commit() {
  has_unsaved_inputs_ = has_unstaged_inputs_ = false;
  saved_timer_id_ = last_timer_id_;
  saved_report_count_ = UINT64_MAX;
  if (!setup_.wait_for_commits) return;
  commit_start_time_ = get_monotonic_time();
  monitor_.commit_time.store(queue_->get_time(), std::memory_order_relaxed);
  append_record();
}

void Session::finish_commit() {
  static Counter& commit_count = get_counter("dependent_commits");
  static Counter& commit_time = get_counter("commit_wait_ns");
  if (!setup_.wait_for_commits) return;
  sink_->wait_for_commit();
  queue_->prefetch_inputs();
  ++commit_count;
  commit_time += get_monotonic_time() - commit_start_time_;
}

void Session::write_checkpoint_if_due(SliceIndex journal_slice, const SessionEntry& driver_entry, bool is_requested) {
  if (setup_.checkpoint_slices == 0) return;
  const SliceIndex period_index = journal_slice / setup_.checkpoint_slices;
  const bool is_new_period = std::exchange(checkpoint_period_index_, period_index) != period_index;
  // A run that would never call on_save must not depend on it.
  if (!is_new_period && !(is_requested && period_index > 0)) return;
  if (!states_.admit_checkpoint()) return;
  auto runner_state = runner_->save_state();
  if (!runner_state) return;
  const auto& reports = queue_->get_pending_reports();
  const Checkpoint checkpoint{sink_->get_record_count() + 1,
                              make_mark(),
                              {reports.begin(), reports.end()},
                              encode_value(driver_entry),
                              states_.write_state(std::move(*runner_state)),
                              restored_event_indices_};
  const std::vector<DeliveryStamp> stamps(queue_->get_stamps().begin(), queue_->get_stamps().end());
  const Bytes encoding = encode_value(checkpoint, stamps, feed_checksums_);
  writer_->write_entry(CheckpointDigest{hash_bytes(encoding)});
  append_record();
  writer_->reset_context();
  // A checkpoint must never refer to records that a crash can lose.
  sink_->wait_for_commit();
  append_checkpoint(encoding);
  ++get_counter("checkpoints_written");
}

std::uint64_t Session::commit_streams() {
  append_record();
  sink_->wait_for_commit();
  if (checkpoint_sink_) checkpoint_sink_->wait_for_commit();
  return sink_->get_record_count();
}

// A later worker that halts before it has recovered the record cannot count the delivered reports.
void Session::append_record() {
  const bool has_unsaved_report = unsaved_input_ != nullptr && unsaved_input_->source == InputSource::kReport;
  if (has_unsaved_report || !queue_->get_pending_reports().empty())
    writer_->write_entry(DeliveredReports{queue_->get_report_count() - (has_unsaved_report ? 1 : 0)});
  writer_->append_record(input_count_, input_digest_);
}

// It also follows each report's callback, so that a halt in recovery counts every report that the strategy has handled.
void Session::stage_record(std::uint64_t delivered_report_count) {
  has_unstaged_inputs_ = false;
  if (setup_.staged_record == nullptr) return;
  writer_->stage_record(*setup_.staged_record, {delivered_report_count}, input_count_, input_digest_);
}

void Session::collect_outputs() {
  std::vector<Output>& outputs = runner_->get_context().get_outputs();
  for (Output& output : outputs) {
    if (const auto* order = std::get_if<OrderOutput>(&output.command)) {
      driver_.handle_order(output.time, *order);
      write_delivered_reports(output.time);
    } else if (const auto* timer = std::get_if<TimerOutput>(&output.command); timer != nullptr && !timer->is_cancel) {
      if (saved_timer_id_ == last_timer_id_ && driver_.is_timer_saved(*timer)) {
        saved_timer_id_ = timer->timer_id;
        has_unstaged_inputs_ = true;
      }
      last_timer_id_ = timer->timer_id;
    }
    digest_output(output);
    const SessionEntry entry = std::move(output);
    writer_->write_entry(entry);
    queue_->add_entry(entry);
  }
  outputs.clear();
}

void Session::write_delivered_reports(Timestamp output_time) {
  const auto& reports = queue_->get_pending_reports();
  if (!reports.empty() && reports.front().get_delivery_time() <= output_time)
    writer_->write_entry(DeliveredReports{queue_->get_report_count()});
}

void Session::digest_output(const Output& output) { output_digest_ = mix_bits(output_digest_ ^ hash_output(output)); }

void Session::check_recovered_outputs() {
  std::vector<Output>& outputs = runner_->get_context().get_outputs();
  const auto expected_end =
      std::ranges::find_if(expected_outputs_, [&](const Output& output) { return output.input_count > input_count_; });
  if (!std::equal(outputs.begin(), outputs.end(), expected_outputs_.begin(), expected_end)) {
    const HaltError error(HaltCause::kNondeterminism, "after a restart, the same inputs produced other outputs");
    if (input_count_ == 0) throw HaltError(error);
    --input_count_;
    throw InputHaltError(error);
  }
  if (outputs.empty()) return;
  for (const Output& output : outputs) digest_output(output);
  expected_outputs_.erase(expected_outputs_.begin(), expected_end);
  outputs.clear();
}

Mark Session::make_mark() { return {queue_->get_position(), input_digest_, output_digest_}; }

SessionEnd Session::finish_session() {
  runner_->stop_strategy();
  collect_outputs();
  const SessionEnd end{std::nullopt,
                       make_mark(),
                       get_orders().get_totals(),
                       runner_->get_context().get_profit(),
                       restored_event_indices_,
                       runner_->get_context().get_check_totals(),
                       feed_checksums_.list_checksums(true),
                       recomputed_from_event_};
  // One record holds the outputs of on_stop and the end, so recovery never meets the former alone.
  writer_->write_frontier(input_count_, input_digest_);
  writer_->seal_session(end);
  return end;
}

SessionEnd Session::halt_session(HaltCause cause, const std::string& reason, bool is_at_input) {
  SessionEnd end{Halt{cause, input_count_, reason, is_at_input}};
  if (runner_) {
    end.totals = get_orders().get_totals();
    end.checks = runner_->get_context().get_check_totals();
    for (const Output& output : runner_->get_context().get_outputs()) {
      if (std::holds_alternative<FailedCheck>(output.command)) end.halt->failed_check = output;
    }
  } else if (monitor_.failed_check.call != CallMonitor::kNoCall) {
    end.halt->failed_check = monitor_.failed_check.to_output();
  }
  end.restored_event_indices = restored_event_indices_;
  end.recomputed_from_event = recomputed_from_event_;
  end.feed_checksums = feed_checksums_.list_checksums(false);
  if (!is_recovering_) {
    // Without the digest, an input that was lost after the last mark would be attributed to the strategy.
    end.mark = {{.input_count = input_count_}, input_digest_};
    if (runner_) end.mark.position.time = runner_->get_context().get_delivery_time();
    if (queue_) end.halt->report_count = queue_->get_report_count();
    writer_->write_frontier(input_count_, input_digest_);
  }
  writer_->seal_session(end);
  return end;
}

}  // namespace lomond
