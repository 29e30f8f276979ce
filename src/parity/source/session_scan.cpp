#include "parity/source/session_scan.h"

#include <boost/pfr/core.hpp>
#include <cstring>
#include <deque>

#include "base/hash.h"
#include "base/parallel.h"
#include "parity/source/order_ledger.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

constexpr std::size_t kBufferedFillCount = 8192;

// Copies the fields of `value` without their padding, and returns the end of the copy.
template <typename Type>
[[gnu::always_inline]] inline std::uint8_t* pack_fields(const Type& value, std::uint8_t* output) {
  if constexpr (std::has_unique_object_representations_v<Type>) {
    std::memcpy(output, &value, sizeof(value));
    return output + sizeof(value);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { output = pack_fields(field, output); });
    return output;
  }
}

// Only scans of one process compare the result, so it needs no stable encoding.
template <typename Type>
std::uint64_t hash_fields(const Type& value) {
  std::array<std::uint8_t, sizeof(Type)> bytes;
  return hash_bytes({bytes.data(), pack_fields(value, bytes.data())});
}

class ScannedRecordSource final : public RecordSource {
 public:
  ScannedRecordSource(const SessionScan& scan, std::uint64_t first_index)
      : source_(scan.run->get_store().open_source(scan.get_stream(), first_index, ReadMode::kCommitted)),
        next_index_(first_index),
        end_index_(scan.records.record_count),
        damage_(scan.end ? "" : scan.damage),
        is_sealed_(scan.is_sealed) {}

  std::optional<ByteSpan> read_record() override {
    if (next_index_ >= end_index_) {
      if (!damage_.empty()) throw Error("{}", damage_);
      return std::nullopt;
    }
    const std::optional<ByteSpan> record = source_->read_record();
    if (!record) throw Error("record {} of {} is no longer readable", next_index_, end_index_);
    ++next_index_;
    return record;
  }

  bool is_sealed() const override { return is_sealed_; }

 private:
  std::unique_ptr<RecordSource> source_;
  std::uint64_t next_index_;
  const std::uint64_t end_index_;
  const std::string damage_;
  const bool is_sealed_;
};

// Belongs to one thread at a time.
class SessionScanner {
 public:
  SessionScanner(SessionScan& scan, const DivergenceLimits* limits, bool checks_feed = true)
      : scan_(scan), limits_(limits), checks_feed_(checks_feed) {
    if (limits == nullptr) return;
    scan.exposure.notional.limit = limits->max_peak_notional;
    scan.exposure.open_orders.limit = limits->max_peak_open_orders;
    scan.rejects.limit = limits->max_rejects;
  }

  // These four require limits.
  bool needs_fills() const { return unread_fills_.empty() && !is_at_end_; }

  void buffer_fills() {
    while (unread_fills_.size() < kBufferedFillCount && scan_next_record()) {
    }
  }

  const SessionEvent* get_buffered_fill() const { return unread_fills_.empty() ? nullptr : &unread_fills_.front(); }

  void pop_fill() { unread_fills_.pop_front(); }

  void scan_remainder() {
    while (scan_next_record()) unread_fills_.clear();
  }

 private:
  // Returns false at the end of what is readable.
  bool scan_next_record() {
    if (is_at_end_) return false;
    try {
      is_at_end_ = !(source_ ? read_record() : read_header());
    } catch (const Error& error) {
      scan_.damage = error.what();
      is_at_end_ = true;
    }
    if (is_at_end_) finish_scan();
    return !is_at_end_;
  }

  void finish_scan() {
    const Halt* halt = scan_.get_halt();
    deliver_reports(halt != nullptr ? halt->report_count.value_or(UINT64_MAX) : UINT64_MAX);
    // The worker's totals include the unsent orders of the failed call, and lack whatever it had yet to recover.
    // A gateway counts no races, and stores no totals at a halt.
    if (scan_.end && limits_ != nullptr && (halt != nullptr || !scan_.coverage.is_replayable))
      scan_.end->totals = ledger_.get_totals();
  }

