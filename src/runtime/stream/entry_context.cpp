#include "runtime/stream/entry_context.h"

#include "base/hash.h"

namespace lomond {
namespace {

// They continue the indices in session_reader.cpp. Never renumber or reuse one.
enum CompactIndex : std::uint8_t {
  kResetIndex = 17,
  kConfirmedReportIndex,
  kForecastIndex,
  kFrontierIndex,
  kFrontierDigestIndex,
  kDeliveredReportsIndex,
  kTimerIndex,
  kInheritedTimerIndex,
  kPredictionIndex,
  kConfirmedOrderIndex,
  kFirstOrderIndex = 64,   // Plus the OrderAction.
  kFirstReportIndex = 72,  // Plus the ReportType.
};

constexpr unsigned kOrderActionCount = 4;
constexpr unsigned kReportTypeCount = 6;
constexpr std::uint64_t kBlankSymbolBits = 0x2020'2020'2020'2020;

template <typename Type>
std::uint64_t to_field_bits(Type value) {
  if constexpr (std::is_same_v<Type, Symbol>) {
    return std::bit_cast<std::uint64_t>(value);
  } else if constexpr (sizeof(Type) == 1) {
    return static_cast<std::uint8_t>(value);
  } else {
    return static_cast<std::uint64_t>(value);
  }
}

// An entry is its index, a mask of the fields that differ from their predictions, and their differences. The fields
// that usually differ have the seven lowest bits, which take one byte.
class FieldWriter {
 public:
  [[gnu::always_inline]] void code_field(unsigned bit, const auto& value, std::uint64_t prediction) {
    const std::uint64_t difference = to_field_bits(value) - prediction;
    differences_[count_] = static_cast<std::int64_t>(difference);
    count_ += difference != 0 ? 1 : 0;
    mask_ |= (difference != 0 ? 1U : 0U) << bit;
  }

  void append_entry(unsigned index, Bytes& record) const {
    Encoder(record).write(static_cast<std::uint8_t>(index), mask_, std::span(differences_).first(count_));
  }

 private:
  std::uint32_t mask_ = 0;
  std::size_t count_ = 0;
  std::array<std::int64_t, 16> differences_;
};

class FieldReader {
 public:
  explicit FieldReader(Decoder& record) : record_(record), mask_(record.read<std::uint32_t>()) {}

  template <typename Type>
  [[gnu::always_inline]] void code_field(unsigned bit, Type& value, std::uint64_t prediction) {
    if ((mask_ >> bit & 1) != 0) prediction += static_cast<std::uint64_t>(record_.read<std::int64_t>());
    if constexpr (std::is_same_v<Type, Symbol>) {
      value = std::bit_cast<Symbol>(prediction);
    } else if constexpr (std::is_same_v<Type, Side> || std::is_same_v<Type, bool>) {
      value = static_cast<Type>(prediction & 1);
    } else {
      value = static_cast<Type>(prediction);
    }
  }

