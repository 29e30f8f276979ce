// What the nodes of a run do differently in virtual time and on the wall clock. A node chooses its policy at start.
#pragma once

#include <memory>

#include "cluster/placement/topology.h"
#include "feed/feed_config.h"
#include "feed/sequencer/sequencer.h"
#include "feed/tape_clock.h"
#include "protocol/order_messages.h"

namespace lomond {

// All members are thread-safe.
class ClockPolicy {
 public:
  virtual ~ClockPolicy() = default;

  // Sequencer. Makes it cut ticks, or keep its lead over the live path through wait_for_window.
  virtual void configure_sequencer(SequencerConfig& config, std::function<void(SliceIndex)> wait_for_window) const = 0;

  // Coordinator, engines and gateways. Returns whether the live path still waits for `clock` to start.
  virtual bool is_start_pending(const TapeClock& clock) const = 0;

  // Engines and hosts. Returns the clock that paces the live feed; without one, the window does.
  virtual std::optional<PacingClock> make_pacing_clock(std::function<Timestamp()> get_tape_time) const = 0;
  // Engines. Sets the scheduling class of the calling thread, which publishes the feed.
  virtual void configure_feed_thread() const = 0;

  // Gateways. Determines the arrival times and the watermark of an exchange, given those that the worker has sent.
  virtual void stamp_arrivals(const TapeClock& clock, std::span<TimedOrder> orders, Timestamp& watermark) const = 0;

  // Hosts and gateways. Returns whether the path's workers get the feed in ticks, instead of in the journal's slices.
  virtual bool uses_ticks(SessionPath path) const = 0;
  // Hosts. Returns whether the path reads the journal at a limited rate until the live path has ended.
  virtual bool is_throttled(SessionPath path) const = 0;
  // Hosts, engines and the coordinator. Returns whether sessions may leave the engines' window.
  virtual bool has_trailing_windows() const = 0;
};

std::unique_ptr<const ClockPolicy> make_clock_policy(const RunSpec& spec);

}  // namespace lomond
