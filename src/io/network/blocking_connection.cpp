#include "io/network/blocking_connection.h"

#include <fcntl.h>

#include <cstring>

#include "base/error.h"
#include "base/profiling/send_timer.h"
#include "io/event_loop.h"
#include "io/io_intervals.h"

#include "base/experiment.h"
namespace lomond {
namespace {
constexpr std::size_t kInitialReceiveSize = 4096;
constexpr std::size_t kMaxReceiveSize = 256 << 10;
}  // namespace

BlockingConnection::BlockingConnection(Endpoint endpoint, Duration timeout)
    : socket_(connect_tcp(endpoint)), input_(kInitialReceiveSize) {
  check_system_call(fcntl(socket_.get(), F_SETFL, 0), "fcntl");
  const timeval limit{timeout / kSecond, timeout % kSecond / kMicrosecond};
  for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
    check_system_call(setsockopt(socket_.get(), SOL_SOCKET, option, &limit, sizeof(limit)), "setsockopt");
}

bool BlockingConnection::send_output() {
  if (!output_.empty() && can_transfer(faults_.is_send_blocked)) {
    const std::size_t size =
        check_transfer(time_send([&] { return send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL); }));
    output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(size));
  }
  return output_.empty();
}

ByteSpan BlockingConnection::receive_input() {
  if (can_transfer(faults_.is_receive_blocked)) {
    ssize_t result = -1;
    if (const long spin = x_critical ? XVAL("SPIN", 0) * 1000 : 0) for (const long end = get_monotonic_time() + spin; result < 0 && get_monotonic_time() < end;) result = recv(socket_.get(), &input_[input_size_], input_.size() - input_size_, MSG_DONTWAIT);
    if (result < 0) result = recv(socket_.get(), &input_[input_size_], input_.size() - input_size_, 0);
    if (result == 0) close("closed by peer");
    input_size_ += check_transfer(result);
  }
  return {input_.data(), input_size_};
}

void BlockingConnection::consume_input(std::size_t size) {
  if (input_size_ == input_.size() && (size == 0 || input_size_ < kMaxReceiveSize)) input_.resize(2 * input_size_);
  input_size_ -= size;
  if (input_size_ != 0) std::memmove(input_.data(), &input_[size], input_size_);
}

bool BlockingConnection::can_transfer(bool is_blocked) {
  if (faults_.reset_count != reset_count_) close("injected reset");
  if (is_blocked) sleep_for(kInjectedFaultPollInterval);
  return is_open() && !is_blocked;
}

std::size_t BlockingConnection::check_transfer(ssize_t result) {
  if (result < 0 && errno != EAGAIN && errno != EINTR) close(std::generic_category().message(errno));
  return std::max<ssize_t>(result, 0);
}

void BlockingConnection::close(std::string reason) {
  socket_ = {};
  close_reason_ = std::move(reason);
}

}  // namespace lomond
