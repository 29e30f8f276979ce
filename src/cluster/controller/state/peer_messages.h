// Messages between the machines of one launch. Any of them may be lost, delayed, repeated or reordered.
#pragma once

#include "cluster/controller/state/machine_health.h"

namespace lomond {

// One machine's attempt to be the controller.
struct Term {
  std::uint32_t number = 0;
  MachineIndex machine = 0;

  auto operator<=>(const Term&) const = default;
};

// Answered by a Vote, or not at all.
struct VoteRequest {
  Term term;
};

// Answered by an Acceptance, or not at all. It is committed once a quorum of its own configuration has accepted it.
struct Proposal {
  Term term;
  Configuration configuration;

  std::pair<Term, AssignmentNumber> get_rank() const { return {term, configuration.version}; }
};

// The encoding of a configuration, compressed against that of base_version, or against nothing if that is 0.
struct ConfigurationPatch {
  AssignmentNumber base_version = 0;
  Bytes data;
};

// See PacePolicy.
struct MachinePace {
  double ahead_position = 0;
  bool must_pace_books = false;
};

// From the controller to every machine. Answered by a MachineReport.
struct ControlHeartbeat {
  Term term;
  Timestamp send_time = 0;
  Timestamp tape_time = 0;
  AssignmentNumber version = 0;                 // Of the controller's last commit.
  std::optional<ConfigurationPatch> committed;  // In this term. Absent if the machine is expected to have it.
  MachinePace pace;
};

// The voter will accept nothing below `promised`. It is a refusal if that exceeds the requested term.
struct Vote {
  Term promised;
  MachineIncarnation incarnation = 0;
  Proposal accepted;
};

struct Acceptance {
  Term term;
  AssignmentNumber version = 0;
};

// Also sent when the state of a node changes.
struct MachineReport {
  Term promised;
  MachineIncarnation incarnation = 0;
  AssignmentNumber version = 0;
  std::uint64_t sequence = 0;  // Within the incarnation.
  std::optional<Timestamp> heartbeat_time;
  MachineHealth health;
  Duration relay_delay = 0;  // The receiver's transport sets it.
};

using PeerMessage = std::variant<VoteRequest, Proposal, ControlHeartbeat, Vote, Acceptance, MachineReport>;

// The first alternatives of PeerMessage are requests, and the others are replies.
inline constexpr std::size_t kPeerRequestTypeCount = 3;

}  // namespace lomond
