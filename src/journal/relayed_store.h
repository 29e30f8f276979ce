// A process's side of a CommitRelay.
#pragma once

#include "journal/store.h"

namespace lomond {

// Writes `stream` through the relay, and passes everything else to `store`.
class RelayedStore final : public JournalStore {
 public:
  // The descriptors come from CommitRelay::connect_stream and CommitRelay::get_wakeup_descriptor.
  RelayedStore(JournalStore& store, std::string stream, int mailbox_descriptor, int wakeup_descriptor)
      : store_(store),
        stream_(std::move(stream)),
        mailbox_descriptor_(mailbox_descriptor),
        wakeup_descriptor_(wakeup_descriptor) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    return store_.open_source(stream, first_index, mode);
  }
  // Opens the relayed stream at most once.
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override;

 private:
  JournalStore& store_;
  std::string stream_;
  int mailbox_descriptor_;
  int wakeup_descriptor_;
};

}  // namespace lomond
