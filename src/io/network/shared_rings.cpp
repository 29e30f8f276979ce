#include "io/network/shared_rings.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "io/local_socket.h"

namespace lomond {
namespace {

constexpr std::array<std::uint8_t, 1> kWakeupMessage{};

ssize_t fail_with(int error_number) {
  errno = error_number;
  return -1;
}

}  // namespace

SharedRings::SharedRings(EventLoop& loop, const FileDescriptor& socket, Side side, EventLoop::ReadinessHandler on_ready)
    : loop_(loop), socket_(socket), side_(side), on_ready_(std::move(on_ready)), requested_events_(EPOLLIN) {
  fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  if (side == Side::kServer) {
    const FileDescriptor file = create_memory_file(2 * sizeof(Ring));
    map_memory(file);
    is_peer_closed_ = !send_local_message(socket, kWakeupMessage, std::array{file.get()});
  }
  loop_.watch_descriptor(socket.get(), EPOLLIN, [this](std::uint32_t) { read_socket(); });
  loop_.add_source(*this);
}

void SharedRings::stop_watching() {
  if (!std::exchange(is_watching_, false)) return;
  loop_.unwatch_descriptor(socket_.get());
  loop_.remove_source(*this);
}

void SharedRings::map_memory(const FileDescriptor& file) {
  Ring* rings = mapping_.emplace(file.get(), true, 0, 2 * sizeof(Ring)).get_data<Ring>();
  output_ = &rings[side_ == Side::kServer ? 1 : 0];
  input_ = &rings[side_ == Side::kServer ? 0 : 1];
}

void SharedRings::read_socket() {
  if (mapping_) {
    std::array<std::uint8_t, 64> wakeups;
    const ssize_t size = recv(socket_.get(), wakeups.data(), wakeups.size(), 0);
    is_peer_closed_ |= size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR);
  } else if (const auto message = receive_local_message(socket_); message && !message->descriptors.empty()) {
    map_memory(message->descriptors.front());
  } else {
    is_peer_closed_ |= !message || !message->bytes.empty();
  }
}

ssize_t SharedRings::send_bytes(ByteSpan bytes) {
  if (is_peer_closed_) return fail_with(EPIPE);
  if (!mapping_) return fail_with(EAGAIN);
  if (send_limit_ - sent_count_ < bytes.size()) send_limit_ = output_->read_count + kRingSize;
  const std::size_t size = std::min({bytes.size(), send_limit_ - sent_count_, kRingSize});
  if (size == 0) return fail_with(EAGAIN);
  const std::size_t offset = sent_count_ % kRingSize;
  const std::size_t first_size = std::min(size, kRingSize - offset);
  std::memcpy(&output_->bytes[offset], bytes.data(), first_size);
  std::memcpy(output_->bytes.data(), bytes.data() + first_size, size - first_size);
  output_->written_count = sent_count_ += size;
  wake_peer(EPOLLIN);
  return static_cast<ssize_t>(size);
}

ssize_t SharedRings::receive_bytes(std::span<std::uint8_t> buffer) {
  const std::size_t size = mapping_ ? std::min({buffer.size(), input_->written_count - received_count_, kRingSize}) : 0;
  if (size == 0) return is_peer_closed_ ? 0 : fail_with(EAGAIN);
  const std::size_t offset = received_count_ % kRingSize;
  const std::size_t first_size = std::min(size, kRingSize - offset);
  std::memcpy(buffer.data(), &input_->bytes[offset], first_size);
  std::memcpy(buffer.data() + first_size, input_->bytes.data(), size - first_size);
  input_->read_count = received_count_ += size;
  wake_peer(EPOLLOUT);
  return static_cast<ssize_t>(size);
}

// The peer sets awaited_events before it reads the counts, so either it sees the change or this sees it asleep.
void SharedRings::wake_peer(std::uint32_t event) {
  if ((input_->awaited_events & event) != 0 && input_->awaited_events.exchange(0) != 0)
    send(socket_.get(), kWakeupMessage.data(), kWakeupMessage.size(), MSG_NOSIGNAL);
}

std::uint32_t SharedRings::get_ready_events() const {
  if (is_peer_closed_) return requested_events_ | EPOLLHUP;
  if (!mapping_) return 0;
  const bool is_readable = (requested_events_ & EPOLLIN) != 0 && input_->written_count != received_count_;
  const bool is_writable = (requested_events_ & EPOLLOUT) != 0 && output_->read_count + kRingSize != sent_count_;
  return (is_readable ? +EPOLLIN : 0U) | (is_writable ? +EPOLLOUT : 0U);
}

bool SharedRings::prepare_sleep() {
  if (mapping_) output_->awaited_events = requested_events_;
  return get_ready_events() == 0;
}

bool SharedRings::poll_events() {
  if (mapping_ && output_->awaited_events != 0) output_->awaited_events = 0;
  const std::uint32_t events = get_ready_events();
  if (events != 0) on_ready_(events);
  return events != 0;
}

}  // namespace lomond
