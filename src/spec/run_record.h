// run.bin: what was run, by which program and under which rules.
#pragma once

#include "format/rule_versions.h"
#include "journal/directory/journal_identity.h"
#include "spec/run_spec.h"

namespace lomond {

inline constexpr std::string_view kRunRecordFile = "run.bin";

enum class RunKind : std::uint8_t { kParity, kBacktest, kServe, kImport };

// run_schema.h defines how it is stored.
struct RunRecord {
  RunKind kind = RunKind::kParity;
  std::uint64_t run_id = 0;  // Random; tells this run's packets and files from those of others.
  std::uint64_t program_hash = 0;
  std::uint64_t tape_fingerprint = 0;  // Of the file, not its content; see tape_identity.h.
  std::string cluster_file;            // Absolute path; empty for a local run.
  RunSpec spec;
  RuleVersions rules;
  std::uint32_t recovery_state_version = 1;
  std::optional<std::uint64_t> tape_hash;  // A large tape is hashed while the run starts.
  std::int64_t start_time = 0;             // Unix time in seconds of the first start; 0 if unknown.
  bool has_journal_identity = false;
  bool has_mixed_builds = false;  // Another build than that of program_hash has resumed the run.

  JournalIdentity get_journal_identity() const;
};

Bytes encode_run_record(const RunRecord& record);
// Throws InputError for an unknown format version, and Error for damage. `path` names the file in messages.
RunRecord decode_run_record(ByteSpan content, const Path& path);

}  // namespace lomond
