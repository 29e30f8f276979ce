#include "roles/node/clock_policy.h"

#include "io/scheduling.h"
#include "roles/node/node_intervals.h"

namespace lomond {
namespace {

class VirtualClockPolicy final : public ClockPolicy {
 public:
  void configure_sequencer(SequencerConfig& config, std::function<void(SliceIndex)> wait_for_window) const override {
    config.wait_for_window = std::move(wait_for_window);
  }

  bool is_start_pending(const TapeClock&) const override { return false; }
  std::optional<PacingClock> make_pacing_clock(std::function<Timestamp()>) const override { return std::nullopt; }
  // The feed runs a window ahead, so it must not preempt dependent steps.
  void configure_feed_thread() const override { set_thread_class(ThreadClass::kNormal); }
  // The worker has drawn the times from its environment.
  void stamp_arrivals(const TapeClock&, std::span<TimedOrder>, Timestamp&) const override {}
  bool uses_ticks(SessionPath) const override { return false; }
  bool is_throttled(SessionPath) const override { return false; }
  bool has_trailing_windows() const override { return true; }
};

class WallClockPolicy final : public ClockPolicy {
 public:
  explicit WallClockPolicy(const WallClockConfig& wall) : wall_(wall) {}

  void configure_sequencer(SequencerConfig& config, std::function<void(SliceIndex)>) const override {
    const TapeClock clock{.speed = wall_.speed};
    config.end_time = wall_.end_time;
    config.tick_duration = std::max<Duration>(1, clock.to_tape_duration(wall_.tick));
    config.busy_tick_duration = clock.to_tape_duration(kBusyTickDuration);
    config.tick_start_time = wall_.start_time;
  }

  bool is_start_pending(const TapeClock& clock) const override { return !clock.is_started(); }

  std::optional<PacingClock> make_pacing_clock(std::function<Timestamp()> get_tape_time) const override {
    return PacingClock{std::move(get_tape_time), wall_.speed};
  }

  // Strategies wait for each tick, so the thread keeps the class of its node.
  void configure_feed_thread() const override {}

  void stamp_arrivals(const TapeClock& clock, std::span<TimedOrder> orders, Timestamp& watermark) const override {
    watermark = std::max(watermark, clock.get_time());
    for (TimedOrder& order : orders) order.arrival_time = std::min(order.arrival_time, watermark);
  }

  bool uses_ticks(SessionPath path) const override { return path == SessionPath::kLive; }
  bool is_throttled(SessionPath path) const override { return path != SessionPath::kLive; }
  bool has_trailing_windows() const override { return false; }

 private:
  WallClockConfig wall_;
};

}  // namespace

std::unique_ptr<const ClockPolicy> make_clock_policy(const RunSpec& spec) {
  if (spec.clock == ClockMode::kWall) return std::make_unique<WallClockPolicy>(spec.wall);
  return std::make_unique<VirtualClockPolicy>();
}

}  // namespace lomond
