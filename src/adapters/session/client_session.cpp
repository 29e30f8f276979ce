#include "adapters/session/client_session.h"

#include "base/counters.h"
#include "protocol/soupbintcp.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

const OrderMessage& get_message(const Output& output) { return std::get<OrderOutput>(output.command).message; }

}  // namespace

ClientSession::ClientSession(const SessionConfig& config, const Path& spill_directory, std::size_t max_open_order_count)
    : max_open_order_count_(max_open_order_count),
      exchange_(config),
      tokens_(spill_directory, get_ouch_version(config)),
      codec_(get_codec(tokens_.get_version())),
      messages_(spill_directory),
      pacer_(config.limits),
      log_(config.strategy.start_time),
      time_(config.strategy.start_time),
      digests_(time_) {}

void ClientSession::recover_entry(const SessionEntry& entry) {
  tokens_.recover_entry(entry);
  apply_entry(entry);
}

void ClientSession::receive_message(ByteSpan message, Timestamp read_time) {
  static Counter& overload_count = get_counter("overload_rejects");
  // Trade Now executes against a locking hidden order, and the venue has none.
  if (tokens_.get_version() == OuchVersion::kVersion4 && ouch::is_trade_now(message)) return;
  if (tokens_.get_version() == OuchVersion::kVersion5 && ouch5::parse_account_query(message)) {
    deferred_messages_.push_back({{message.begin(), message.end()}, read_time});
    if (deferred_messages_.size() == 1) queue_deferred_messages();
    return;
  }
  const OrderMessage order = codec_.parse_order(message, tokens_);
  const bool is_overload = get_queued_count() >= kMaxAdmittedCount || order.token > ClientTokens::kMaxIndexedToken ||
                           (order.action == OrderAction::kEnter && open_orders_.size() >= max_open_order_count_);
  if (is_overload && order.has_new_token() && order.token != ClientTokens::kInvalidToken) ++overload_count;
  if (!deferred_messages_.empty() || !queue_order(order, message, read_time, is_overload, committed_count_))
    deferred_messages_.push_back({{message.begin(), message.end()}, read_time, is_overload, committed_count_});
}

bool ClientSession::queue_order(OrderMessage order, ByteSpan message, Timestamp read_time, bool is_overload,
                                std::uint64_t committed_count) {
  static Counter& ignored_count = get_counter("client_messages_ignored");
  if (order.has_new_token() && order.token == ClientTokens::kInvalidToken) {
    const Token token = tokens_.find_earlier_use();
    if (token > last_answered_token_ && tokens_.get_record(token).client_order_id != token) return false;
  }
  if (order.token == ClientTokens::kInvalidToken ||
      (order.action == OrderAction::kReplace && order.existing_token == ClientTokens::kInvalidToken)) {
    ++ignored_count;
    return true;
  }
  if (order.has_new_token()) {
    tokens_.consume_token(order, message);
    if (is_overload || order.token > ClientTokens::kMaxIndexedToken) ouch::mark_as_overload(order);
  }
  queue_.push_back(
      {order, read_time, pacer_.assign_arrival_time(read_time, order.action != OrderAction::kCancel), committed_count});
  return true;
}

bool ClientSession::queue_account_query(ByteSpan message, Timestamp read_time) {
  const std::optional<std::uint8_t> index = ouch5::parse_account_query(message);
  if (!index) return false;
  queue_.push_back({.read_time = read_time,
                    .arrival_time = pacer_.assign_arrival_time(read_time, false),
                    .response = {{0, tokens_.get_next_number(*index), *index}}});
  return true;
}

void ClientSession::queue_deferred_messages() {
  for (; !deferred_messages_.empty(); deferred_messages_.pop_front()) {
    const auto& [message, read_time, is_overload, committed_count] = deferred_messages_.front();
    if (queue_account_query(message, read_time)) continue;
    if (!queue_order(codec_.parse_order(message, tokens_), message, read_time, is_overload, committed_count)) return;
  }
}

VenueExchange& ClientSession::begin_first_exchange(SliceIndex first_slice) {
  if (log_.get_checkpoint().state.empty()) log_.set_first_slice(first_slice);
  const ExchangeRequest request = log_.make_request(time_);
  time_ = request.watermark;
  exchange_.begin_exchange(request);
  return exchange_;
}

VenueExchange& ClientSession::begin_exchange(Timestamp now, Timestamp end_time) {
  // An order follows every earlier report, even if the real clock steps back.
  time_ = std::max(time_, get_last_delivery_time()) + 1;
  for (; get_next_arrival_time(now) <= end_time; queue_.pop_front()) {
    time_ = std::max(time_, get_next_arrival_time(now));
    if (const auto& response = queue_.front().response) {
      responses_.push_back(*response);
      continue;
    }
    write_order(queue_.front());
    encode_session_entry(ArrivalStamp{time_}, stamp_entries_);
    log_.stamp_next_order(time_);
  }
  if (queue_.empty() && !deferred_messages_.empty())
    end_time = std::min(end_time, deferred_messages_.front().read_time - 1);
  time_ = std::max(time_, end_time);
  exchange_.begin_exchange(log_.make_request(time_));
  return exchange_;
}

Bytes ClientSession::finish_exchange(const ExchangeReply& reply) {
  const auto reports = log_.find_new_reports(reply);
  LOMOND_CHECK(reports, "after a restart, the same orders did not reproduce reports {} to {}",
               log_.get_checkpoint().report_count + 1, get_report_count());
  append_bytes(record_, std::exchange(stamp_entries_, {}));
  for (const Report& report : *reports) write_report(report);
  for (AccountQueryResponse& response : std::exchange(responses_, {})) {
    response.time = time_;
    write_entry(response);
  }
  log_.finish_exchange(reply);
  next_report_time_ = reply.next_report_time;

  if (!reply.state.empty() && !has_day_ended_) write_entry(log_.make_checkpoint(reply.slice_index, reply.state));
  if (!record_.empty()) write_entry(Frontier{get_report_count()});
  queue_deferred_messages();
  return std::exchange(record_, {});
}

