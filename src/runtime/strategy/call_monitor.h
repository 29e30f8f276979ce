// Shows another process where a strategy is, so that a crash or a hang can be attributed to one call.
#pragma once

#include <array>
#include <atomic>
#include <string>

#include "runtime/stream/session_entries.h"

namespace lomond {

enum class CallKind : std::uint8_t { kInput, kConstructor, kStart, kLoad, kSave, kStop, kDestructor };

// A call's kind and the index of the event that it handles or precedes. An input's CallId equals its event index.
using CallId = std::uint64_t;
inline constexpr int kCallKindShift = 56;

constexpr CallId make_call_id(CallKind kind, std::uint64_t event_index) {
  return static_cast<CallId>(kind) << kCallKindShift | event_index;
}
constexpr CallKind get_call_kind(CallId call) { return static_cast<CallKind>(call >> kCallKindShift); }
constexpr std::uint64_t get_call_event_index(CallId call) { return call & ((CallId{1} << kCallKindShift) - 1); }
// Returns text such as "on_start" or "on_save before event 812".
std::string describe_call(CallId call);

// Starts the reason of an exception or a crash that can be due to the machine's memory, so is_exception_or_crash does
// not match it.
inline constexpr std::string_view kFailedAllocationPrefix = "after a failed allocation, ";

// A longer name is truncated, because a failed check must not halt the session.
inline constexpr std::size_t kMaxInvariantNameSize = 256;

// While it is true, the kernel passes system calls to the handler of shift_system_clock, if that has been called. The
// handler clears it for Lomond's own system calls, so each call of a strategy sets it.
inline constinit std::atomic<bool> is_dispatching_system_calls = false;

struct CallMonitor {
  static constexpr CallId kNoCall = UINT64_MAX;
  static constexpr CallId kFirstCall = UINT64_MAX - 1;  // As the fatal call: no code of the strategy may run.

  // The Output of a FailedCheck without pointers, so that it outlasts a crash or a hang of the call that made it.
  struct FailedCheckRecord {
    CallId call = kNoCall;
    std::uint64_t input_count = 0;
    Timestamp time = 0;
    std::array<char, kMaxInvariantNameSize> name{};
    std::size_t name_size = 0;
    Symbol symbol;
    Quantity believed_position = 0;
    Quantity actual_position = 0;

    static FailedCheckRecord from_output(CallId call, const Output& output);
    Output to_output() const;
    std::string_view get_name() const { return {name.data(), std::min(name_size, name.size())}; }
  };

  // For a call without an input.
  void begin_call(CallId call) {
    ++other_call_count;
    set_current_call(call);
  }
  void set_current_call(CallId call) {
    current_call.store(call, std::memory_order_relaxed);
    is_dispatching_system_calls.store(true, std::memory_order_relaxed);
  }
  void end_call() {
    last_call.store(current_call.load(std::memory_order_relaxed), std::memory_order_relaxed);
    current_call.store(kNoCall, std::memory_order_relaxed);
  }
  // Makes the next process halt its session when it reaches `call`.
  void set_fatal_call(CallId call, HaltCause cause, std::string_view reason);

  std::atomic<CallId> current_call = kNoCall;
  std::atomic<CallId> last_call = kNoCall;          // That has ended.
  std::atomic<std::uint64_t> other_call_count = 0;  // Distinguishes successive calls that have the same CallId.
  std::atomic<Timestamp> commit_time = 0;           // The delivery time at the last dependent commit.
  std::atomic<std::size_t> feed_memory_size = 0;    // The private memory that holds books and slices.
  std::atomic<int> has_infrastructure_error = 0;    // Not a bool, because a stray write can store any value.
  std::atomic<int> has_internal_error = 0;          // A LOMOND_CHECK has failed.
  std::atomic<int> has_failed_allocation = 0;
  std::atomic<int> has_crashed_in_lomond = 0;   // See crash_location.h.
  std::atomic<int> has_lost_descriptor = 0;     // See owned_descriptors.h.
  std::atomic<int> has_read_shifted_clock = 0;  // See clock_shift.h.
  std::atomic<int> has_requested_real_clock = 0;
  bool needs_real_clock = false;  // An earlier process has ended with one of those two flags.
  CallId fatal_call = kNoCall;    // A call in which earlier processes failed.
  HaltCause fatal_cause = HaltCause::kStrategyFailure;
  std::array<char, 1024> fatal_reason{};
  // An unused file of the process; see has_closed_descriptor.
  std::atomic<int> sentinel_descriptor = -1;
  std::atomic<std::uint64_t> sentinel_inode = 0;
  int check_descriptor = -1;  // An inherited file with a FailedCheckRecord, which receives this process's failed check.
  FailedCheckRecord failed_check;  // The session's first, if an earlier process made it.
};

}  // namespace lomond
