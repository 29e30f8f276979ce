#include "parity/session_scan.h"

#include <deque>

#include "base/hash.h"
#include "runtime/session_reader.h"

namespace lomond {
namespace {

class SessionScanner {
 public:
  explicit SessionScanner(SessionScan& scan) : scan_(scan), fills_(scan.get_config().strategy, scan.fills) {}

  void scan_record(ByteSpan record) {
    for (Decoder decoder(record); !decoder.is_at_end();) {
      if (scan_.end) throw Error("an entry follows the end of the session");
      const ByteSpan remainder = decoder.get_remainder();
      decode_session_entry(decoder, entry_);
      // The first byte is the entry's type index.
      scan_entry(remainder.first(remainder.size() - decoder.get_remainder().size()).subspan(1));
    }
  }

 private:
  void scan_entry(ByteSpan encoding) {
    std::visit(Overloaded{[&](const Output&) { output_digest_ = mix_bits(output_digest_ ^ hash_bytes(encoding)); },
                          [&](const ReportInput& input) {
                            ++scan_.report_count;
                            report_digests_.push_back(mix_bits(report_digests_.back() ^ hash_bytes(encoding)));
                            if (input.report.type == ReportType::kFilled) fills_.add_fill(input);
                          },
                          [&](const Frontier& frontier) { scan_.input_count = frontier.input_count; },
                          [&](const Mark& mark) { add_mark(mark); },
                          [&](const SessionEnd& end) {
                            if (!end.halt) add_mark(end.mark);
                            scan_.end = end;
                          },
                          [](const auto&) {}},
               entry_);
  }

  void add_mark(const Mark& mark) {
    const std::uint64_t previous_count = scan_.marks.empty() ? 0 : scan_.marks.back().mark.position.report_count;
    const std::uint64_t new_report_count = mark.position.report_count - previous_count;
    if (mark.output_digest != output_digest_ || new_report_count >= report_digests_.size()) {
      throw Error("the entries before event {} do not match their mark", mark.position.input_count);
    }
    report_digests_.erase(report_digests_.begin(), std::next(report_digests_.begin(), new_report_count));
    scan_.marks.push_back({mark, report_digests_.front()});
  }

  SessionScan& scan_;
  FillSeriesBuilder fills_;
  SessionEntry entry_;
  std::uint64_t output_digest_ = 0;
  // Element i covers the reports before the last mark and i more. Reports are journalled before their delivery.
  std::deque<std::uint64_t> report_digests_{0};
};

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
  return fmt::format("The journal of {} is not sealed; it has {} events.", label, input_count);
}

std::unique_ptr<RecordSource> SessionScan::open_records(std::uint64_t first_index) const {
  JournalStore& store = private_store ? *private_store : run->get_store();
  return store.open_source(get_session_stream(path, strategy_name), first_index, ReadMode::kCommitted);
}

SessionScan scan_session(const RunReader& run, const std::string& path, const std::string& strategy_name,
                         std::shared_ptr<JournalStore> private_store) {
  SessionScan scan{&run, std::move(private_store), path, strategy_name, path};
  try {
    const auto source = scan.open_records(0);
    scan.header = read_session_header(*source);
    if (!scan.header) return scan;
    SessionScanner scanner(scan);
    while (const auto record = source->read_record()) scanner.scan_record(*record);
    if (source->is_sealed() && !scan.end) throw Error("the stream is sealed before the end of the session");
    scan.is_sealed = source->is_sealed() && run.is_feed_sealed(scan.get_config().strategy.symbols);
  } catch (const Error& error) {
    scan.damage = error.what();
  }
  return scan;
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

std::optional<RecordedEnvironment> read_stamps(const SessionScan& session) {
  if (session.get_config().clock != ClockMode::kWall) return std::nullopt;
  // A replay sends no orders, so only the session that it follows has arrival stamps.
  const std::string stream =
      get_session_stream(session.header->is_replay ? "live" : session.path, session.strategy_name);
  return read_recorded_environment(*session.run->get_store().open_source(stream, 1, ReadMode::kCommitted));
}

}  // namespace lomond
