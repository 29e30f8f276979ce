#include "io/login_throttle.h"

#include <sys/socket.h>

#include "base/counters.h"
#include "io/io_intervals.h"

namespace lomond {
namespace {

std::uint32_t read_peer_address(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  getpeername(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return to_endpoint(address).address;
}

}  // namespace

Duration LoginThrottle::get_delay(std::uint32_t address, Timestamp now) const {
  const auto entry = full_times_.find(address);
  if (entry == full_times_.end()) return 0;
  return std::max<Duration>(0, entry->second - now - (kBurstCount - 1) * kLoginRefillInterval);
}

void LoginThrottle::record_failure(std::uint32_t address, Timestamp now) {
  std::erase_if(full_times_, [now](const auto& entry) { return entry.second <= now; });
  full_times_.try_emplace(address, now).first->second += kLoginRefillInterval;
}

ThrottledLogin::ThrottledLogin(EventLoop& loop, LoginThrottle& throttle, int socket, Connection& connection)
    : throttle_(throttle),
      peer_address_(read_peer_address(socket)),
      connection_(connection),
      resume_timer_(loop, [this] { connection_.pause_input(false); }) {}

bool ThrottledLogin::admit_input() {
  const Duration delay = throttle_.get_delay(peer_address_, get_monotonic_time());
  if (delay == 0) return true;
  ++get_counter("login_delays");
  connection_.pause_input(true);
  resume_timer_.schedule_once(delay);
  return false;
}

void ThrottledLogin::record_failure() {
  ++get_counter("logins_rejected");
  throttle_.record_failure(peer_address_, get_monotonic_time());
}

}  // namespace lomond
