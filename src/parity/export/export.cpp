#include "parity/export/export.h"

#include <functional>
#include <map>

#include "adapters/session/client_tokens.h"
#include "base/parallel.h"
#include "book/selection_union.h"
#include "feed/storage/sequenced_tape_reader.h"
#include "parity/export/parallel_formatter.h"
#include "parity/source/event_reader.h"
#include "parity/source/trading_reader.h"
#include "parity/stored_run/selected_feed.h"
#include "protocol/itch.h"
#include "protocol/ouch.h"

namespace lomond {
namespace {

// More threads would only wait for the one that writes.
std::size_t get_export_thread_count() { return std::min<std::size_t>(get_core_count(), 16); }

std::vector<Column> select_columns(const RunReader& run, const ExportRequest& request) {
  std::vector<Column> columns;
  const auto add_columns = [&](Column first, Column last, std::initializer_list<ExportStream> streams) {
    if (std::ranges::count(streams, request.stream) == 0) return;
    for (std::uint8_t column = first; column <= last; ++column) columns.push_back(Column{column});
  };
  using enum ExportStream;
  if (request.stream == kPositions) {
    columns = std::vector{kStrategyColumn,
                          kSequenceColumn,
                          kTypeColumn,
                          kSymbolColumn,
                          kSideColumn,
                          kPriceColumn,
                          kQuantityColumn,
                          kExchangeTimestampColumn,
                          kDeliveryTimestampColumn,
                          kFeeColumn,
                          kPositionColumn};
    if (!request.strategy_name.empty()) std::erase(columns, kStrategyColumn);
    return columns;
  }
  if (request.strategy_name.empty()) add_columns(kStrategyColumn, kStrategyColumn, {kReports, kInputs, kOutputs});
  add_columns(kEventIndexColumn, kEventIndexColumn, {kInputs, kOutputs});
  add_columns(kSourceColumn, kSourceColumn, {kInputs});
  add_columns(kSequenceColumn, kSequenceColumn, {kReports, kInputs});
  add_columns(kTypeColumn, kTypeColumn, {kFeed, kReports, kInputs, kOutputs});
  add_columns(kClientOrderIdColumn, kClientOrderIdColumn, {kReports, kInputs, kOutputs});
  add_columns(kSymbolColumn, kQuantityColumn, {kFeed, kReports, kInputs, kOutputs});
  add_columns(kExchangeTimestampColumn, kExchangeTimestampColumn, {kFeed, kReports, kInputs});
  add_columns(kDeliveryTimestampColumn, kDeliveryTimestampColumn, {kReports, kInputs});
  add_columns(kSendTimestampColumn, kArrivalTimestampColumn, {kOutputs});
  add_columns(kCodeColumn, kCodeColumn, {kFeed, kReports, kInputs});
  add_columns(kTokenColumn, kDisplayColumn, {kReports, kInputs, kOutputs});
  add_columns(kReferenceColumn, kReferenceColumn, {kFeed, kReports, kInputs});
  add_columns(kOrdinalColumn, kAskQuantityColumn, {kFeed, kInputs});
  add_columns(kTimerIdColumn, kTimerIdColumn, {kInputs, kOutputs});
  add_columns(kDeadlineColumn, kValueColumn, {kOutputs});
  if (run.has_text_tokens()) add_columns(kClientTokenColumn, kClientTokenColumn, {kReports, kInputs, kOutputs});
  if (!has_fee_and_auction_columns(run.get_contents().rules)) return columns;
  add_columns(kFeeColumn, kFeeColumn, {kReports, kInputs});
  add_columns(kDirectionColumn, kLevel3PriceColumn, {kFeed, kInputs});
  return columns;
}

// Finds the ITCH messages behind a strategy's feed inputs, whose keys increase.
class WireFeed {
 public:
  WireFeed(const RunReader& run, const StrategyConfig& strategy)
      : start_time_(strategy.start_time), feed_(run, strategy.symbols), slices_(run.open_slices(strategy.symbols)) {}

  ByteSpan find_frame(const MarketEvent& event) {
    const bool is_snapshot = start_time_ > 0 && event.get_exchange_timestamp() <= start_time_;
    const PartitionId partition = get_partition(event.instrument_id);
    Cursor& cursor = is_snapshot ? snapshots_[partition] : slice_;
    if (is_snapshot && cursor.frames.empty()) cursor = {slices_->fetch_snapshot(partition, start_time_)};
    for (;;) {
      for (const itch::MessageView message : itch::MessageRange(ByteSpan(cursor.frames).subspan(cursor.offset))) {
        cursor.offset += message.get_frame().size();
        if (message.get_key() == event.key) return message.get_frame();
      }
      if (is_snapshot || !feed_.read_slice()) throw Error("the feed has no message with key {}", event.key);
      cursor = {merge_chunks(feed_.get_chunks())};
    }
  }

