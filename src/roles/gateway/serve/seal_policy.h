// When an outside session stops taking messages after the end of its day. It performs no I/O.
#pragma once

#include <utility>

#include "roles/gateway/serve/serve_intervals.h"
#include "roles/node/feed_retention.h"

namespace lomond {

// Counts checks instead of reading a clock, so that a stall of the gateway does not shorten the client's time.
class SealPolicy {
 public:
  struct ClientState {
    bool is_connected = false;
    bool has_pending_input = false;  // Messages are unread or queued.
  };

  // A disconnected client may log in and resend its unanswered messages for login_window.
  explicit SealPolicy(Duration login_window = kLingerTime) : login_window_(login_window) {}

  // The next check then keeps the input open.
  void record_login() { has_new_login_ = true; }

  // Call it every kSealDelay after the end of the day. Returns whether the input must close.
  bool check_input(const ClientState& client) {
    elapsed_time_ += kSealDelay;
    const bool expects_input = std::exchange(has_new_login_, false) || client.has_pending_input ||
                               (!client.is_connected && elapsed_time_ < login_window_);
    return !expects_input || elapsed_time_ >= kMaxSealDelay;
  }

 private:
  Duration login_window_;
  Duration elapsed_time_ = 0;
  bool has_new_login_ = false;
};

}  // namespace lomond
