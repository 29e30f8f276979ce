#include "parity/export.h"

#include "adapters/client_tokens.h"
#include "feed/sequenced_tape_reader.h"
#include "parity/event_reader.h"
#include "parity/selected_feed.h"
#include "parity/trading_reader.h"
#include "protocol/itch.h"
#include "protocol/ouch.h"

namespace lomond {
namespace {

constexpr std::size_t kOutputBufferSize = 256 << 10;

std::vector<Column> select_columns(const RunReader& run, const ExportRequest& request) {
  std::vector<Column> columns;
  const auto add_columns = [&](Column first, Column last, std::initializer_list<ExportStream> streams) {
    if (std::ranges::count(streams, request.stream) == 0) return;
    for (std::uint8_t column = first; column <= last; ++column) columns.push_back(Column{column});
  };
  using enum ExportStream;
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
  const bool is_served_run = run.get_contents().paths == std::vector<std::string>{"live"};
  if (is_served_run) add_columns(kClientTokenColumn, kClientTokenColumn, {kReports, kInputs, kOutputs});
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

class Exporter {
 public:
  Exporter(const RunReader& run, const ExportRequest& request, int descriptor)
      : run_(run), request_(request), descriptor_(descriptor), columns_(select_columns(run, request)) {
    if (request.format != ExportFormat::kCsv) return;
    for (const Column column : columns_) row_[column] = get_column_name(column);
    write_row();
  }

  void export_stream() {
    const bool has_strategy = !request_.strategy_name.empty();
    if (request_.stream == ExportStream::kFeed) {
      export_feed(has_strategy ? read_config(run_, request_.path, request_.strategy_name).strategy.symbols
                               : SymbolSelection{.is_all = true});
      return;
    }
    std::string problem;
    for (const std::string& name :
         has_strategy ? std::vector{request_.strategy_name} : run_.get_contents().strategy_names) {
      const SessionScan session = scan_session(run_, request_.path, name);
      if (session.header) export_session(session);
      // `lomond serve` usually stops before the tape ends, and its journal holds all that a client has received.
      const bool is_complete = session.is_sealed || (client_tokens_ && session.header && session.damage.empty());
      if (!is_complete) problem = fmt::format("strategy '{}': {}", name, session.explain_incompleteness());
    }
    if (!problem.empty()) throw Error("the export is incomplete: {}", problem);
  }

  void flush_output() {
    write_all(descriptor_, to_bytes(output_));
    output_.clear();
  }

 private:
  void export_feed(const SymbolSelection& selection) {
    if (request_.format == ExportFormat::kRaw) {
      SelectedFeed feed(run_, selection);
      while (feed.read_slice()) write_bytes(merge_chunks(feed.get_chunks()));
      if (!feed.get_manifest().info.is_last) throw Error("the export is incomplete: the feed is not sealed");
      return;
    }
    const auto slices = run_.open_slices(selection);
    for (FeedCursor cursor({.symbols = selection}, *slices, 0); cursor.get_next_time() != kNever;) {
      for (cursor.load_next_slice(); cursor.has_event();) {
        const MarketEvent& event = *cursor.take_event();
        write_event({.content = event, .feed_symbol = cursor.get_symbol(event.instrument_id)}, {});
      }
    }
  }

  void read_client_tokens(const SessionScan& session) {
    client_tokens_.emplace(std::filesystem::temp_directory_path());
    const auto source = session.open_records();
    SessionReader reader(*source);
    while (const SessionEntry* entry = reader.read_entry()) client_tokens_->recover_entry(*entry);
  }

  void export_session(const SessionScan& session) {
    if (is_outside_client(session.get_config())) read_client_tokens(session);
    if (request_.stream == ExportStream::kInputs) {
      if (request_.format == ExportFormat::kRaw) wire_feed_.emplace(run_, session.get_config().strategy);
      EventReader reader(session);
      while (const SessionEvent* event = reader.read_event()) {
        if (event->get_output() == nullptr) write_event(*event, session.strategy_name);
      }
      return;
    }
    TradingReader reader(session);
    while (const SessionEvent* event = reader.read_event()) {
      if ((event->get_output() != nullptr) == (request_.stream == ExportStream::kOutputs))
        write_event(*event, session.strategy_name);
    }
  }

  void write_event(const SessionEvent& event, std::string_view strategy_name) {
    if (request_.format == ExportFormat::kRaw) return write_wire_message(event);
    fill_event_row(event, row_);
    row_[kStrategyColumn] = strategy_name;
    ouch::WireToken text;
    if (const auto* token = std::get_if<Token>(&row_[kTokenColumn]);
        client_tokens_ && token != nullptr && *token != 0) {
      text = client_tokens_->encode_token(*token);
      row_[kClientTokenColumn] = wire::trim_padding({text.data(), text.size()});
    }
    write_row();
  }

  // Timers and signals have no wire form.
  void write_wire_message(const SessionEvent& event) {
    if (event.get_market_event() != nullptr) return write_bytes(wire_feed_->find_frame(*event.get_market_event()));
    frame_.resize(wire::kLengthPrefixSize);
    const ouch::TokenMap& tokens = client_tokens_ ? *client_tokens_ : ouch::get_decimal_token_map();
    if (event.get_report() != nullptr) ouch::append_report(frame_, event.get_report()->report, tokens);
    if (event.get_order() != nullptr) ouch::append_order(frame_, event.get_order()->message, tokens);
    const auto length = static_cast<std::uint16_t>(frame_.size() - wire::kLengthPrefixSize);
    wire::store_fields(frame_.data(), length);
    if (length > 0) write_bytes(frame_);
  }

  void write_row() {
    const bool is_csv = request_.format == ExportFormat::kCsv;
    if (!is_csv) output_ += '{';
    for (const Column column : columns_) {
      if (is_csv) {
        append_csv_cell(output_, row_[column]);
      } else {
        append_json_cell(output_.append("\"").append(get_column_name(column)).append("\":"), row_[column]);
      }
      output_ += ',';
    }
    output_.pop_back();
    write_bytes(to_bytes(is_csv ? "\n" : "}\n"));
  }

  void write_bytes(ByteSpan bytes) {
    output_ += to_text(bytes);
    if (output_.size() >= kOutputBufferSize) flush_output();
  }

  const RunReader& run_;
  const ExportRequest& request_;
  int descriptor_;
  std::vector<Column> columns_;
  std::optional<WireFeed> wire_feed_;
  std::optional<ClientTokens> client_tokens_;
  EventRow row_;
  Bytes frame_;
  std::string output_;
};

}  // namespace

void export_stream(const RunReader& run, const ExportRequest& request, int output_descriptor) {
  Exporter exporter(run, request, output_descriptor);
  try {
    exporter.export_stream();
  } catch (const Error&) {
    exporter.flush_output();
    throw;
  }
  exporter.flush_output();
}

}  // namespace lomond
