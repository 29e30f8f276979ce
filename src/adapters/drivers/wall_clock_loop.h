// The `live` path on the wall clock. Real arrival and delivery times are journalled before they are used.
#pragma once

#include "adapters/ring/ring_source.h"
#include "adapters/session/venue_client.h"

namespace lomond {

class WallClockLoop final : public VenueClient {
 public:
  WallClockLoop(const SessionConfig& config, VenueLink& link, RingSource& ticks);

  void recover_entry(const SessionEntry& entry) override;
  // The clock starts when every session has called this, so it waits for their constructors and on_start.
  void drive_session() override;

 private:
  Timestamp get_arrival_time(Timestamp /*send_time*/) const override { return kNever; }
  Timestamp get_delivery_time(std::uint64_t sequence, Timestamp venue_time,
                              Timestamp previous_delivery_time) const override;
  SliceIndex get_first_slice() const override { return first_slice_; }
  SliceIndex get_feed_slice() const override;
  void retain_slices(SliceIndex index) override { ticks_.retain_venue_slices(index); }
  // Returns the current time, or the earliest that follows every stamp so far.
  Timestamp read_clock() const;

  RingSource& ticks_;
  SliceIndex first_slice_;
  TapeClock clock_;
  DeliveryStamp last_stamp_;
};

}  // namespace lomond
