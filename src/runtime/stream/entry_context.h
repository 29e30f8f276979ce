// The compact form of a session's frequent entries. It stores only what differs from a prediction, which the entries
// since the last context reset determine. docs/reference/formats.md specifies it.
#pragma once

#include "base/codec.h"
#include "runtime/stream/session_entries.h"

namespace lomond {

// A writer and a reader that have processed the same entries have the same context.
class EntryContext {
 public:
  // Appends the entry from which a reader can start.
  void write_reset(Bytes& record);
  // Returns false if `entry` has no compact form. Frontier, FrontierDigest and DeliveredReports leave the context as
  // it is, so a writer may take them back.
  bool write_entry(const SessionEntry& entry, Bytes& record);

  // Reads a reset, if that is next. Then reads the next entry and returns true, if it is compact. Throws Error if it is
  // malformed, or if no reset precedes it.
  bool read_entry(Decoder& record, SessionEntry& entry);
  // Lets read_entry continue in the middle of a stream. Only the types of the compact entries are then right.
  void ignore_missing_context() { state_.is_valid = is_lenient_ = true; }

  auto get_fields() { return std::tie(state_); }

 private:
  static constexpr std::size_t kOrderSlotCount = 64;

  // The last Enter or Replace whose token has this remainder.
  struct OrderSlot {
    Token token = 0;
    Token existing_token = 0;
    ClientOrderId client_order_id = 0;
    std::uint64_t symbol = 0;
    std::uint32_t shares = 0;
    std::uint32_t price = 0;
    TimeInForce time_in_force = 0;
    char side = 0;
    char display = 0;
  };

  // Each member is that of the last entry that has it. Arithmetic is modulo 2^64.
  struct State {
    bool is_valid = false;
    std::uint64_t input_count = 0;
    std::uint64_t time = 0;             // Of an output or a report.
    Token token = 0;                    // Of an Enter or Replace.
    ClientOrderId client_order_id = 0;  // Of an Enter.
    Token report_token = 0;
    std::uint64_t delivery_time = 0;
    std::array<std::uint64_t, 2> references{};  // Of an acknowledgement and of a fill.
    std::array<char, 6> report_codes{};         // By ReportType.
    std::uint64_t report_count = 0;
    std::uint64_t timer_id = 0;
    std::uint64_t timer_duration = 0;
    std::uint64_t confirmed_count = 0;  // Of `forecast`.
    std::vector<ReportInput> forecast;
    std::array<OrderSlot, kOrderSlotCount> orders{};
    std::uint64_t confirmed_order_count = 0;  // Of predicted_orders.
    std::vector<PredictedOrder> predicted_orders;
    std::vector<OrderSlot> predicted_slots;  // Of those with a new token.
  };

  // Each of these both writes and reads, depending on the type of `fields`.
  void code_order(auto& fields, auto& output, auto& order, std::uint64_t base_index);
  void code_timer(auto& fields, auto& output, auto& timer);
  void code_report(auto& fields, auto& input);

  const OrderSlot& find_report_order(Token token) const;
  void add_predicted_order(const Output& output);
  void clear_prediction();

  void write_prediction(const SavedPrediction& prediction, Bytes& record);
  bool write_confirmed_order(const Output& output, Bytes& record);
  bool write_output(const Output& output, std::uint8_t timer_index, Bytes& record);
  void write_report(const ReportInput& input, Bytes& record);
  void read_report(std::uint8_t index, Decoder& record, ReportInput& input);
  void read_forecast(Decoder& record, SavedForecast& forecast);
  void read_output(std::uint8_t index, Decoder& record, Output& output);
  void read_prediction(Decoder& record, SavedPrediction& prediction);
  void read_confirmed_order(Decoder& record, Output& output);

  State state_;
  // A writer's slot of the last Enter, by the hash of its symbol and side.
  std::array<std::uint8_t, kOrderSlotCount> base_indices_{};
  bool is_lenient_ = false;
};

}  // namespace lomond
