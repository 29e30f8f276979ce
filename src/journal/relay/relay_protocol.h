// The messages on a connection to a CommitRelay. The client sends one, the relay answers it, and the connection then
// only tells each side that the other is alive.
#pragma once

#include <variant>

#include "io/scheduler/task_table.h"
#include "journal/relay/relay_mailbox.h"

namespace lomond::journal {

// Answered by an OpenWriterReply, with the descriptors of the mailbox, the doorbell and the relay's eventfd.
struct WriterHello {
  std::string stream;
  std::uint64_t epoch_number = 0;
  std::uint32_t host_id = 0;
  bool has_steps = false;  // Its process is then scheduled as a session, and the stream gets a tail for its followers.
};

struct OpenWriterReply {
  MailboxIndex mailbox_index = 0;
  TaskIndex task_index = 0;  // Its turn_signal announces each reply.
};

// Answered by a byte, with the descriptor of the stream's StreamTail.
struct FollowerHello {
  std::string stream;
};

using RelayHello = std::variant<WriterHello, FollowerHello>;

}  // namespace lomond::journal
