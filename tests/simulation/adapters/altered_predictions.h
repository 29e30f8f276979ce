// Predicted orders that are wrong in one of the ways in which an earlier run or a predictor can be.
#pragma once

#include "adapters/prediction/prediction_blocks.h"
#include "base/hash.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

enum class PredictionDefect : std::uint8_t {
  kNone,
  kLagging,  // As a predictor that starts late.
  kTimerDeadlines,
  kPrice,
  kClientOrderId,
  kToken,
  kEarlyOrder,
  kLateOrder,
  kMissingOrder,
  kRepeatedOrder,
  kTruncated,  // As a predictor that has crashed.
  kDamagedBlock,
  kCount,
};

class AlteredPredictions final : public PredictionSource {
 public:
  // A defect of one order applies to that with order_index.
  AlteredPredictions(RecordSource& session, PredictionDefect defect, std::uint64_t order_index, Random& random,
                     bool is_same_session)
      : defect_(defect), random_(random) {
    const bool has_altered_order = defect >= kPrice && defect <= kRepeatedOrder;
    PredictionWriter writer(is_same_session && !has_altered_order,
                            [this](ByteSpan block) { blocks_.emplace_back(block.begin(), block.end()); });
    std::uint64_t order_count = 0;
    for (SessionReader reader(session); const SessionEntry* entry = reader.read_entry();) {
      std::vector<SessionEntry> entries{*entry};
      if (auto* output = std::get_if<Output>(entries.data())) {
        alter_timer(*output);
        if (std::holds_alternative<OrderOutput>(output->command) && order_count++ == order_index) alter_order(entries);
      }
      Bytes record;
      for (const SessionEntry& altered_entry : entries) encode_session_entry(altered_entry, record);
      if (writer.add_record(record)) writer.flush_block();
    }
    writer.flush_block();
    if (defect == kTruncated) blocks_.resize(random.draw_below(blocks_.size()));
    if (defect == kDamagedBlock) blocks_[random.draw_below(blocks_.size())].pop_back();
  }

  bool should_predict(SliceIndex) override { return defect_ != kLagging || random_.draw_boolean(0.3); }
  std::optional<ByteSpan> read_block() override {
    if (read_count_ == blocks_.size()) return std::nullopt;
    return blocks_[read_count_++];
  }

 private:
  using enum PredictionDefect;

  void alter_timer(Output& output) {
    auto* timer = std::get_if<TimerOutput>(&output.command);
    if (timer != nullptr && defect_ == kTimerDeadlines && random_.draw_boolean(0.3)) ++timer->deadline;
  }

  void alter_order(std::vector<SessionEntry>& entries) {
    auto& output = std::get<Output>(entries[0]);
    auto& order = std::get<OrderOutput>(output.command);
    const auto offset = static_cast<Duration>(1 + random_.draw_below(20 * kMillisecond));
    if (defect_ == kPrice) order.message.price += kCent;
    if (defect_ == kClientOrderId) ++order.client_order_id;
    if (defect_ == kToken) --order.message.token;
    if (defect_ == kEarlyOrder) output.time -= offset;
    if (defect_ == kLateOrder) output.time += offset;
    if (defect_ == kMissingOrder) entries.clear();
    if (defect_ == kRepeatedOrder) entries.push_back(entries[0]);
  }

  PredictionDefect defect_;
  Random& random_;
  std::vector<Bytes> blocks_;
  std::size_t read_count_ = 0;
};

}  // namespace lomond
