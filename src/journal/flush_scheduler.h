// Decides when a replica writes its deferred appends. Clients that shared one write are answered together and return at
// about the same time, so the next write waits for all of them. Otherwise they would take turns, and each commit would
// span two writes. See journal/shared-disk.md.
#pragma once

#include <boost/container/flat_set.hpp>

#include "lomond/types.h"

namespace lomond::journal {

class FlushScheduler {
 public:
  // How long deferred appends wait on an idle log without any request.
  static constexpr Duration kMaxDeferral = kMillisecond;
  // A request waits for the other clients for at most this long, and for at most twice the last write's duration.
  static constexpr Duration kMaxClientWait = 400 * kMicrosecond;

  void add_request(std::uint64_t client_id) { requesting_ids_.insert(client_id); }
  // Returns when the next write is due, or kNever if only another event can make it due.
  Timestamp update_schedule(Timestamp now, bool is_writing, bool has_deferred_appends);
  // Must precede each write that update_schedule has made due.
  void begin_write(Timestamp now);

 private:
  boost::container::flat_set<std::uint64_t> requesting_ids_;
  boost::container::flat_set<std::uint64_t> previous_ids_;  // They requested the last write.
  Timestamp write_start_time_ = kNever;
  Duration write_duration_ = 0;
  Timestamp due_time_ = kNever;
};

}  // namespace lomond::journal