 private:
  struct Cursor {
    Bytes frames;
    std::size_t offset = 0;
  };

  Timestamp start_time_;
  SelectedFeed feed_;
  std::unique_ptr<SliceSource> slices_;
  Cursor slice_;
  std::array<Cursor, kPartitionCount> snapshots_;
};

bool is_notice(const SessionEvent& event) {
  return event.get_market_event() != nullptr && event.get_market_event()->type > MarketEventType::kOther;
}

bool is_prefix(const SessionScan& prefix, const SessionScan& session) {
  const auto prefix_source = prefix.open_records();
  const auto source = session.open_records();
  while (const std::optional<ByteSpan> prefix_record = prefix_source->read_record()) {
    const std::optional<ByteSpan> record = source->read_record();
    if (!record || !std::ranges::equal(*record, *prefix_record)) return false;
  }
  return true;
}

// Writes one part of an export: the CSV header, the feed's events or one session.
class Exporter {
 public:
  Exporter(const RunReader& run, const ExportRequest& request, OrderedOutput::Part& part)
      : run_(run), request_(request), part_(part), columns_(select_columns(run, request)) {
    for (const Column column : columns_) {
      json_prefixes_[column] =
          fmt::format("{}\"{}\":", column == columns_.front() ? '{' : ',', get_column_name(column));
    }
  }

  // Runs `write_events`, whose events other threads then format. If it throws, its earlier events are still written.
  void format_in_parallel(const std::string& strategy_name, const std::function<void()>& write_events) {
    formatter_.emplace(part_, get_export_thread_count(), [this, &strategy_name](auto events, std::string& text) {
      EventRow row;
      for (const SessionEvent& event : events) {
        fill_row(event, strategy_name, row);
        append_row(text, row, is_notice(event));
      }
    });
    const std::exception_ptr error = capture_exception(write_events);
    formatter_->flush_events();
    if (error) std::rethrow_exception(error);
  }

  void write_header() {
    if (request_.format != ExportFormat::kCsv) return;
    for (const Column column : columns_) row_[column] = get_column_name(column);
    write_row(true);
  }

  // Returns why the session is incomplete, or an empty string.
  std::string export_strategy(const std::string& name) {
    const SessionScan session = scan_strategy(run_, name);
    if (session.may_lack_commits())
      return fmt::format("strategy '{}': {} {}", name, session.explain_incompleteness(), export_longest_copy(session));
    if (session.header) export_session(session);
    const bool is_complete = session.is_sealed || session.is_stopped();
    return is_complete ? "" : fmt::format("strategy '{}': {}", name, session.explain_incompleteness());
  }

  void export_feed_events(const SymbolSelection& selection) {
    const auto slices = run_.open_slices(selection);
    for (FeedCursor cursor({.symbols = selection}, *slices, 0); cursor.get_next_time() != kNever;) {
      for (cursor.load_next_slice(); cursor.has_event();) {
        const MarketEvent& event = *cursor.take_event();
        write_event({.content = event, .feed_symbol = cursor.get_symbol(event.instrument_id)}, {});
      }
    }
  }

 private:
  SessionScan scan_strategy(const RunReader& run, const std::string& name) const {
    return request_.stream == ExportStream::kInputs ? scan_session(run, request_.path, name)
                                                    : scan_session_stream(run, request_.path, name);
  }

  // Returns a sentence that says which copy it has written.
  std::string export_longest_copy(const SessionScan& halted_session) {
    std::optional<SessionScan> longest;
    for (const auto& run : request_.abandoned_copies.get()) {
      SessionScan copy = scan_strategy(*run, halted_session.strategy_name);
      // Another group's disks, and those that were abandoned after the halt, give the halted session.
      if (!copy.header || is_prefix(copy, halted_session)) continue;
      if (!longest || !is_prefix(copy, *longest)) longest = std::move(copy);
    }
    export_session(longest ? *longest : halted_session);
    return longest ? "The export has the further commits of those machines' disks, instead of the halt."
                   : "No disk that answers has further commits; start `lomond node` on any machine that was lost.";
  }