Bytes ClientSession::end_session() {
  write_entry(digests_.make_end());
  return std::exchange(record_, {});
}

Bytes ClientSession::halt_session(const std::string& reason, HaltCause cause) {
  do {
    for (const QueuedOrder& order : std::exchange(queue_, {})) {
      if (!order.response) write_order(order);
    }
    write_entry(Frontier{get_report_count()});
    queue_deferred_messages();
  } while (!queue_.empty());
  write_entry(SessionEnd{Halt{cause, get_report_count(), reason, false}});
  return std::exchange(record_, {});
}

void ClientSession::append_message(Bytes& output, std::uint64_t sequence) const {
  const OutboundMessage message = messages_.read_element(sequence - 1);
  append_packet(output, soupbintcp::PacketType::kSequencedData, {message.bytes.data(), message.size});
}

void ClientSession::write_order(const QueuedOrder& queued_order) {
  static Counter& order_count = get_counter("order_messages");
  const OrderMessage& order = queued_order.message;
  if (queued_order.committed_count < get_report_count()) write_entry(DeliveredReports{queued_order.committed_count});
  const ClientTokens::Record record = tokens_.get_record(order.token);
  if (order.has_new_token() && record.label.text != ouch::Attribution().label) write_entry(record.label);
  if (order.has_new_token()) write_entry(record.token);
  write_entry(digests_.make_output({record.client_order_id, order}));
  ++order_count;
}

void ClientSession::write_report(const Report& report) {
  if (digests_.is_mark_due()) write_entry(digests_.get_mark());
  const auto record = report.type == ReportType::kSystem ? ClientTokens::Record() : tokens_.get_record(report.token);
  write_entry(ReportInput{report, ClientDigests::kReportDelay, record.client_order_id, record.symbol, record.side});
}

void ClientSession::write_entry(const SessionEntry& entry) {
  encode_session_entry(entry, record_);
  apply_entry(entry);
}

void ClientSession::apply_entry(const SessionEntry& entry) {
  std::visit(Overloaded{[&](const Output& output) { apply_order(output); },
                        [&](const ReportInput& input) { apply_report(input); },
                        [&](const AccountQueryResponse& response) { sequence_response(response); },
                        [&](const ArrivalStamp& stamp) { log_.stamp_next_order(stamp.time); },
                        [&](const VenueCheckpoint& checkpoint) {
                          checkpoint_size_ += checkpoint.state.size();
                          log_.set_checkpoint(checkpoint);
                        },
                        [&](const Frontier&) { apply_frontier(); }, [&](const SessionEnd& end) { apply_end(end); },
                        [](const auto&) {}},
             entry);
}

void ClientSession::apply_order(const Output& output) {
  digests_.add_order(output);
  const OrderMessage& order = get_message(output);
  log_.add_order({kNever, order});
  if (order.has_new_token()) last_written_token_ = order.token;
  if (order.action == OrderAction::kEnter) open_orders_[order.token] = {order.token};
  if (order.action == OrderAction::kReplace) unanswered_replacements_.insert(order.token);
}

void ClientSession::apply_report(const ReportInput& input) {
  log_.add_report(input);
  digests_.add_report(input);
  unanswered_replacements_.erase(input.report.token);
  has_day_ended_ = has_day_ended_ || is_end_of_day(input.report);
  if (input.report.type != ReportType::kSystem) update_open_order(input);
  sequence_report(input.report);
}

void ClientSession::apply_frontier() {
  // A replace that was ignored or only cancelled its order does not consume its token.
  for (const Token token : std::exchange(unanswered_replacements_, {})) tokens_.release_token(token);
  last_answered_token_ = last_written_token_;
}

// The final states of a halt are not stored. The `reports` export derives the same ones from the stream.
void ClientSession::apply_end(const SessionEnd& end) {
  is_ended_ = true;
  if (!end.halt) return;
  for (const auto& [client_order_id, order] : std::exchange(open_orders_, {})) {
    sequence_report({.type = order.open_shares > 0 ? ReportType::kCanceled : ReportType::kRejected,
                     .timestamp = get_last_delivery_time(),
                     .token = order.token,
                     .shares = order.open_shares,
                     .code = kSessionHaltReason});
  }
}

void ClientSession::update_open_order(const ReportInput& input) {
  const Report& report = input.report;
  const auto entry = open_orders_.find(input.client_order_id);
  if (entry == open_orders_.end()) return;  // The audit reports such a defect of the venue.
  OpenOrder& order = entry->second;
  const bool removes_shares = report.type == ReportType::kFilled || report.type == ReportType::kCanceled;
  order = {report.token, removes_shares ? order.open_shares - report.shares : report.shares};
  if (order.open_shares == 0) open_orders_.erase(entry);
}

void ClientSession::sequence_report(const Report& report) {
  scratch_.clear();
  codec_.append_report(scratch_, report, tokens_);
  sequence_message();
}

void ClientSession::sequence_response(const AccountQueryResponse& response) {
  scratch_.clear();
  ouch5::append_account_query_response(scratch_, response.time, {response.next_number, response.index});
  sequence_message();
}

void ClientSession::sequence_message() {
  OutboundMessage message{static_cast<std::uint8_t>(scratch_.size())};
  LOMOND_CHECK(scratch_.size() <= message.bytes.size(), "an OUCH message has {} bytes", scratch_.size());
  std::ranges::copy(scratch_, message.bytes.begin());
  messages_.append_element(message);
}

}  // namespace lomond