  bool read_header() {
    store_ = scan_.run->lease_cached_store();
    source_ = store_->open_source(scan_.get_stream(), 0, ReadMode::kCommitted);
    const auto record = source_->read_record();
    if (!record) return false;
    scan_.records.add_record(*record);
    scan_.header = decode_session_header(*record);
    scan_.coverage = get_session_coverage(*scan_.header);
    fills_.emplace(scan_.get_config().strategy, scan_.fills);
    scan_.profile.set_starting_positions(scan_.get_config().strategy.starting_positions);
    for (const StartingPosition& start : scan_.get_config().strategy.starting_positions) {
      if (limits_ != nullptr) measure_position(start.symbol, nullptr);
    }
    return true;
  }

  bool read_record() {
    if (const auto record = source_->read_record()) {
      scan_record(*record);
      return true;
    }
    if (source_->is_sealed() && !scan_.end) throw Error("the stream is sealed before the end of the session");
    scan_.is_end_proven = source_->is_end_proven();
    scan_.is_sealed =
        source_->is_sealed() && (!checks_feed_ || scan_.run->is_feed_sealed(scan_.get_config().strategy.symbols));
    return false;
  }

  void scan_record(ByteSpan record) {
    scan_.records.add_record(record);
    for (Decoder decoder(record); !decoder.is_at_end();) {
      if (scan_.end) throw Error("an entry follows the end of the session");
      decoder_.decode_entry(decoder, entry_);
      scan_entry();
    }
  }

  void scan_entry() {
    std::visit(Overloaded{[&](const Output& output) {
                            output_digest_ = mix_bits(output_digest_ ^ hash_output(output));
                            add_order(output);
                            if (std::holds_alternative<FailedCheck>(output.command))
                              scan_.first_failed_check = make_output_event(output);
                          },
                          [&](const ReportInput& input) {
                            ++scan_.report_count;
                            report_digests_.push_back(mix_bits(report_digests_.back() ^ hash_fields(input)));
                            undelivered_reports_.push_back(input);
                          },
                          [&](const DeliveredReports& delivered) { max_report_count_ = delivered.report_count; },
                          [&](const Frontier& frontier) {
                            scan_.input_count = frontier.input_count;
                            frontier_report_count_ =
                                std::min(scan_.report_count, std::exchange(max_report_count_, UINT64_MAX));
                          },
                          [&](const Mark& mark) { add_mark(mark); },
                          [&](const SessionEnd& end) {
                            if (!end.halt) add_mark(end.mark);
                            scan_.end = end;
                            if (end.halt) add_halt(*scan_.end->halt);
                          },
                          [](const auto&) {}},
               entry_);
  }

  void add_halt(Halt& halt) {
    if (!halt.report_count && scan_.coverage.is_replayable) halt.report_count = frontier_report_count_;
    if (halt.failed_check && !scan_.first_failed_check)
      scan_.first_failed_check = make_output_event(*halt.failed_check);
  }

  void add_order(const Output& output) {
    const auto* order = std::get_if<OrderOutput>(&output.command);
    if (order == nullptr) return;
    scan_.order_digest = mix_bits(scan_.order_digest ^ hash_fields(*order));
    deliver_reports(std::exchange(max_report_count_, UINT64_MAX), output.time);
    if (limits_ == nullptr) return;
    const std::optional<OrderTerms> terms = ledger_.apply_order(*order);
    scan_.profile.add_order(output.time, order->message, terms, ledger_.get_working_order_count());
    scan_.exposure.open_orders.add_value(static_cast<Quantity>(ledger_.get_open_order_count()), [&] {
      return Peak::Breach{order->message.symbol, make_output_event(output), scan_.path};
    });
  }

  // Reports are journalled before their delivery, and count only from then on.
  void deliver_reports(std::uint64_t max_count, Timestamp max_time = kNever) {
    for (; !undelivered_reports_.empty() && delivered_report_count_ < max_count; undelivered_reports_.pop_front()) {
      const ReportInput& input = undelivered_reports_.front();
      if (input.get_delivery_time() > max_time) return;
      ++delivered_report_count_;
      if (input.report.type == ReportType::kFilled) add_fill(input);
      if (input.report.type == ReportType::kRejected) add_reject(input);
      scan_.accepted_order_count += input.report.type == ReportType::kAccepted;
      if (limits_ == nullptr) continue;
      ledger_.apply_report(input);
      scan_.profile.add_report(input);
    }
  }