  void read_client_tokens(const SessionScan& session) {
    client_tokens_.emplace(std::filesystem::temp_directory_path(), get_ouch_version(session.get_config()));
    const auto source = session.open_records();
    SessionReader reader(*source);
    while (const SessionEntry* entry = reader.read_entry()) client_tokens_->recover_entry(*entry);
  }

  void export_session(const SessionScan& session) {
    strategy_ = session.get_config().strategy;
    if (request_.stream == ExportStream::kPositions) return export_positions(session);
    if (session.coverage.has_text_tokens) read_client_tokens(session);
    if (request_.stream == ExportStream::kInputs) {
      if (request_.format == ExportFormat::kRaw) wire_feed_.emplace(run_, session.get_config().strategy);
      EventReader reader(session);
      while (const SessionEvent* event = reader.read_event()) {
        if (event->get_output() == nullptr) write_event(*event, session.strategy_name);
      }
      return;
    }
    TradingReader reader(session);
    if (session.get_halt() != nullptr) reader.omit_undelivered_reports(*session.get_halt());
    while (const SessionEvent* event = reader.read_event()) {
      if ((event->get_output() != nullptr) == (request_.stream == ExportStream::kOutputs))
        write_event(*event, session.strategy_name);
    }
    if (request_.stream != ExportStream::kReports || session.get_halt() == nullptr) return;
    reader.add_halt_reports();
    while (const SessionEvent* event = reader.read_event()) write_event(*event, session.strategy_name);
  }

  // Writes the starting positions, and then each fill with the position that it leaves.
  void export_positions(const SessionScan& session) {
    std::map<std::uint64_t, Quantity> positions;
    for (const StartingPosition& start : strategy_.starting_positions) {
      row_ = {};
      row_[kStrategyColumn] = std::string_view(session.strategy_name);
      row_[kTypeColumn] = std::string_view("starting_position");
      row_[kSymbolColumn] = start.symbol.get_text();
      if (start.price != 0) row_[kPriceColumn] = Dollars{start.price};
      row_[kPositionColumn] = positions[start.symbol.get_bits()] = start.quantity;
      write_row(true);
    }
    DeliveredTradingReader reader(session);
    while (const SessionEvent* event = reader.find_event(std::mem_fn(&SessionEvent::is_fill))) {
      const ReportInput& fill = *event->get_report();
      const Quantity shares = fill.report.shares;
      fill_row(*event, session.strategy_name, row_);
      row_[kPositionColumn] = positions[fill.symbol.get_bits()] += fill.side == Side::kBuy ? shares : -shares;
      write_row(true);
    }
  }

  void fill_row(const SessionEvent& event, std::string_view strategy_name, EventRow& row) const {
    fill_event_row(event, row);
    row[kStrategyColumn] = strategy_name;
    if (event.is_fill()) {
      const double fee = static_cast<double>(compute_fee(strategy_, event.get_report()->report)) / 1e6;
      row[kFeeColumn] = DoubleBits{std::bit_cast<std::uint64_t>(fee)};
    }
  }

  void write_event(const SessionEvent& event, std::string_view strategy_name) {
    if (request_.format == ExportFormat::kRaw) return write_wire_message(event);
    // ClientTokens reads a file, so only one thread may use it.
    if (formatter_ && !is_first_row_ && !client_tokens_) return formatter_->add_event(event);
    fill_row(event, strategy_name, row_);
    ouch::WireToken text;
    if (const auto* token = std::get_if<Token>(&row_[kTokenColumn]);
        client_tokens_ && token != nullptr && *token != 0) {
      text = client_tokens_->encode_token(*token);
      row_[kClientTokenColumn] = wire::trim_padding({text.data(), text.size()});
    }
    // The first row has every key, so that a table of any export has the same columns.
    write_row(is_first_row_ || is_notice(event));
    is_first_row_ = false;
  }

  // Timers and signals have no wire form.
  void write_wire_message(const SessionEvent& event) {
    if (event.get_market_event() != nullptr) return write_bytes(wire_feed_->find_frame(*event.get_market_event()));
    frame_.resize(wire::kLengthPrefixSize);
    const ouch::TokenMap& tokens = client_tokens_ ? *client_tokens_ : ouch::get_decimal_token_map();
    const OuchCodec& codec = get_codec(client_tokens_ ? client_tokens_->get_version() : OuchVersion::kVersion4);
    if (event.get_report() != nullptr) codec.append_report(frame_, event.get_report()->report, tokens);
    if (event.get_order() != nullptr) codec.append_order(frame_, event.get_order()->message, tokens);
    const auto length = static_cast<std::uint16_t>(frame_.size() - wire::kLengthPrefixSize);
    wire::store_fields(frame_.data(), length);
    if (length > 0) write_bytes(frame_);
  }

