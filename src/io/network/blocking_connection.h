// A TCP client for a thread that waits for nothing else. A request and its reply take one system call each.
#pragma once

#include "base/bytes.h"
#include "io/injected_faults.h"
#include "io/network/socket.h"
#include "lomond/types.h"

namespace lomond {

class BlockingConnection {
 public:
  // Starts connecting. Each later call blocks for at most `timeout`.
  BlockingConnection(Endpoint endpoint, Duration timeout);

  // For appending only.
  Bytes& get_output() { return output_; }
  // Returns whether all output has been sent.
  bool send_output();
  // Waits for more input, and returns all that has not been consumed.
  ByteSpan receive_input();
  void consume_input(std::size_t size);

  bool is_open() const { return socket_.is_open(); }
  const std::string& get_close_reason() const { return close_reason_; }

 private:
  // Applies the injected faults, and returns whether the socket may be used.
  bool can_transfer(bool is_blocked);
  // Returns the byte count of a send or recv call.
  std::size_t check_transfer(ssize_t result);
  void close(std::string reason);

  FileDescriptor socket_;
  const InjectedFaults& faults_ = get_injected_faults();
  const std::uint32_t reset_count_ = faults_.reset_count;
  Bytes output_;
  Bytes input_;
  std::size_t input_size_ = 0;
  std::string close_reason_;
};

}  // namespace lomond