  void add_fill(const ReportInput& fill) {
    fills_->add_fill(fill);
    scan_.fill_ids.add_value(fill.client_order_id);
    scan_.fill_times.add_value(fill.report.timestamp);
    if (limits_ == nullptr) return;
    unread_fills_.push_back(make_report_event(fill));
    measure_position(fill.symbol, &unread_fills_.back());
  }

  // `fill` is null for a starting position.
  void measure_position(Symbol symbol, const SessionEvent* fill) {
    const auto make_breach = [&] {
      return Peak::Breach{symbol, fill != nullptr ? std::optional(*fill) : std::nullopt, scan_.path};
    };
    const auto get_limit = [&] { return limits_->find_position_limit(symbol); };
    scan_.exposure.position.add_value(symbol, scan_.fills.get_position(symbol), get_limit, make_breach);
    scan_.exposure.notional.add_value(scan_.fills.get_saturated_notional(), make_breach);
  }

  void add_reject(const ReportInput& reject) {
    if (!scan_.first_reject) scan_.first_reject = make_report_event(reject);
    scan_.rejects.add_value(scan_.rejects.magnitude + 1,
                            [&] { return Peak::Breach{reject.symbol, make_report_event(reject), scan_.path}; });
  }

  static SessionEvent make_output_event(const Output& output) { return {output, output.time, get_event_index(output)}; }

  SessionEvent make_report_event(const ReportInput& input) const {
    return {input, input.get_delivery_time(), std::nullopt, delivered_report_count_};
  }

  void add_mark(const Mark& mark) {
    const std::uint64_t previous_count = scan_.marks.empty() ? 0 : scan_.marks.back().mark.position.report_count;
    const std::uint64_t new_report_count = mark.position.report_count - previous_count;
    if (mark.output_digest != output_digest_ || new_report_count >= report_digests_.size()) {
      throw Error("the entries before event {} do not match their mark", mark.position.input_count);
    }
    report_digests_.erase(report_digests_.begin(), std::next(report_digests_.begin(), new_report_count));
    scan_.marks.push_back({mark, report_digests_.front()});
    deliver_reports(mark.position.report_count);
  }

  SessionScan& scan_;
  const DivergenceLimits* const limits_;
  const bool checks_feed_;
  std::unique_ptr<JournalStore> store_;
  std::unique_ptr<RecordSource> source_;
  bool is_at_end_ = false;
  std::optional<FillSeriesBuilder> fills_;
  std::deque<SessionEvent> unread_fills_;
  std::deque<ReportInput> undelivered_reports_;
  std::uint64_t delivered_report_count_ = 0;
  std::uint64_t max_report_count_ = UINT64_MAX;  // Of the reports that precede the next order or frontier.
  std::uint64_t frontier_report_count_ = 0;
  OrderLedger ledger_;
  SessionDecoder decoder_;
  SessionEntry entry_;
  std::uint64_t output_digest_ = 0;
  // Element i covers the reports before the last mark and i more. Reports are journalled before their delivery.
  std::deque<std::uint64_t> report_digests_{0};
};

void scan_both_sides(Sides<SessionScanner>& scanners, void (SessionScanner::*scan)()) {
  run_in_parallel(scanners.size(), scanners.size(), [&](std::size_t side) { (scanners[side].*scan)(); });
}

// Returns the next fill of one side, or nullptr after its whole stream.
const SessionEvent* peek_fill(Sides<SessionScanner>& scanners, std::size_t side) {
  if (scanners[side].needs_fills()) scan_both_sides(scanners, &SessionScanner::buffer_fills);
  return scanners[side].get_buffered_fill();
}

// Applies the fills of both sessions that have the earliest venue time to `differences`, and appends them to `fills`.
void apply_earliest_fills(Sides<SessionScanner>& scanners,
                          boost::unordered_flat_map<std::uint64_t, Quantity>& differences,
                          std::vector<std::pair<std::size_t, SessionEvent>>& fills) {
  const auto get_next_time = [&](std::size_t side) {
    const SessionEvent* fill = peek_fill(scanners, side);
    return fill != nullptr ? fill->get_report()->report.timestamp : kNever;
  };
  const Timestamp time = std::min({get_next_time(0), get_next_time(1), kNever - 1});
  for (const std::size_t side : {0, 1}) {
    for (; get_next_time(side) <= time; scanners[side].pop_fill()) {
      const ReportInput& fill = *fills.emplace_back(side, *peek_fill(scanners, side)).second.get_report();
      const Quantity shares = fill.report.shares;
      differences[fill.symbol.get_bits()] += (fill.side == Side::kBuy) == (side == 1) ? shares : -shares;
    }
  }
}

}  // namespace

