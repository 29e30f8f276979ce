// Lets many processes on one machine share journal connections, so that a replica handles one message per flush
// instead of one per commit. See journal/commit-relay.md.
#pragma once

#include "io/channel.h"
#include "journal/store.h"

namespace lomond {

class CommitRelay {
 public:
  CommitRelay(std::vector<std::array<EndpointResolver, 3>> groups, const SecretKey& key);
  ~CommitRelay();

  // Returns the socket through which one process writes `stream`, and disconnects the stream's previous process. Any
  // thread may call it. A commit is answered before the others if is_urgent returns true.
  FileDescriptor connect_stream(const std::string& stream, std::function<bool()> is_urgent);
  // Relays what is pending, after waiting up to `timeout` for it.
  void run_once(Duration timeout = kNever);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Writes `stream` through relay_socket, and passes everything else to `store`.
class RelayedStore final : public JournalStore {
 public:
  RelayedStore(JournalStore& store, std::string stream, FileDescriptor relay_socket)
      : store_(store), stream_(std::move(stream)), relay_socket_(std::move(relay_socket)) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    return store_.open_source(stream, first_index, mode);
  }
  // Opens the relayed stream at most once.
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;

 private:
  JournalStore& store_;
  std::string stream_;
  FileDescriptor relay_socket_;
};

}  // namespace lomond
