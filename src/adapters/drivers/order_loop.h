// The order loop in virtual time: a conservative protocol with exact lookahead. See docs/internals/architecture.md.
#pragma once

#include "adapters/session/venue_client.h"
#include "runtime/delivery/order_timing.h"

namespace lomond {

class OrderLoop : public VenueClient {
 public:
  OrderLoop(const SessionConfig& config, VenueLink& link) : VenueClient(config, link), timing_(config) {}

  void drive_session() override;

 protected:
  Timestamp get_delivery_time(std::uint64_t sequence, Timestamp venue_time,
                              Timestamp previous_delivery_time) const override;

 private:
  Timestamp get_arrival_time(Timestamp send_time) const override;
  SliceIndex get_first_slice() const override { return get_feed_slice(); }
  SliceIndex get_feed_slice() const override { return session_->get_queue().get_feed().get_slice_index(); }
  void retain_slices(SliceIndex index) override { session_->get_queue().get_feed().retain_slices(index); }
  bool advance_session();
  // Requires that the inputs before `time` have been delivered.
  void begin_exchange_at(Timestamp time, Timestamp due_time);
  Timestamp get_barrier() const;

  OrderTiming timing_;
};

}  // namespace lomond