bool ScannedMark::operator==(const ScannedMark& other) const {
  return mark.position.input_count == other.mark.position.input_count && mark.input_digest == other.mark.input_digest &&
         mark.output_digest == other.mark.output_digest && report_digest == other.report_digest;
}

std::string_view get_halt_cause_name(HaltCause cause) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"strategy_failure", "nondeterminism", "venue", "adapter", "feed_order", "misdelivery", "worker_failure"});
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string SessionScan::explain_incompleteness() const {
  if (const Halt* halt = get_halt()) {
    return fmt::format("{} halted at event {} ({}): {}.", label, halt->event_index, get_halt_cause_name(halt->cause),
                       halt->reason);
  }
  if (!damage.empty()) return fmt::format("The journal of {} is damaged: {}.", label, damage);
  if (!header) return fmt::format("{} has no session of this strategy.", label);
  if (is_stopped())
    return fmt::format("{} is not sealed, because its venue has not reached the end of the tape.", label);
  if (coverage.is_whole_without_seal)
    return fmt::format("{} may have further records, because {}.", label, kUnprovenEndReason);
  return fmt::format("The journal of {} is not sealed; it has {} events.", label, input_count);
}

std::unique_ptr<RecordSource> SessionScan::open_records(std::uint64_t first_index) const {
  return std::make_unique<ScannedRecordSource>(*this, first_index);
}

SessionScan scan_session(const RunReader& run, const std::string& path, const std::string& strategy_name,
                         const DivergenceLimits* limits) {
  SessionScan scan{&run, path, strategy_name, path};
  SessionScanner(scan, limits).scan_remainder();
  return scan;
}

SessionScan scan_session_stream(const RunReader& run, const std::string& path, const std::string& strategy_name) {
  SessionScan scan{&run, path, strategy_name, path};
  SessionScanner(scan, nullptr, false).scan_remainder();
  return scan;
}

PairScan scan_sim_and_live(const RunReader& run, const std::string& strategy_name, const DivergenceLimits& limits) {
  PairScan scans{{SessionScan{&run, "sim", strategy_name, "sim"}, SessionScan{&run, "live", strategy_name, "live"}}};
  Sides<SessionScanner> scanners{SessionScanner(scans.sessions[0], &limits),
                                 SessionScanner(scans.sessions[1], &limits)};
  // A session that stopped early lacks the fills that were due from then on. Unless a halt has recorded that time, it
  // is known to have run only until its last fill.
  const auto follows_other_session = [&](const std::pair<std::size_t, SessionEvent>& fill) {
    const std::size_t side = 1 - fill.first;
    const SessionScan& other = scans.sessions[side];
    if (peek_fill(scanners, side) != nullptr || other.is_finished()) return false;
    return !other.end || fill.second.time >= other.end->mark.position.time;
  };
  const auto get_limit = [&] { return limits.max_peak_position_difference; };
  boost::unordered_flat_map<std::uint64_t, Quantity> differences;
  for (std::vector<std::pair<std::size_t, SessionEvent>> fills;; fills.clear()) {
    apply_earliest_fills(scanners, differences, fills);
    if (fills.empty() || std::ranges::any_of(fills, follows_other_session)) break;
    for (const auto& fill : fills) {
      const Symbol symbol = fill.second.get_symbol();
      scans.peak_position_difference.add_value(symbol, differences[symbol.get_bits()], get_limit, [&] {
        return Peak::Breach{symbol, fill.second, scans.sessions[fill.first].path};
      });
    }
  }
  scan_both_sides(scanners, &SessionScanner::scan_remainder);
  return scans;
}

SessionConfig read_config(const RunReader& run, const std::string& path, const std::string& strategy_name) {
  const std::string stream = get_session_stream(path, strategy_name);
  const auto header = read_session_header(*run.get_store().open_source(stream, 0, ReadMode::kCommitted));
  if (!header) throw Error("session {} has not started", stream);
  return header->config;
}

bool are_identical(const SessionScan& left, const SessionScan& right) {
  return left.is_complete() && right.is_complete() && left.marks.back() == right.marks.back();
}

}  // namespace lomond
