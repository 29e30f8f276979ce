// Buffered stream sockets on an event loop.
#pragma once

#include <sys/epoll.h>

#include "io/event_loop.h"
#include "io/injected_faults.h"
#include "io/network/shared_rings.h"
#include "io/network/socket.h"

namespace lomond {

// A byte stream. Output is sent in one system call before the loop next sleeps.
class Connection {
 public:
  // Receives all unconsumed input and returns the number of bytes that it consumed. Throwing Error closes the
  // connection. It must not destroy the connection.
  using InputHandler = std::function<std::size_t(ByteSpan input)>;
  // Called once, from the loop, never from inside another member. It may destroy the connection.
  using CloseHandler = std::function<void(const std::string& reason)>;

  Connection(EventLoop& loop, FileDescriptor socket, InputHandler on_input, CloseHandler on_close);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Returns the output buffer, for appending only. The caller bounds it with get_backlog_size.
  Bytes& get_output();
  void send_bytes(ByteSpan bytes) { append_bytes(get_output(), bytes); }
  // Sends queued output now, as far as the socket accepts it.
  void flush_output();
  // Collects later output for this long before it is sent.
  void set_send_delay(Duration delay) { send_delay_ = delay; }
  // Moves a new connection on a local socket to SharedRings. It replaces TCP, so the injected network faults affect it.
  void use_shared_rings(SharedRings::Side side);
  // Bytes that the socket has not accepted yet.
  std::size_t get_backlog_size() const { return output_.size() - sent_size_; }
  // Reads at most this much per turn of the loop, so that a burst does not delay other connections.
  void set_max_read_size(std::size_t size) { max_read_size_ = size; }
  // Stops or resumes reading, for back pressure. Resuming offers unconsumed input again, from the loop.
  void pause_input(bool is_paused);
  // Sends what the socket accepts and closes it.
  void close(std::string reason);
  bool is_open() const { return socket_.is_open(); }

 private:
  void handle_readiness(std::uint32_t events);
  ssize_t send_backlog();
  void stop_watching();
  void read_input();
  void offer_input();
  void run_deferred_work();
  void update_events();

  EventLoop& loop_;
  FileDescriptor socket_;
  std::unique_ptr<SharedRings> rings_;
  InputHandler on_input_;
  CloseHandler on_close_;
  Timer deferred_work_;
  Timer fault_retry_;
  Duration send_delay_ = 0;
  std::size_t max_read_size_ = SIZE_MAX;
  Bytes input_;
  std::size_t input_size_ = 0;
  Bytes output_;
  std::size_t sent_size_ = 0;
  std::string close_reason_;
  std::uint32_t events_;
  const InjectedFaults* faults_;
  std::uint32_t reset_count_;
  bool is_input_paused_ = false;
  bool is_input_resumed_ = false;
};

// Accepts connections on a listening socket.
class Listener {
 public:
  Listener(EventLoop& loop, FileDescriptor socket, std::function<void(FileDescriptor)> on_accept);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener() { loop_.unwatch_descriptor(socket_.get()); }

 private:
  EventLoop& loop_;
  FileDescriptor socket_;
  Timer resume_timer_;
};

}  // namespace lomond
