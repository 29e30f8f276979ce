// Limits password guessing. A throttled login waits instead of being refused, so nobody can lock a user out.
#pragma once

#include "io/connection.h"

namespace lomond {

// A token bucket of failed logins per source address.
class LoginThrottle {
 public:
  static constexpr int kBurstCount = 10;

  // Returns the time until credentials from `address` may be checked, or 0.
  Duration get_delay(std::uint32_t address, Timestamp now) const;
  void record_failure(std::uint32_t address, Timestamp now);

 private:
  std::map<std::uint32_t, Timestamp> full_times_;  // When each address's bucket is full again.
};

// Applies a throttle to one connection.
class ThrottledLogin {
 public:
  // `socket` belongs to `connection`, which may be constructed later.
  ThrottledLogin(EventLoop& loop, LoginThrottle& throttle, int socket, Connection& connection);

  // If it returns false, the connection's input is paused, and is offered again after the delay.
  bool admit_input();
  void record_failure();
  // 0 if the peer had disconnected before the construction.
  std::uint32_t get_peer_address() const { return peer_address_; }

 private:
  LoginThrottle& throttle_;
  std::uint32_t peer_address_;
  Connection& connection_;
  Timer resume_timer_;
};

}  // namespace lomond
