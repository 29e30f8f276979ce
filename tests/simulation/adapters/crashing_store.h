#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "base/counters.h"
#include "base/hash.h"
#include "runtime/stream/session_reader.h"

namespace lomond {

struct SimulatedCrash {};

// Crashes before or after any write, and tracks which inputs of the stream "faulty" are committed.
class CrashingStore final : public JournalStore {
 public:
  CrashingStore(JournalStore& store, Random& random) : store_(store), random_(random) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t index, ReadMode mode) override {
    return store_.open_source(stream, index, mode);
  }
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override {
    return std::make_unique<Sink>(*this, store_.open_sink(stream, stream_class), stream);
  }

  bool is_report_saved(std::uint64_t index, const OrderEvent& event, Timestamp delivery_time,
                       Duration max_backlog) const {
    if (index >= reports_.size() + forecast_.size()) return false;
    const ReportInput& saved = index < reports_.size() ? reports_[index] : forecast_[index - reports_.size()];
    return saved.client_order_id == event.client_order_id && saved.report.timestamp == event.exchange_timestamp &&
           saved.report.code == event.code && saved.get_delivery_time() <= delivery_time &&
           delivery_time <= saved.get_delivery_time() + max_backlog;
  }
  bool is_timer_saved(const TimerOutput& timer) const {
    return timer.timer_id <= last_timer_id_ || std::ranges::count(predicted_timers_, timer) > 0;
  }

  double crash_probability = 0;

 private:
  class Sink final : public RecordSink {
   public:
    Sink(CrashingStore& store, std::unique_ptr<RecordSink> sink, const std::string& stream)
        : store_(store),
          sink_(std::move(sink)),
          is_tracked_(stream == "faulty"),
          holds_checkpoints_(stream.starts_with("checkpoint/")) {}

    void append_record(ByteSpan record) override {
      if (is_tracked_ && get_record_count() > 0) append_bytes(uncommitted_, record);
      sink_->append_record(record);
      // A session never waits for its checkpoints, but replicas commit them anyway. A crash loses every other one.
      if (holds_checkpoints_ && get_record_count() % 2 == 1) sink_->wait_for_commit();
      if (!store_.random_.draw_boolean(store_.crash_probability)) return;
      // An unacknowledged record may or may not survive.
      if (store_.random_.draw_boolean(0.5)) wait_for_commit();
      throw SimulatedCrash{};
    }

    void wait_for_commit() override {
      sink_->wait_for_commit();
      SessionEntry entry;
      for (Decoder decoder(uncommitted_); !decoder.is_at_end();) {
        decoder_.decode_entry(decoder, entry);
        const auto* output = std::get_if<Output>(&entry);
        const auto* timer = output != nullptr ? std::get_if<TimerOutput>(&output->command) : nullptr;
        store_.last_timer_id_ = std::max(store_.last_timer_id_, timer != nullptr ? timer->timer_id : 0);
        track_orders(entry);
        track_reports(entry);
      }
      uncommitted_.clear();
    }

    void seal_stream() override { sink_->seal_stream(); }
    std::uint64_t get_record_count() const override { return sink_->get_record_count(); }
    bool is_sealed() const override { return sink_->is_sealed(); }
    bool may_have_lost_records() const override { return sink_->may_have_lost_records(); }

   private:
    // Any order but the next predicted one voids the forecast.
    void track_orders(const SessionEntry& entry) {
      auto& orders = store_.predicted_orders_;
      if (const auto* prediction = std::get_if<SavedPrediction>(&entry)) {
        EXPECT_EQ(prediction->order_count, store_.order_count_);
        orders.assign(prediction->orders.begin(), prediction->orders.end());
        store_.predicted_timers_ = prediction->timers;
        store_.forecast_.clear();
      }
      const auto* output = std::get_if<Output>(&entry);
      const auto* order = output != nullptr ? std::get_if<OrderOutput>(&output->command) : nullptr;
      if (order == nullptr) return;
      ++store_.order_count_;
      if (!orders.empty() && orders.front().output == *order) return orders.pop_front();
      orders.clear();
      store_.forecast_.clear();
    }

    void track_reports(const SessionEntry& entry) {
      auto& forecast = store_.forecast_;
      if (const auto* saved = std::get_if<SavedForecast>(&entry)) {
        EXPECT_EQ(saved->report_count, store_.reports_.size());
        forecast.assign(saved->reports.begin(), saved->reports.end());
      } else if (const auto* report = std::get_if<ReportInput>(&entry)) {
        store_.reports_.push_back(*report);
        if (forecast.empty() || forecast.front() != *report) return forecast.clear();
        forecast.pop_front();
        ++get_counter("forecast_reports_confirmed");
      }
    }

    CrashingStore& store_;
    std::unique_ptr<RecordSink> sink_;
    bool is_tracked_;
    bool holds_checkpoints_;
    Bytes uncommitted_;
    SessionDecoder decoder_;
  };

  JournalStore& store_;
  Random& random_;
  std::vector<ReportInput> reports_;
  std::deque<ReportInput> forecast_;  // Follows reports_.
  TimerId last_timer_id_ = 0;
  std::uint64_t order_count_ = 0;
  std::deque<PredictedOrder> predicted_orders_;
  std::vector<TimerOutput> predicted_timers_;
};

}  // namespace lomond
