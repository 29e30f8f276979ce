// Drives a wall-clock session without a clock or a venue.
#pragma once

#include "runtime/session.h"

namespace lomond {

// Each delivery stamp is a function of the previous one, so a correct recovery changes no input. Delivery stops at
// the first output after each stamp, so checkpoints have stamps with undelivered inputs.
class StampDriver final : public SessionDriver {
 public:
  StampDriver(Timestamp start_time, Timestamp end_time) : last_stamp_{start_time}, end_time_(end_time) {}

  void attach_session(Session& session) override { session_ = &session; }
  void handle_order(Timestamp /*send_time*/, const OrderOutput& /*order*/) override {}

  void recover_entry(const SessionEntry& entry) override {
    if (const auto* stamp = std::get_if<DeliveryStamp>(&entry)) last_stamp_ = *stamp;
  }

  void drive_session() override {
    while (last_stamp_.time < end_time_) {
      const Timestamp time =
          last_stamp_.time + 1 + static_cast<Duration>(mix_bits(last_stamp_.time) % (40 * kMillisecond));
      session_->add_entry(last_stamp_ = {time, time - kMillisecond});
      session_->deliver_inputs(kNever);
      // The driver entry is unused, because the checkpoint itself holds last_stamp_.
      session_->write_checkpoint_if_due(session_->get_queue().get_feed().get_slice_index(), {}, false);
    }
    while (session_->deliver_inputs(kNever)) {
    }
  }

 private:
  Session* session_ = nullptr;
  DeliveryStamp last_stamp_;
  Timestamp end_time_;
};

}  // namespace lomond
