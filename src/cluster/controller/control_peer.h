// One machine's part in electing the controller and committing its configurations: Paxos on a single register, whose
// voters keep their state in memory. It does no I/O. docs/internals/controller.md has the safety argument.
#pragma once

#include <set>

#include "cluster/controller/controller.h"
#include "cluster/controller/state/peer_messages.h"

namespace lomond {

// No member may call the ControlPeer.
class PeerEnvironment {
 public:
  virtual ~PeerEnvironment() = default;

  // `machine` may be the sender.
  virtual void send_message(MachineIndex machine, const PeerMessage& message) = 0;
  // Receives committed configurations with increasing versions, and may miss some.
  virtual void apply_configuration(const Configuration& configuration) = 0;
  // Must call update_machine_specs for the peer's LaunchSetup. It precedes apply_configuration and a leadership.
  virtual void update_machines(const Configuration& configuration) = 0;
  virtual MachineHealth get_health() = 0;
};

class ControlPeer {
 public:
  ControlPeer(const LaunchSetup& setup, MachineIndex machine, MachineIncarnation incarnation,
              PeerEnvironment& environment);

  // `first` counts as committed, and its first voter is the controller. A machine that joins later needs no call.
  void start_launch(const Configuration& first);
  void handle_message(MachineIndex sender, const PeerMessage& message);
  // `elapsed` should omit time during which this process did not run.
  void advance_time(Duration elapsed);
  // Sends the machine's health without waiting for a heartbeat.
  void report_health();

  // Returns when advance_time next has work.
  Duration get_timer_delay() const;
  // Its version is 0 until the machine has received one.
  const Configuration& get_configuration() const { return committed_; }
  MachineIndex get_controller() const { return controller_term_.machine; }
  Duration get_controller_silence() const { return now_ - contact_time_; }
  // Since a heartbeat last showed that get_configuration is the latest.
  Duration get_configuration_age() const { return now_ - confirmation_time_; }
  Timestamp get_tape_time() const { return tape_time_; }
  // Without a controller, no session is ahead.
  MachinePace get_pace() const {
    return get_controller_silence() < setup_.timeouts.get_suspicion_timeout() ? pace_ : MachinePace();
  }
  bool is_controller() const { return leadership_.has_value(); }

 private:
  struct Candidacy {
    Term term;
    std::set<MachineIndex> asked_voters;
    std::map<MachineIndex, Vote> votes;
  };

  struct Leadership {
    Term term;
    Controller controller;
    std::optional<Proposal> proposal;  // At most one is uncommitted.
    Timestamp proposal_time = 0;
    std::set<MachineIndex> acceptors;
    std::optional<Timestamp> commit_time;  // Of the last commit in this term.
    // Heartbeats go to one machine after another, so that no burst adds to their round trips.
    MachineIndex next_machine = 0;
    Timestamp next_heartbeat_time = 0;
    Timestamp next_plan_time = 0;
    std::optional<ConfigurationPatch> full_patch;  // Of the last commit.
  };

  void handle_request(MachineIndex sender, const VoteRequest& request);
  void handle_proposal(MachineIndex sender, const Proposal& proposal);
  void handle_heartbeat(MachineIndex sender, const ControlHeartbeat& heartbeat);
  void handle_vote(MachineIndex sender, const Vote& vote);
  void handle_acceptance(MachineIndex sender, const Acceptance& acceptance);
  void handle_report(MachineIndex sender, const MachineReport& report);

  bool is_outdated(MachineIndex sender, const MachineReport& report);
  bool is_admitted() const;
  void follow_controller(Term term);
  // `encoding` is that of the proposal's configuration.
  void learn_commit(Proposal proposal, Bytes encoding);
  void send_report(MachineIndex controller, std::optional<Timestamp> heartbeat_time);
  void check_controller();
  void start_candidacy();
  void request_votes(const Configuration& configuration);
  void count_votes();
  void check_leadership();
  void propose_change();
  void send_proposal(Configuration configuration);
  void send_heartbeat(MachineIndex machine, std::optional<ConfigurationPatch> patch = std::nullopt);

  const LaunchSetup& setup_;
  const MachineIndex machine_;
  const MachineIncarnation incarnation_;
  PeerEnvironment& environment_;
  Timestamp now_ = 0;
  Timestamp next_tick_time_ = 0;

  Term promised_;
  Proposal accepted_;
  Configuration committed_;
  Bytes committed_encoding_;  // The base of the next patch.

  Term controller_term_;
  Timestamp contact_time_ = 0;  // With that controller.
  Timestamp confirmation_time_ = 0;
  Timestamp next_candidacy_time_ = 0;
  std::uint32_t max_term_number_ = 0;
  Timestamp tape_time_ = 0;
  MachinePace pace_;
  std::uint64_t report_count_ = 0;
  std::map<MachineIncarnation, std::uint64_t> report_sequences_;  // The highest that it has received.
  std::optional<Candidacy> candidacy_;
  std::optional<Leadership> leadership_;
};

}  // namespace lomond
