// A tape that the launcher lacks, and inspects on a machine with the role `sequencer`.
#pragma once

#include "cluster/placement/cluster_file.h"
#include "cluster/placement/load_model.h"
#include "spec/tape_identity.h"

namespace lomond {

inline constexpr const char* kTapeTaskCommand = "internal-tape";

// What the layout needs to know about a tape.
struct TapeInspection {
  TapeProfile profile;
  std::uint32_t slice_messages = 0;  // The spec's value, or its default for this tape.
};

// Whether the tape must be on a machine of cluster_file, which is empty for a local run.
bool is_tape_remote(const RunSpec& spec, const Path& cluster_file);

class RemoteTape final : public TapeFile {
 public:
  // Selects the first machine with the role `sequencer` that answers. Throws InputError if it lacks the tape, and Error
  // if none answers.
  RemoteTape(const RunSpec& spec, const ClusterFile& cluster);

  std::uint64_t get_size() const override { return size_; }
  // Both return nullopt while the machine does not answer.
  std::optional<std::uint64_t> read_fingerprint() const override;
  std::optional<std::uint64_t> compute_hash(std::size_t thread_count, const std::stop_token& stop_token) const override;

  // Also runs check_against_tape.
  TapeInspection inspect_tape(RunSpec& spec) const;

 private:
  std::optional<Bytes> run_task(Bytes request, const std::stop_token& stop_token = {}) const;
  std::optional<std::uint64_t> fetch_identity(Bytes request, const std::stop_token& stop_token = {}) const;

  SecretKey secret_;
  Duration loss_timeout_;
  MachineSpec machine_;
  std::uint64_t size_ = 0;
};

// The process of kTapeTaskCommand.
void run_tape_task();

}  // namespace lomond
