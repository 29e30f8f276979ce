// Limits password guessing. A throttled login waits instead of being refused, so nobody can lock a user out.
#pragma once

#include <list>
#include <optional>
#include <set>

#include "io/network/connection.h"

namespace lomond {

// A token bucket of failed logins per source address, and the queue of the logins that wait for a token.
class LoginThrottle {
 public:
  static constexpr int kBurstCount = 10;

  struct QueuedLogin {
    std::uint32_t address = 0;
    std::string username;
  };
  using QueuePosition = std::list<QueuedLogin>::const_iterator;

  LoginThrottle() = default;
  // Other usernames than these share one turn in the queue.
  explicit LoginThrottle(const std::vector<std::string>& usernames);

  // Returns the name by which the queue groups a login.
  std::string get_queue_name(const std::string& username) const;

  // Returns the time until credentials from `address` may be checked, or 0.
  Duration get_delay(std::uint32_t address, Timestamp now) const;
  void record_failure(std::uint32_t address, Timestamp now);

  QueuePosition enqueue_login(QueuedLogin login) { return queue_.insert(queue_.end(), std::move(login)); }
  void remove_login(QueuePosition position) { queue_.erase(position); }
  bool is_first_of_address(QueuePosition position) const;
  // Moves the logins with this username to the end, so that one user's retries cannot starve other users.
  void demote_logins(const std::string& username);

 private:
  std::set<std::string> usernames_;                // In upper case.
  std::map<std::uint32_t, Timestamp> full_times_;  // When each address's bucket is full again.
  std::list<QueuedLogin> queue_;
};

// Applies a throttle to one connection.
class ThrottledLogin {
 public:
  // `socket` belongs to `connection`, which may be constructed later.
  ThrottledLogin(EventLoop& loop, LoginThrottle& throttle, int socket, Connection& connection);
  ThrottledLogin(const ThrottledLogin&) = delete;
  ThrottledLogin& operator=(const ThrottledLogin&) = delete;
  ~ThrottledLogin() { leave_queue(); }

  // If it returns false, the caller must leave the login unconsumed, and the connection offers it again later.
  // input_size is the size of the connection's unconsumed input.
  bool admit_login(const std::string& username, std::size_t input_size);
  bool is_queued() const { return queue_position_.has_value(); }
  void record_failure();
  // 0 if the peer had disconnected before the construction.
  std::uint32_t get_peer_address() const { return peer_address_; }

 private:
  void offer_input();
  void leave_queue();

  LoginThrottle& throttle_;
  std::string username_;
  std::optional<LoginThrottle::QueuePosition> queue_position_;
  std::uint32_t peer_address_;
  Connection& connection_;
  Timer resume_timer_;
};

}  // namespace lomond
