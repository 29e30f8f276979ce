#include "io/network/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/error.h"
#include "base/profiling/send_timer.h"
#include "io/io_intervals.h"

namespace lomond {
namespace {
constexpr std::size_t kInitialInputSize = 4096;
// Above this size, the input buffer grows only for a frame that does not fit.
constexpr std::size_t kBulkInputSize = 256 << 10;
// Network faults do not affect a node's links to its own supervisor and workers.
const InjectedFaults& find_faults(int socket) {
  static const InjectedFaults kNone{};
  int domain = 0;
  socklen_t size = sizeof(domain);
  getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain == AF_UNIX ? kNone : get_injected_faults();
}

}  // namespace

Connection::Connection(EventLoop& loop, FileDescriptor socket, InputHandler on_input, CloseHandler on_close)
    : loop_(loop),
      socket_(std::move(socket)),
      on_input_(std::move(on_input)),
      on_close_(std::move(on_close)),
      deferred_work_(loop, [this] { run_deferred_work(); }),
      fault_retry_(loop, [this] { handle_readiness(EPOLLIN | EPOLLOUT); }),
      input_(kInitialInputSize),
      events_(EPOLLIN),
      faults_(&find_faults(socket_.get())),
      reset_count_(faults_->reset_count) {
  loop_.watch_descriptor(socket_.get(), events_, [this](std::uint32_t events) { handle_readiness(events); });
}

Connection::~Connection() {
  if (is_open()) stop_watching();
}

void Connection::stop_watching() { rings_ ? rings_->stop_watching() : loop_.unwatch_descriptor(socket_.get()); }

void Connection::use_shared_rings(SharedRings::Side side) {
  stop_watching();
  rings_ =
      std::make_unique<SharedRings>(loop_, socket_, side, [this](std::uint32_t events) { handle_readiness(events); });
  faults_ = &get_injected_faults();
  reset_count_ = faults_->reset_count;
}

Bytes& Connection::get_output() {
  if (!is_open()) {
    output_.clear();
  } else if (!deferred_work_.is_scheduled()) {
    deferred_work_.schedule_once(send_delay_);
  }
  return output_;
}

ssize_t Connection::send_backlog() {
  const ByteSpan backlog = ByteSpan(output_).subspan(sent_size_);
  if (rings_) return rings_->send_bytes(backlog);
  return time_send([&] { return send(socket_.get(), backlog.data(), backlog.size(), MSG_NOSIGNAL | MSG_DONTWAIT); });
}

void Connection::flush_output() {
  if (!is_open()) return;
  if (get_backlog_size() > 0 && faults_->is_send_blocked) {
    if (!fault_retry_.is_scheduled()) fault_retry_.schedule_once(kSocketRetryDelay);
  } else if (get_backlog_size() > 0) {
    const ssize_t size = send_backlog();
    if (size < 0 && errno != EAGAIN && errno != EINTR) return close(std::generic_category().message(errno));
    sent_size_ += std::max<ssize_t>(size, 0);
    if (sent_size_ >= get_backlog_size()) {
      output_.erase(output_.begin(), output_.begin() + static_cast<std::ptrdiff_t>(std::exchange(sent_size_, 0)));
    }
  }
  update_events();
}

void Connection::pause_input(bool is_paused) {
  if (!is_open() || std::exchange(is_input_paused_, is_paused) == is_paused) return;
  is_input_resumed_ = !is_paused;
  deferred_work_.schedule_once(0);
}

void Connection::close(std::string reason) {
  if (!is_open()) return;
  if (get_backlog_size() > 0) send_backlog();
  output_.clear();
  sent_size_ = 0;
  stop_watching();
  socket_ = {};
  close_reason_ = std::move(reason);
  fault_retry_.cancel();
  deferred_work_.schedule_once(0);
}

void Connection::handle_readiness(std::uint32_t events) {
  if (faults_->reset_count != reset_count_) {
    output_.resize(sent_size_);
    return close("injected reset");
  }
  const bool can_read = !is_input_paused_ && !faults_->is_receive_blocked;
  // epoll reports these two conditions even when no event is requested.
  if ((events & (EPOLLERR | EPOLLHUP)) != 0 && !can_read) return close("connection lost");
  if (faults_->is_receive_blocked) fault_retry_.schedule_once(kSocketRetryDelay);
  if ((events & ~EPOLLOUT) != 0 && can_read) read_input();
  if ((events & EPOLLOUT) != 0) flush_output();
  update_events();
}

void Connection::read_input() {
  const std::span buffer(&input_[input_size_], std::min(input_.size() - input_size_, max_read_size_));
  const ssize_t size =
      rings_ ? rings_->receive_bytes(buffer) : recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (size <= 0) return close(size == 0 ? "closed by peer" : std::generic_category().message(errno));
  input_size_ += size;
  const bool was_full = input_size_ == input_.size();
  offer_input();
  if (input_size_ == input_.size() || (was_full && input_.size() < kBulkInputSize)) input_.resize(2 * input_.size());
}

void Connection::offer_input() {
  try {
    const std::size_t consumed_size = on_input_({input_.data(), input_size_});
    input_size_ -= consumed_size;
    if (consumed_size > 0) std::memmove(input_.data(), input_.data() + consumed_size, input_size_);
  } catch (const Error& error) {
    close(error.what());
  }
}

void Connection::run_deferred_work() {
  if (!is_open()) {
    const std::string reason = close_reason_;
    return std::exchange(on_close_, {})(reason);
  }
  if (std::exchange(is_input_resumed_, false) && input_size_ > 0) offer_input();
  flush_output();
}

void Connection::update_events() {
  // Output that has not been offered to the socket yet usually fits.
  const bool is_socket_full = get_backlog_size() > 0 && (!deferred_work_.is_scheduled() || (events_ & EPOLLOUT) != 0);
  std::uint32_t events = (is_input_paused_ ? 0U : +EPOLLIN) | (is_socket_full ? +EPOLLOUT : 0U);
  if (fault_retry_.is_scheduled()) events = 0;
  if (!is_open() || std::exchange(events_, events) == events) return;
  rings_ ? rings_->change_events(events) : loop_.change_events(socket_.get(), events);
}

Listener::Listener(EventLoop& loop, FileDescriptor socket, std::function<void(FileDescriptor)> on_accept)
    : loop_(loop),
      socket_(std::move(socket)),
      resume_timer_(loop, [this] { loop_.change_events(socket_.get(), EPOLLIN); }) {
  loop_.watch_descriptor(socket_.get(), EPOLLIN, [this, on_accept = std::move(on_accept)](std::uint32_t) {
    FileDescriptor accepted(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (accepted.is_open()) {
      on_accept(std::move(accepted));
    } else if (errno == EMFILE || errno == ENFILE) {
      // The socket stays readable, so the loop would spin until a descriptor is free.
      loop_.change_events(socket_.get(), 0);
      resume_timer_.schedule_once(kSocketRetryDelay);
    }
  });
}

}  // namespace lomond
