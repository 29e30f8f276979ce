// Lets a `replay` host copy the slices of the `sim` host that has the same strategies on its machine, instead of
// building the same books again. Neither host depends on the other. See journal/decisions/shared-books.md.
#pragma once

#include <atomic>
#include <deque>

#include "adapters/ring/ring_writer.h"
#include "cluster/placement/topology.h"
#include "io/network/channel.h"

namespace lomond {

// Returns the name of the local socket over which hosts with the strategies of `sessions` share their slices.
std::string get_sharing_socket_name(const SecretKey& key, std::span<const SessionAssignment> sessions);

struct SliceImportRequest {
  SliceIndex index = 0;  // The importer needs no earlier slice.
  bool needs_reply = false;
  bool can_wait = false;  // Until the slice is built.
  bool needs_book_index = false;
};

// Keeps the slices that the importer has not copied yet, as long as it is near enough for them to fit in max_size.
class SliceExporter {
 public:
  SliceExporter(EventLoop& loop, const std::string& socket_name, const SecretKey& key, const RingWriter& ring,
                std::size_t max_size);

  // Any thread may call it, with ascending slices.
  void add_slice(const RingSlice& memory, const BuiltSlice& slice);
  // Returns whether an importer is near enough to copy the next slices. Any thread may call it.
  bool has_importer() const { return has_importer_; }
  // Blocks while a further slice might leave the importer behind and can_wait holds, but at most for `timeout`. Call it
  // on another thread than the loop's.
  void wait_for_importer(const std::function<bool()>& can_wait, Duration timeout);

 private:
  struct ExportedSlice {
    RingSlice memory;
    SliceManifest manifest;
    bool has_book_index = false;
  };

  void update_slices();

  EventLoop& loop_;
  const RingWriter& ring_;
  const std::size_t max_size_;
  std::deque<ExportedSlice> slices_;
  std::size_t size_ = 0;
  SliceIndex end_index_ = 0;
  SliceImportRequest request_;
  std::atomic<bool> has_importer_ = false;
  std::atomic<bool> is_full_ = false;
  bool has_timed_out_ = false;  // wait_for_importer then waits no more until the importer has caught up or left.
  ChannelServer::ChannelId importer_id_ = 0;
  std::map<ChannelServer::ChannelId, RingSlice> pinned_slices_;  // An importer may be copying them.
  ChannelServer channels_;
};

class SliceImporter {
 public:
  SliceImporter(std::string socket_name, const SecretKey& key, Duration timeout)
      : socket_name_(std::move(socket_name)), key_(key), timeout_(timeout) {}

  // Returns nullopt if the exporter lacks the slice or does not answer within the timeout. The result's listings are
  // valid until the next call.
  std::optional<BuiltSlice> import_slice(SliceIndex index, bool can_wait, bool needs_book_index,
                                         const SliceAllocator& allocate_image);
  // Tells the exporter that this host builds the slice itself.
  void skip_slice(SliceIndex index);

 private:
  void send_request(const SliceImportRequest& request);

  const std::string socket_name_;
  const SecretKey key_;
  const Duration timeout_;
  EventLoop loop_;
  std::optional<Channel> channel_;
  Bytes reply_frame_;
  std::optional<SharedMapping> exporter_ring_;  // Of the process at the other end of channel_.
};

}  // namespace lomond