 private:
  Decoder& record_;
  const std::uint32_t mask_;
};

std::int64_t subtract_counts(std::uint64_t value, std::uint64_t prediction) {
  return static_cast<std::int64_t>(value - prediction);
}

std::uint64_t read_count(Decoder& record, std::uint64_t prediction) {
  return prediction + static_cast<std::uint64_t>(record.read<std::int64_t>());
}

}  // namespace

void EntryContext::code_order(auto& fields, auto& output, auto& order, std::uint64_t base_index) {
  auto& message = order.message;
  const bool is_enter = message.action == OrderAction::kEnter;
  const bool is_new = message.has_new_token();
  fields.code_field(0, output.input_count, state_.input_count);
  fields.code_field(1, output.time, state_.time);
  fields.code_field(is_new ? 7 : 2, message.token, state_.token + (is_new ? 1 : 0));
  fields.code_field(is_new ? 2 : 7, message.existing_token, is_new && !is_enter ? state_.token : 0);
  if (is_enter) {
    fields.code_field(3, base_index, state_.token % kOrderSlotCount);
  } else {
    base_index = is_new ? message.existing_token : message.token;
  }
  const OrderSlot& base = state_.orders[base_index % kOrderSlotCount];
  fields.code_field(is_enter ? 8 : 3, order.client_order_id,
                    is_enter ? state_.client_order_id + 1 : base.client_order_id + (base_index - base.token));
  fields.code_field(4, message.symbol, is_enter ? base.symbol : kBlankSymbolBits);
  fields.code_field(9, message.side, to_field_bits(is_enter ? base.side : ' '));
  fields.code_field(5, message.shares, is_new ? base.shares : 0);
  fields.code_field(6, message.price, is_new ? base.price : 0);
  fields.code_field(10, message.time_in_force, is_new ? base.time_in_force : 0);
  fields.code_field(11, message.display, to_field_bits(is_new ? base.display : ' '));

  state_.input_count = output.input_count;
  state_.time = to_field_bits(output.time);
  if (is_enter) state_.client_order_id = order.client_order_id;
  if (!is_new) return;
  state_.token = message.token;
  state_.orders[message.token % kOrderSlotCount] = {
      message.token,         message.existing_token,
      order.client_order_id, is_enter ? to_field_bits(message.symbol) : base.symbol,
      message.shares,        message.price,
      message.time_in_force, is_enter ? message.side : base.side,
      message.display};
}

void EntryContext::code_timer(auto& fields, auto& output, auto& timer) {
  fields.code_field(0, output.input_count, state_.input_count);
  fields.code_field(1, output.time, state_.time);
  state_.input_count = output.input_count;
  state_.time = to_field_bits(output.time);
  fields.code_field(2, timer.is_cancel, 0);
  fields.code_field(3, timer.timer_id, state_.timer_id + 1);
  fields.code_field(4, timer.deadline, timer.is_cancel ? 0 : state_.time + state_.timer_duration);
  fields.code_field(5, timer.period, 0);
  if (timer.is_cancel) return;
  state_.timer_id = timer.timer_id;
  state_.timer_duration = to_field_bits(timer.deadline) - state_.time;
}

// A prediction's forecast follows all its orders, which can be more than the slots.
const EntryContext::OrderSlot& EntryContext::find_report_order(Token token) const {
  const std::vector<OrderSlot>& slots = state_.predicted_slots;
  if (!slots.empty() && token - slots.front().token < slots.size()) return slots[token - slots.front().token];
  return state_.orders[token % kOrderSlotCount];
}

// code_order has just processed `output`, whose time is the arrival time.
void EntryContext::add_predicted_order(const Output& output) {
  const auto& order = std::get<OrderOutput>(output.command);
  state_.predicted_orders.push_back({output.time, order});
  if (order.message.has_new_token()) state_.predicted_slots.push_back(state_.orders[state_.token % kOrderSlotCount]);
}

void EntryContext::clear_prediction() {
  state_.confirmed_order_count = 0;
  state_.predicted_orders.clear();
  state_.predicted_slots.clear();
}

void EntryContext::code_report(auto& fields, auto& input) {
  auto& report = input.report;
  const bool is_replace = report.type == ReportType::kReplaced;
  const bool is_acknowledgement = is_replace || report.type == ReportType::kAccepted;
  const bool is_fill = report.type == ReportType::kFilled;
  const bool has_price = is_acknowledgement || is_fill;
  fields.code_field(0, report.timestamp, state_.time);
  state_.time = to_field_bits(report.timestamp);
  fields.code_field(1, input.delay, std::max<std::int64_t>(subtract_counts(state_.delivery_time, state_.time), 0));
  fields.code_field(2, report.token, state_.report_token + 1);
  const OrderSlot& order = find_report_order(report.token);
  char& code = state_.report_codes[static_cast<std::size_t>(report.type)];
  std::uint64_t& reference = state_.references[is_fill ? 1 : 0];
  fields.code_field(7, input.client_order_id, order.client_order_id + (report.token - order.token));
  fields.code_field(6, input.symbol, order.symbol);
  fields.code_field(8, input.side, order.side == 'B' ? 0 : 1);
  fields.code_field(3, report.shares, report.type == ReportType::kRejected ? 0 : order.shares);
  fields.code_field(4, report.price, has_price ? order.price : 0);
  fields.code_field(5, report.reference, has_price ? reference + 1 : 0);
  fields.code_field(9, report.code, to_field_bits(code));
  fields.code_field(10, report.previous_token, is_replace ? order.existing_token : 0);
  fields.code_field(11, report.symbol, is_acknowledgement ? to_field_bits(input.symbol) : kBlankSymbolBits);
  fields.code_field(12, report.side, !is_acknowledgement ? ' ' : input.side == Side::kBuy ? 'B' : 'S');
  fields.code_field(13, report.time_in_force, is_acknowledgement ? order.time_in_force : 0);
  fields.code_field(14, report.display, to_field_bits(is_acknowledgement ? order.display : ' '));

  state_.delivery_time = state_.time + to_field_bits(input.delay);
  state_.report_token = report.token;
  code = report.code;
  if (has_price) reference = report.reference;
}

void EntryContext::write_reset(Bytes& record) {
  state_ = {.is_valid = true};
  record.push_back(kResetIndex);
}

bool EntryContext::write_entry(const SessionEntry& entry, Bytes& record) {
  const auto write_values = [&](CompactIndex index, const auto&... values) {
    Encoder(record).write(index, values...);
    return true;
  };
  return std::visit(
      Overloaded{
          [&](const Output& output) {
            return write_confirmed_order(output, record) || write_output(output, kTimerIndex, record);
          },
          [&](const SavedPrediction& prediction) {
            write_prediction(prediction, record);
            return true;
          },
          [&](const InheritedTimer& timer) {
            return std::holds_alternative<TimerOutput>(timer.output.command) &&
                   write_output(timer.output, kInheritedTimerIndex, record);
          },
          [&](const ReportInput& input) {
            ++state_.report_count;
            if (state_.confirmed_count < state_.forecast.size() && state_.forecast[state_.confirmed_count] == input) {
              ++state_.confirmed_count;
              record.push_back(kConfirmedReportIndex);
            } else {
              write_report(input, record);
            }
            return true;
          },
          [&](const SavedForecast& forecast) {
            write_values(kForecastIndex, subtract_counts(forecast.report_count, state_.report_count),
                         forecast.reports.size());
            for (const ReportInput& input : forecast.reports) write_report(input, record);
            state_.report_count = forecast.report_count;
            state_.forecast = forecast.reports;
            state_.confirmed_count = 0;
            return true;
          },
          [&](const Frontier& frontier) {
            return write_values(kFrontierIndex, subtract_counts(frontier.input_count, state_.input_count));
          },
          [&](const FrontierDigest& digest) {
            return write_values(kFrontierDigestIndex, std::bit_cast<std::array<std::uint8_t, 4>>(digest.bits));
          },
          [&](const DeliveredReports& reports) {
            return write_values(kDeliveredReportsIndex, subtract_counts(reports.report_count, state_.report_count));
          },
          [](const auto&) { return false; }},
      entry);
}

void EntryContext::write_prediction(const SavedPrediction& prediction, Bytes& record) {
  Encoder(record).write(kPredictionIndex, prediction.order_count, prediction.end_time,
                        prediction.orders.size() + prediction.timers.size());
  clear_prediction();
  for (const auto& [arrival_time, order] : prediction.orders) {
    const Output output{state_.input_count, arrival_time, order};
    write_output(output, kTimerIndex, record);
    add_predicted_order(output);
  }
  for (const TimerOutput& timer : prediction.timers)
    write_output({state_.input_count, static_cast<Timestamp>(state_.time), timer}, kTimerIndex, record);
}

bool EntryContext::write_confirmed_order(const Output& output, Bytes& record) {
  if (state_.confirmed_order_count == state_.predicted_orders.size()) return false;
  const auto& [arrival_time, predicted_order] = state_.predicted_orders[state_.confirmed_order_count];
  const auto* order = std::get_if<OrderOutput>(&output.command);
  if (order == nullptr || *order != predicted_order) return false;
  Encoder(record).write(kConfirmedOrderIndex, subtract_counts(output.input_count, state_.input_count),
                        subtract_counts(output.time, arrival_time));
  ++state_.confirmed_order_count;
  state_.input_count = output.input_count;
  state_.time = to_field_bits(output.time);
  return true;
}

bool EntryContext::write_output(const Output& output, std::uint8_t timer_index, Bytes& record) {
  FieldWriter fields;
  if (const auto* timer = std::get_if<TimerOutput>(&output.command)) {
    code_timer(fields, output, *timer);
    fields.append_entry(timer_index, record);
    return true;
  }
  const auto* order = std::get_if<OrderOutput>(&output.command);
  if (order == nullptr) return false;
  const OrderMessage& message = order->message;
  std::uint8_t& base_index =
      base_indices_[mix_bits(message.symbol.get_bits() + to_field_bits(message.side)) % kOrderSlotCount];
  code_order(fields, output, *order, base_index);
  if (message.action == OrderAction::kEnter) base_index = message.token % kOrderSlotCount;
  fields.append_entry(kFirstOrderIndex + static_cast<unsigned>(message.action), record);
  return true;
}

void EntryContext::write_report(const ReportInput& input, Bytes& record) {
  FieldWriter fields;
  code_report(fields, input);
  fields.append_entry(kFirstReportIndex + static_cast<unsigned>(input.report.type), record);
}

bool EntryContext::read_entry(Decoder& record, SessionEntry& entry) {
  const auto peek_index = [&]() -> std::uint8_t { return record.is_at_end() ? 0 : record.get_remainder()[0]; };
  if (peek_index() == kResetIndex) {
    record.read_bytes(1);
    state_ = {.is_valid = true};
  }
  const std::uint8_t index = peek_index();
  if (index <= kResetIndex || (index > kConfirmedOrderIndex && index < kFirstOrderIndex)) return false;
  if (!state_.is_valid) throw Error("malformed record: no context reset precedes entry index {}", index);
  record.read_bytes(1);
  switch (index) {
    case kConfirmedReportIndex:
      if (state_.confirmed_count < state_.forecast.size()) {
        entry = state_.forecast[state_.confirmed_count++];
      } else if (is_lenient_) {
        entry = ReportInput{};
      } else {
        throw Error("malformed record: the forecast has only {} reports to confirm", state_.forecast.size());
      }
      ++state_.report_count;
      break;
    case kForecastIndex:
      read_forecast(record, entry.emplace<SavedForecast>());
      break;
    case kFrontierIndex:
      entry = Frontier{read_count(record, state_.input_count)};
      break;
    case kFrontierDigestIndex:
      entry = FrontierDigest{std::bit_cast<std::uint32_t>(record.read<std::array<std::uint8_t, 4>>())};
      break;
    case kDeliveredReportsIndex:
      entry = DeliveredReports{read_count(record, state_.report_count)};
      break;
    case kTimerIndex:
      read_output(index, record, entry.emplace<Output>());
      break;
    case kInheritedTimerIndex:
      read_output(kTimerIndex, record, entry.emplace<InheritedTimer>().output);
      break;
    case kPredictionIndex:
      read_prediction(record, entry.emplace<SavedPrediction>());
      break;
    case kConfirmedOrderIndex:
      read_confirmed_order(record, entry.emplace<Output>());
      break;
    default:
      if (index < kFirstReportIndex) {
        read_output(index, record, entry.emplace<Output>());
      } else {
        read_report(index, record, entry.emplace<ReportInput>());
        ++state_.report_count;
      }
  }
  return true;
}

void EntryContext::read_output(std::uint8_t index, Decoder& record, Output& output) {
  if (index != kTimerIndex && (index < kFirstOrderIndex || index >= kFirstOrderIndex + kOrderActionCount))
    throw Error("malformed record: entry index {} is unknown", index);
  FieldReader fields(record);
  if (index == kTimerIndex) return code_timer(fields, output, output.command.emplace<TimerOutput>());
  auto& order = output.command.emplace<OrderOutput>();
  order.message.action = static_cast<OrderAction>(index - kFirstOrderIndex);
  code_order(fields, output, order, 0);
}

void EntryContext::read_prediction(Decoder& record, SavedPrediction& prediction) {
  record.read_into(prediction.order_count);
  record.read_into(prediction.end_time);
  clear_prediction();
  Output output;
  for (auto count = record.read<std::uint64_t>(); count > 0; --count) {
    const auto index = record.read<std::uint8_t>();
    read_output(index, record, output);
    if (index == kTimerIndex) {
      prediction.timers.push_back(std::get<TimerOutput>(output.command));
    } else {
      add_predicted_order(output);
    }
  }
  prediction.orders = state_.predicted_orders;
}

void EntryContext::read_confirmed_order(Decoder& record, Output& output) {
  Timestamp arrival_time = 0;
  if (state_.confirmed_order_count < state_.predicted_orders.size()) {
    const PredictedOrder& order = state_.predicted_orders[state_.confirmed_order_count++];
    arrival_time = order.arrival_time;
    output.command = order.output;
  } else if (!is_lenient_) {
    throw Error("malformed record: the prediction has only {} orders to confirm", state_.predicted_orders.size());
  }
  output.input_count = state_.input_count = read_count(record, state_.input_count);
  state_.time = read_count(record, arrival_time);
  output.time = static_cast<Timestamp>(state_.time);
}

void EntryContext::read_report(std::uint8_t index, Decoder& record, ReportInput& input) {
  if (index < kFirstReportIndex || index >= kFirstReportIndex + kReportTypeCount)
    throw Error("malformed record: entry index {} is unknown", index);
  input.report.type = static_cast<ReportType>(index - kFirstReportIndex);
  FieldReader fields(record);
  code_report(fields, input);
}

void EntryContext::read_forecast(Decoder& record, SavedForecast& forecast) {
  forecast.report_count = state_.report_count = read_count(record, state_.report_count);
  state_.forecast.clear();
  state_.confirmed_count = 0;
  for (auto count = record.read<std::uint64_t>(); count > 0; --count) {
    const auto index = record.read<std::uint8_t>();
    read_report(index, record, state_.forecast.emplace_back());
  }
  forecast.reports = state_.forecast;
}

}  // namespace lomond
