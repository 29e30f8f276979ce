// `scripted` sends the orders of a CSV file, each from a timer at its time.
#include "base/error.h"
#include "strategies/factories.h"
#include "strategies/order_script.h"

namespace lomond {
namespace {

std::vector<ScriptRow> load_script(const Parameters& parameters) {
  const std::string file_name = parameters.get_string("orders_file", "");
  if (file_name.empty()) throw InputError("type 'scripted' needs parameters = {{ orders_file = \"orders.csv\" }}");
  return parse_order_script(parameters.get_file_content("orders_file"), file_name);
}

class Scripted final : public Strategy {
 public:
  explicit Scripted(const Parameters& parameters) : rows_(load_script(parameters)) {}

  void on_start(StrategyContext& context) override { set_next_timer(context); }

  void on_timer(StrategyContext& context, TimerId /*timer_id*/) override {
    const Timestamp time = rows_.at(next_index_).time;
    while (next_index_ < rows_.size() && rows_[next_index_].time == time) {
      const ScriptRow& row = rows_[next_index_++];
      if (!send_row(context, row)) {
        context.write_log(fmt::format("line {}: order {} is not open", row.line_number, row.request.client_order_id));
      }
    }
    set_next_timer(context);
  }

  std::optional<std::string> on_save() const override { return std::to_string(next_index_); }
  void on_load(std::string_view state) override { next_index_ = std::stoull(std::string(state)); }

 private:
  // Only one timer is set at a time, so timer delays cannot reorder the rows.
  void set_next_timer(StrategyContext& context) const {
    if (next_index_ < rows_.size()) context.set_timer(rows_[next_index_].time);
  }

  static bool send_row(StrategyContext& context, const ScriptRow& row) {
    OrderRequest request = row.request;
    if (row.action == ScriptAction::kSubmit) {
      request.instrument_id = context.get_instrument_id(row.symbol.get_text());
      return context.submit_order(request) != 0;
    }
    if (row.action == ScriptAction::kModify) {
      return context.modify_order(request.client_order_id, request.price, request.quantity);
    }
    return context.reduce_order(request.client_order_id, request.quantity);  // A cancel has quantity 0.
  }

  const std::vector<ScriptRow> rows_;
  std::size_t next_index_ = 0;
};

}  // namespace

std::unique_ptr<Strategy> create_scripted(const Parameters& parameters) {
  return std::make_unique<Scripted>(parameters);
}

}  // namespace lomond
