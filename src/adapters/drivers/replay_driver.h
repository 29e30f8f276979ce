// The `replay` path: inputs come from another session's stream only.
#pragma once

#include "runtime/session.h"

namespace lomond {

class ReplayDriver final : public SessionDriver {
 public:
  ReplayDriver(JournalStore& store, std::string original_stream, ReadMode mode)
      : store_(store), original_stream_(std::move(original_stream)), mode_(mode) {}

  void attach_session(Session& session) override { session_ = &session; }
  void recover_entry(const SessionEntry& entry) override;
  void handle_order(Timestamp /*send_time*/, const OrderOutput& /*order*/) override {}
  void drive_session() override;

 private:
  JournalStore& store_;
  std::string original_stream_;
  ReadMode mode_;
  Session* session_ = nullptr;
  // By entry index: the recovered inputs that the original stream has not repeated yet. Unlike record boundaries, their
  // counts stay valid if that stream is recomputed.
  std::array<std::uint64_t, std::variant_size_v<SessionEntry>> recovered_counts_{};
};

}  // namespace lomond
