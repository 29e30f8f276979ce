#include "io/network/login_throttle.h"

#include <sys/socket.h>

#include "base/counters.h"
#include "base/text/text.h"
#include "io/io_intervals.h"

namespace lomond {
namespace {

// A waiting connection is read up to this size, so that it leaves the queue when its peer closes it.
constexpr std::size_t kMaxWaitingInputSize = 2048;

std::uint32_t read_peer_address(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return to_endpoint(address).address;
}

}  // namespace

LoginThrottle::LoginThrottle(const std::vector<std::string>& usernames) {
  for (const std::string& username : usernames) usernames_.insert(to_uppercase(username));
}

std::string LoginThrottle::get_queue_name(const std::string& username) const {
  const std::string name = to_uppercase(username);
  return usernames_.empty() || usernames_.contains(name) ? name : "";
}

Duration LoginThrottle::get_delay(std::uint32_t address, Timestamp now) const {
  const auto entry = full_times_.find(address);
  if (entry == full_times_.end()) return 0;
  return std::max<Duration>(0, entry->second - now - (kBurstCount - 1) * kLoginRefillInterval);
}

void LoginThrottle::record_failure(std::uint32_t address, Timestamp now) {
  std::erase_if(full_times_, [now](const auto& entry) { return entry.second <= now; });
  full_times_.try_emplace(address, now).first->second += kLoginRefillInterval;
}

bool LoginThrottle::is_first_of_address(QueuePosition position) const {
  return std::ranges::find(queue_, position->address, &QueuedLogin::address) == position;
}

void LoginThrottle::demote_logins(const std::string& username) {
  queue_.sort(
      [&](const auto& left, const auto& right) { return left.username != username && right.username == username; });
}

ThrottledLogin::ThrottledLogin(EventLoop& loop, LoginThrottle& throttle, int socket, Connection& connection)
    : throttle_(throttle),
      peer_address_(read_peer_address(socket)),
      connection_(connection),
      resume_timer_(loop, [this] { offer_input(); }) {}

bool ThrottledLogin::admit_login(const std::string& username, std::size_t input_size) {
  const bool is_new = !queue_position_;
  if (is_new) {
    username_ = throttle_.get_queue_name(username);
    queue_position_ = throttle_.enqueue_login({peer_address_, username_});
  }
  const Duration delay = throttle_.get_delay(peer_address_, get_monotonic_time());
  if (delay == 0 && throttle_.is_first_of_address(*queue_position_)) {
    leave_queue();
    return true;
  }
  if (is_new) ++get_counter("login_delays");
  connection_.pause_input(input_size > kMaxWaitingInputSize);
  resume_timer_.schedule_once(std::max(delay, kSocketRetryDelay));
  return false;
}

void ThrottledLogin::offer_input() {
  connection_.pause_input(true);
  connection_.pause_input(false);
}

void ThrottledLogin::leave_queue() {
  resume_timer_.cancel();
  if (queue_position_) throttle_.remove_login(*std::exchange(queue_position_, std::nullopt));
}

void ThrottledLogin::record_failure() {
  ++get_counter("logins_rejected");
  throttle_.record_failure(peer_address_, get_monotonic_time());
  throttle_.demote_logins(username_);
}

}  // namespace lomond
