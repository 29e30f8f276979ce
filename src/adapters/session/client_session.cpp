#include "adapters/session/client_session.h"

#include "base/counters.h"
#include "protocol/soupbintcp.h"
#include "runtime/delivery/input.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// The gateway cannot know when a client receives a report, so the stream records the minimum.
constexpr Duration kReportDelay = 1;

const OrderMessage& get_message(const Output& output) { return std::get<OrderOutput>(output.command).message; }

}  // namespace

ClientSession::ClientSession(const SessionConfig& config, const Path& spill_directory)
    : exchange_(config),
      tokens_(spill_directory),
      messages_(spill_directory),
      log_(config.strategy.start_time),
      time_(config.strategy.start_time) {}

void ClientSession::recover_entry(const SessionEntry& entry) {
  tokens_.recover_entry(entry);
  apply_entry(entry);
}

void ClientSession::receive_message(ByteSpan message) {
  static Counter& ignored_count = get_counter("client_messages_ignored");
  static Counter& overload_count = get_counter("overload_rejects");
  // Trade Now executes against a locking hidden order, and the venue has none.
  if (ouch::is_trade_now(message)) return;
  OrderMessage order = ouch::parse_order(message, tokens_);
  if (order.token == ClientTokens::kInvalidToken ||
      (order.action == OrderAction::kReplace && order.existing_token == ClientTokens::kInvalidToken)) {
    ++ignored_count;
    return;
  }
  if (order.has_new_token()) {
    tokens_.add_token(order, tokens_.describe_token(order, message));
    if (queue_.size() >= kMaxAdmittedCount || order.token > ClientTokens::kMaxIndexedToken) {
      ouch::mark_as_overload(order);
      ++overload_count;
    }
  }
  queue_.push_back(order);
}

VenueExchange& ClientSession::begin_first_exchange(SliceIndex first_slice) {
  if (log_.get_checkpoint().state.empty()) log_.set_first_slice(first_slice);
  const ExchangeRequest request = log_.make_request(time_);
  time_ = request.watermark;
  exchange_.begin_exchange(request);
  return exchange_;
}

VenueExchange& ClientSession::begin_exchange(Timestamp time, bool has_orders) {
  // An order follows every earlier report, even if the real clock steps back.
  time_ = std::max({time, time_ + 1, get_last_delivery_time() + 1});
  if (has_orders) {
    for (const OrderMessage& order : queue_) write_order({time_, order});
    queue_.clear();
  }
  exchange_.begin_exchange(log_.make_request(time_));
  return exchange_;
}

Bytes ClientSession::finish_exchange(const ExchangeReply& reply) {
  const auto reports = log_.find_new_reports(reply);
  LOMOND_CHECK(reports, "after a restart, the same orders did not reproduce reports {} to {}",
               log_.get_checkpoint().report_count + 1, messages_.size());
  for (const Report& report : *reports) write_report(report);
  log_.finish_exchange(reply);
  next_report_time_ = reply.next_report_time;

  const bool is_last_record = std::ranges::any_of(*reports, is_end_of_day);
  if (!reply.state.empty() && !is_last_record) write_entry(log_.make_checkpoint(reply.slice_index, reply.state));
  if (!record_.empty()) write_entry(Frontier{messages_.size()});
  if (is_last_record) write_entry(SessionEnd{std::nullopt, make_mark(), totals_});
  return std::exchange(record_, {});
}

void ClientSession::append_message(Bytes& output, std::uint64_t sequence) const {
  const OutboundMessage message = messages_.read_element(sequence - 1);
  append_packet(output, soupbintcp::PacketType::kSequencedData, {message.bytes.data(), message.size});
}

void ClientSession::write_order(const TimedOrder& order) {
  static Counter& order_count = get_counter("order_messages");
  const ClientTokens::Record record = tokens_.get_record(order.message.token);
  if (order.message.has_new_token()) write_entry(record.token);
  // The stream attributes an order to the last report before it.
  write_entry(Output{messages_.size(), get_last_delivery_time(), OrderOutput{record.client_order_id, order.message}});
  write_entry(ArrivalStamp{order.arrival_time});
  ++order_count;
}

void ClientSession::write_report(const Report& report) {
  // A mark follows the outputs of its last input, so it is written only before the next input.
  if (messages_.size() > 0 && messages_.size() % kMarkInterval == 0) write_entry(make_mark());
  const auto record = report.type == ReportType::kSystem ? ClientTokens::Record() : tokens_.get_record(report.token);
  write_entry(ReportInput{report, kReportDelay, record.client_order_id, record.symbol, record.side});
}

void ClientSession::write_entry(const SessionEntry& entry) {
  encode_session_entry(entry, record_);
  apply_entry(entry);
}

void ClientSession::apply_entry(const SessionEntry& entry) {
  std::visit(Overloaded{[&](const Output& output) { apply_order(output); },
                        [&](const ReportInput& input) { apply_report(input); },
                        [&](const ArrivalStamp& stamp) { log_.stamp_next_order(stamp.time); },
                        [&](const VenueCheckpoint& checkpoint) { log_.set_checkpoint(checkpoint); },
                        [&](const Frontier&) {
                          // A replace that was ignored or only cancelled its order does not consume its token.
                          for (const Token token : std::exchange(unanswered_replacements_, {}))
                            tokens_.release_token(token);
                        },
                        [&](const SessionEnd&) { is_ended_ = true; }, [](const auto&) {}},
             entry);
}

void ClientSession::apply_order(const Output& output) {
  scratch_.clear();
  Encoder(scratch_).write(output);
  output_digest_ = mix_bits(output_digest_ ^ hash_bytes(scratch_));
  ++totals_.order_messages;
  log_.add_order({kNever, get_message(output)});
  if (get_message(output).action == OrderAction::kReplace) unanswered_replacements_.insert(get_message(output).token);
}

void ClientSession::apply_report(const ReportInput& input) {
  log_.add_report(input);
  input_digest_ = extend_digest(input_digest_, Input{InputSource::kReport, get_last_delivery_time(), nullptr, &input});
  totals_.fills += input.report.type == ReportType::kFilled ? 1 : 0;
  unanswered_replacements_.erase(input.report.token);

  scratch_.clear();
  ouch::append_report(scratch_, input.report, tokens_);
  OutboundMessage message{static_cast<std::uint8_t>(scratch_.size())};
  LOMOND_CHECK(scratch_.size() <= message.bytes.size(), "an OUCH message has {} bytes", scratch_.size());
  std::ranges::copy(scratch_, message.bytes.begin());
  messages_.append_element(message);
}

Mark ClientSession::make_mark() const {
  return {{.input_count = messages_.size(), .report_count = messages_.size(), .time = get_last_delivery_time()},
          input_digest_,
          output_digest_};
}

}  // namespace lomond