  // Unless has_notice_columns, a JSON row ends before kDirectionColumn.
  void append_row(std::string& text, const EventRow& row, bool has_notice_columns) const {
    const bool is_csv = request_.format == ExportFormat::kCsv;
    for (const Column column : columns_) {
      if (is_csv) {
        if (column != columns_.front()) text += ',';
        append_csv_cell(text, row[column]);
      } else {
        if (column == kDirectionColumn && !has_notice_columns) break;
        append_json_cell(text += json_prefixes_[column], row[column]);
      }
    }
    text += is_csv ? "\n" : "}\n";
  }

  void write_row(bool has_notice_columns) {
    append_row(part_.buffer, row_, has_notice_columns);
    part_.limit_buffer();
  }

  void write_bytes(ByteSpan bytes) {
    part_.buffer += to_text(bytes);
    part_.limit_buffer();
  }

  const RunReader& run_;
  const ExportRequest& request_;
  OrderedOutput::Part& part_;
  std::vector<Column> columns_;
  std::array<std::string, kColumnCount> json_prefixes_;
  std::optional<WireFeed> wire_feed_;
  std::optional<ClientTokens> client_tokens_;
  StrategyConfig strategy_;
  EventRow row_;
  Bytes frame_;
  bool is_first_row_ = true;
  std::optional<ParallelFormatter> formatter_;
};

// Threads take turns to read a slice, and merge their slices concurrently.
void export_raw_feed(const RunReader& run, const SymbolSelection& selection, OrderedOutput& output,
                     std::size_t next_part_index) {
  const std::size_t thread_count = get_export_thread_count();
  SelectedFeed feed(run, selection, thread_count);
  std::mutex mutex;
  bool can_read = true;
  run_in_parallel(thread_count, thread_count, [&](std::size_t) {
    // An exception from read_slice leaves can_read false, so no later slice is written.
    for (std::unique_lock lock(mutex); std::exchange(can_read, false) && feed.read_slice(); lock.lock()) {
      can_read = true;
      const ChunkArray chunks = feed.take_chunks();
      const std::size_t index = next_part_index++;
      lock.unlock();
      output.write_part(index, [&](OrderedOutput::Part& part) { part.buffer = to_text(merge_chunks(chunks)); });
    }
  });
  if (!feed.get_manifest().info.is_last) throw Error("the export is incomplete: the feed is not sealed");
}

}  // namespace

void export_stream(const RunReader& run, const ExportRequest& request, int output_descriptor) {
  using Part = OrderedOutput::Part;
  run.check_tape_hash();
  OrderedOutput output(output_descriptor);
  output.write_part(0, [&](Part& part) { Exporter(run, request, part).write_header(); });
  std::vector<std::string> names =
      request.strategy_name.empty() ? request.selected_names : std::vector{request.strategy_name};
  if (request.stream == ExportStream::kFeed) {
    SymbolSelection selection = unite_selections(
        names, [&](const std::string& name) { return read_config(run, request.path, name).strategy.symbols; });
    selection.is_all |= names.empty();
    if (request.format == ExportFormat::kRaw) return export_raw_feed(run, selection, output, 1);
    return output.write_part(1, [&](Part& part) {
      Exporter exporter(run, request, part);
      exporter.format_in_parallel("", [&] { exporter.export_feed_events(selection); });
    });
  }
  if (names.empty()) names = run.get_contents().strategy_names;
  std::vector<std::string> problems(names.size());
  run_in_parallel(names.size(), get_export_thread_count(), [&](std::size_t index) {
    output.write_part(index + 1, [&](Part& part) {
      Exporter exporter(run, request, part);
      const auto export_strategy = [&] { problems[index] = exporter.export_strategy(names[index]); };
      // Many strategies have a thread each.
      names.size() < get_export_thread_count() ? exporter.format_in_parallel(names[index], export_strategy)
                                               : export_strategy();
    });
  });
  std::erase(problems, "");
  if (!problems.empty()) throw Error("the export is incomplete: {}", problems.back());
}

}  // namespace lomond
