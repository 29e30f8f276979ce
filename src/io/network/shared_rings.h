// Carries the bytes of a local stream socket through two rings in shared memory. Between threads that poll, a transfer
// then needs no system call. The socket only wakes a peer that sleeps, and reports its end.
#pragma once

#include <optional>

#include "io/event_loop.h"
#include "io/process.h"

namespace lomond {

class SharedRings final : PolledSource {
 public:
  enum class Side : std::uint8_t { kClient, kServer };
  static constexpr std::size_t kRingSize = 256 << 10;

  // The server creates the memory, and distrusts its content. on_ready gets the events that epoll would report for a
  // socket, and must not destroy this object. `socket` must stay open until stop_watching or the destructor.
  SharedRings(EventLoop& loop, const FileDescriptor& socket, Side side, EventLoop::ReadinessHandler on_ready);
  SharedRings(const SharedRings&) = delete;
  SharedRings& operator=(const SharedRings&) = delete;
  ~SharedRings() override { stop_watching(); }

  // These return what send and recv would for a non-blocking socket.
  ssize_t send_bytes(ByteSpan bytes);
  ssize_t receive_bytes(std::span<std::uint8_t> buffer);
  // Initially, they are EPOLLIN.
  void change_events(std::uint32_t epoll_events) { requested_events_ = epoll_events; }
  void stop_watching();

 private:
  // One side's output. The counts are of all bytes since the start.
  struct Ring {
    alignas(64) std::atomic<std::uint64_t> written_count;
    alignas(64) std::atomic<std::uint64_t> read_count;
    alignas(64) std::atomic<std::uint32_t> awaited_events;  // For which that side sleeps.
    alignas(64) std::array<std::uint8_t, kRingSize> bytes;
  };

  bool prepare_sleep() override;
  bool poll_events() override;
  std::uint32_t get_ready_events() const;
  void map_memory(const FileDescriptor& file);
  void read_socket();
  void wake_peer(std::uint32_t event);

  EventLoop& loop_;
  const FileDescriptor& socket_;
  const Side side_;
  EventLoop::ReadinessHandler on_ready_;
  std::optional<SharedMapping> mapping_;
  Ring* output_ = nullptr;  // Both are null until the client has received the memory.
  Ring* input_ = nullptr;
  std::uint64_t sent_count_ = 0;
  std::uint64_t send_limit_ = kRingSize;  // For sent_count_, as of the last look at the peer's read_count.
  std::uint64_t received_count_ = 0;
  std::uint32_t requested_events_;
  bool is_watching_ = true;
  bool is_peer_closed_ = false;
};

}  // namespace lomond
