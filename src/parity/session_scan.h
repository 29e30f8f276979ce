// One pass over a session stream without the feed. Its result decides whether two sessions are identical.
#pragma once

#include "parity/fill_series.h"
#include "parity/run_reader.h"
#include "runtime/order_timing.h"

namespace lomond {

struct ScannedMark {
  Mark mark;                        // Its output_digest is verified against the stream's outputs.
  std::uint64_t report_digest = 0;  // Of the stream's reports that were delivered before the mark.

  bool operator==(const ScannedMark& other) const;
};

struct SessionScan {
  const RunReader* run = nullptr;               // Supplies the feed and the strategy's build.
  std::shared_ptr<JournalStore> private_store;  // Holds the stream, if the run's journal does not.
  std::string path;
  std::string strategy_name;
  std::string label;  // Names the session in explanations.

  std::optional<SessionHeader> header;
  std::vector<ScannedMark> marks;  // Includes that of the SessionEnd, unless it is a halt.
  std::uint64_t input_count = 0;   // The last frontier.
  std::uint64_t report_count = 0;  // Includes reports that were not delivered.
  std::optional<SessionEnd> end;
  bool is_sealed = false;  // The stream and its feed are sealed and intact.
  std::string damage;      // Why the rest of the stream, or its feed, is unreadable.
  FillSeries fills;

  const SessionConfig& get_config() const { return header->config; }
  const Halt* get_halt() const { return end && end->halt ? &*end->halt : nullptr; }
  // Whether the strategy received all inputs and on_stop.
  bool is_finished() const { return end && !end->halt; }
  bool is_complete() const { return is_finished() && is_sealed; }
  std::optional<Money> get_profit() const { return is_finished() ? std::optional(end->profit) : std::nullopt; }
  // Returns one sentence that says why the session is not complete.
  std::string explain_incompleteness() const;
  // The result belongs to the calling thread. Record 0 is the header.
  std::unique_ptr<RecordSource> open_records(std::uint64_t first_index = 1) const;
};

// Reads the stream from private_store if it is given, and otherwise from the run's journal. Damage throws nothing.
SessionScan scan_session(const RunReader& run, const std::string& path, const std::string& strategy_name,
                         std::shared_ptr<JournalStore> private_store = nullptr);

// Throws Error if the session has not started.
SessionConfig read_config(const RunReader& run, const std::string& path, const std::string& strategy_name);
bool are_identical(const SessionScan& left, const SessionScan& right);
// Returns nullopt for a session in virtual time. Throws Error for a damaged stream.
std::optional<RecordedEnvironment> read_stamps(const SessionScan& session);
std::string_view get_halt_cause_name(HaltCause cause);

// Two values that belong to the left and the right session of a comparison.
template <typename Type>
using Sides = std::array<Type, 2>;
using SessionPair = Sides<const SessionScan*>;

inline bool have_same_program(const SessionPair& sessions) {
  return sessions[0]->run->get_contents().program_hash == sessions[1]->run->get_contents().program_hash;
}

}  // namespace lomond
