// The shared memory between a host and its workers. Workers map the ring read-only, so none can affect another.
#pragma once

#include "adapters/ring/checked_word.h"
#include "feed/tape_clock.h"
#include "io/futex.h"
#include "runtime/strategy/strategy_runner.h"

namespace lomond {

// Address space; only the pages of retained slices use memory. Resource limits can make a ring smaller.
inline constexpr std::size_t kMaxRingSize = UINT32_MAX;
inline constexpr SliceIndex kMaxRetainedSlices = 1 << 16;
inline constexpr SliceIndex kMaxSliceCount = 1 << 22;

// Workers start in the main window. The others are trailing windows, for sessions that would hold it back.
using WindowIndex = std::uint32_t;
inline constexpr WindowIndex kMainWindow = 0;
inline constexpr WindowIndex kMaxWindowCount = 8;

// A range of the ring.
struct Extent {
  std::uint32_t offset = 0;
  std::uint32_t size = 0;
};

struct SliceDescriptor {
  SliceInfo info;
  std::size_t listing_count = 0;
  std::array<Extent, kPartitionCount> images;
  Extent failures;  // An encoded vector of PartitionFailure.
  bool has_book_index = false;
};

struct RingWindow {
  Futex slice_signal;
  std::atomic<SliceIndex> published_end;
  std::array<std::atomic<Extent>, kMaxRetainedSlices> descriptors;  // By slice index modulo its size.
};

// At offset 0 of the ring.
struct RingHeader {
  // Every live session had passed the earlier slices before this host started, so they come from the journal.
  // It is 0 once the host has adopted a session, which no host represented at the coordinator during its move.
  std::atomic<SliceIndex> first_live_slice;

  Futex catalog_signal;  // Also signals the start of the clock.
  std::atomic<SliceIndex> catalog_size;
  std::atomic<Timestamp> catalog_end_time;
  std::atomic<bool> is_clock_started;
  TapeClock clock;

  std::array<RingWindow, kMaxWindowCount> windows;
  std::array<Listing, 1 << 16> listings;
  std::array<Timestamp, kMaxSliceCount> end_times;  // Of the journal's slices; kNever for the last.
};

// Shared by one worker and its host, which validates what it reads; see HostedSession.
struct WorkerPage {
  CheckedWord low;  // It has released the slices below this index.
  CheckedWord end;  // It needs the slices below this index.
  // Likewise for a predictor that reads the ring. Its `end` is 0 before its first slice, and counts only while the
  // worker waits for a prediction.
  CheckedWord predictor_low{kMaxSliceCount};
  CheckedWord predictor_end;
  CheckedWord needs_prediction;
  // On the wall clock the ring holds ticks, and this is the journal slice that the session's venue needs.
  CheckedWord venue_slice;
  // On the wall clock: the journal slice at which the ring of a restarted host must start. Valid once is_ready.
  CheckedWord recovery_slice{kMaxSliceCount};
  // The host sets window_index and then increments move_count. Slices that the worker has already read stay valid.
  std::atomic<WindowIndex> window_index;
  std::atomic<std::uint32_t> move_count;
  CheckedWord is_ready;
  CheckedWord has_waived_index;  // The worker itself needs no book index any more.
  // The host sets a SessionMode. The worker answers with a HandoverState, after it has set the record count.
  CheckedWord session_mode;
  CheckedWord handover_state;
  CheckedWord handover_record_count;
  CallMonitor monitor;
};

}  // namespace lomond
