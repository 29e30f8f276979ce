#include "cluster/controller/control_peer.h"

#include "base/compression.h"
#include "base/planted_bug.h"

namespace lomond {
namespace {
// Between the candidacies of two voters. It covers a connection's handshake and an election.
Duration get_candidacy_offset(const LaunchSetup& setup) { return 2 * setup.settings.tick_interval; }
// Planning costs time in proportion to the machines, each of which may send news at once.
constexpr Duration kPlanIntervalPerMachine = 20 * kMicrosecond;
constexpr std::size_t kMaxConfigurationSize = 64 << 20;

MachineIncarnation get_known_incarnation(const Configuration& configuration, MachineIndex machine) {
  return machine < configuration.machines.size() ? configuration.machines[machine].incarnation : 0;
}

std::set<MachineIndex> list_all_voters(const Configuration& configuration) {
  std::set voters(configuration.voters.begin(), configuration.voters.end());
  voters.insert(configuration.former_voters.begin(), configuration.former_voters.end());
  return voters;
}

}  // namespace

ControlPeer::ControlPeer(const LaunchSetup& setup, MachineIndex machine, MachineIncarnation incarnation,
                         PeerEnvironment& environment)
    : setup_(setup), machine_(machine), incarnation_(incarnation), environment_(environment) {}

void ControlPeer::start_launch(const Configuration& first) {
  if (committed_.version != 0) return;
  const Term term{0, first.voters.front()};
  learn_commit({term, first}, encode_value(first));
  follow_controller(term);
  if (term.machine != machine_) return;
  leadership_.emplace(
      Leadership{.term = term, .controller = {setup_, now_}, .commit_time = now_, .next_heartbeat_time = now_});
  for (MachineIndex machine = 0; machine < setup_.machines.size(); ++machine) send_heartbeat(machine);
}

void ControlPeer::handle_message(MachineIndex sender, const PeerMessage& message) {
  std::visit(Overloaded{[&](const VoteRequest& request) { handle_request(sender, request); },
                        [&](const Proposal& proposal) { handle_proposal(sender, proposal); },
                        [&](const ControlHeartbeat& heartbeat) { handle_heartbeat(sender, heartbeat); },
                        [&](const Vote& vote) { handle_vote(sender, vote); },
                        [&](const Acceptance& acceptance) { handle_acceptance(sender, acceptance); },
                        [&](const MachineReport& report) { handle_report(sender, report); }},
             message);
}

void ControlPeer::advance_time(Duration elapsed) {
  now_ += elapsed;
  // The heartbeats of a relay's block share a packet.
  const std::size_t block_size = setup_.settings.machines_per_relay;
  const auto is_within_block = [&] {
    return committed_.machines.size() > block_size &&
           leadership_->next_machine % committed_.machines.size() % block_size != 0;
  };
  while (leadership_ && (leadership_->next_heartbeat_time <= now_ || is_within_block())) {
    const MachineIndex machine = leadership_->next_machine++ % committed_.machines.size();
    leadership_->next_heartbeat_time += setup_.settings.heartbeat_interval / std::ssize(committed_.machines);
    send_heartbeat(machine);
    if (leadership_->proposal && !leadership_->acceptors.contains(machine) &&
        list_all_voters(leadership_->proposal->configuration).contains(machine))
      environment_.send_message(machine, *leadership_->proposal);
  }
  if (now_ < next_tick_time_) return;
  next_tick_time_ = now_ + setup_.settings.tick_interval;
  if (leadership_) return check_leadership();
  check_controller();
}

void ControlPeer::report_health() {
  if (committed_.version != 0) send_report(get_controller(), std::nullopt);
}

Duration ControlPeer::get_timer_delay() const {
  return std::min(next_tick_time_, leadership_ ? leadership_->next_heartbeat_time : kNever) - now_;
}

// While a voter hears its controller, it ignores the other candidates, so that one bad link starts no election.
void ControlPeer::handle_request(MachineIndex sender, const VoteRequest& request) {
  const Duration lease = setup_.timeouts.get_suspicion_timeout() - setup_.settings.heartbeat_interval;
  if (!is_admitted() || (sender != get_controller() && get_controller_silence() < lease)) return;
  if (request.term > promised_) {
    promised_ = request.term;
    next_candidacy_time_ = std::max(next_candidacy_time_, now_ + lease);
  }
  environment_.send_message(sender, Vote{promised_, incarnation_, accepted_});
}

void ControlPeer::handle_proposal(MachineIndex sender, const Proposal& proposal) {
  if (!is_admitted() || (proposal.term < promised_ && !is_bug_planted("accept_old_controller"))) return;
  follow_controller(proposal.term);
  if (proposal.get_rank() > accepted_.get_rank()) accepted_ = proposal;
  environment_.send_message(sender, Acceptance{proposal.term, proposal.configuration.version});
}

void ControlPeer::handle_heartbeat(MachineIndex sender, const ControlHeartbeat& heartbeat) {
  if (const auto& patch = heartbeat.committed;
      patch && heartbeat.version > committed_.version &&
      (patch->base_version == 0 || patch->base_version == committed_.version)) {
    const ByteSpan base = patch->base_version == 0 ? ByteSpan() : committed_encoding_;
    Bytes encoding = apply_patch(base, patch->data, kMaxConfigurationSize);
    Proposal proposal{heartbeat.term, decode_value<Configuration>(encoding)};
    learn_commit(std::move(proposal), std::move(encoding));
  }
  follow_controller(heartbeat.term);
  if (heartbeat.version <= committed_.version) confirmation_time_ = now_;
  tape_time_ = std::max(tape_time_, heartbeat.tape_time);
  if (heartbeat.term == controller_term_) pace_ = heartbeat.pace;
  send_report(sender, heartbeat.send_time);
}

void ControlPeer::handle_vote(MachineIndex sender, const Vote& vote) {
  max_term_number_ = std::max(max_term_number_, vote.promised.number);
  if (!candidacy_ || vote.promised != candidacy_->term) return;
  candidacy_->votes.insert_or_assign(sender, vote);
  count_votes();
}

void ControlPeer::handle_acceptance(MachineIndex sender, const Acceptance& acceptance) {
  if (!leadership_ || !leadership_->proposal ||
      leadership_->proposal->get_rank() != std::pair(acceptance.term, acceptance.version))
    return;
  leadership_->acceptors.insert(sender);
  const auto has_accepted = [this](MachineIndex voter) { return leadership_->acceptors.contains(voter); };
  if (!leadership_->proposal->configuration.is_quorum(has_accepted)) return;
  Bytes encoding = encode_value(leadership_->proposal->configuration);
  const ConfigurationPatch patch{committed_.version, make_patch(committed_encoding_, encoding)};
  learn_commit(*std::exchange(leadership_->proposal, std::nullopt), std::move(encoding));
  leadership_->commit_time = now_;
  leadership_->full_patch.reset();
  for (MachineIndex machine = 0; machine < committed_.machines.size(); ++machine)
    send_heartbeat(machine,
                   committed_.machines[machine].exclusion < Exclusion::kSilent ? std::optional(patch) : std::nullopt);
  propose_change();
}

void ControlPeer::handle_report(MachineIndex sender, const MachineReport& report) {
  if (!leadership_ ||
      sender >= std::min(committed_.machines.size(), leadership_->controller.get_view().machines.size()) ||
      is_outdated(sender, report))
    return;
  if (report.promised > leadership_->term) {
    // If that candidate has lost, the other voters elect this machine again.
    max_term_number_ = std::max(max_term_number_, report.promised.number);
    return start_candidacy();
  }
  if (report.version < committed_.version) {
    if (report.heartbeat_time >= leadership_->commit_time.value_or(kNever)) {
      if (!leadership_->full_patch) leadership_->full_patch = {0, make_patch({}, committed_encoding_)};
      send_heartbeat(sender, leadership_->full_patch);
    }
    // With a wrong MTU, a machine answers heartbeats but never receives a configuration.
    if (committed_.machines[sender].exclusion >= Exclusion::kSilent && leadership_->commit_time) return;
  }
  if (report.heartbeat_time) {
    // Both the heartbeat and the reply can wait for this process.
    const Duration own_delay = 2 * leadership_->controller.get_view().machines.at(machine_).health.load.event_delay;
    leadership_->controller.add_round_trip(sender, now_ - *report.heartbeat_time - report.relay_delay - own_delay);
  }
  if (!leadership_->controller.handle_report(sender, report, now_)) return;
  if (now_ >= leadership_->next_plan_time) return propose_change();
  next_tick_time_ = std::min(next_tick_time_, leadership_->next_plan_time);
}

bool ControlPeer::is_outdated(MachineIndex sender, const MachineReport& report) {
  std::uint64_t& sequence = report_sequences_[report.incarnation];
  if (report.sequence <= sequence) return true;
  sequence = report.sequence;
  // Only an answer to a heartbeat that followed the last report of the known incarnation proves that this one is later.
  const MachineView& known = leadership_->controller.get_view().machines[sender];
  const MachineIncarnation incarnation =
      known.incarnation != 0 ? known.incarnation : get_known_incarnation(accepted_.configuration, sender);
  return report.incarnation != incarnation && report.heartbeat_time <= known.report_time;
}

// A restarted voter has forgotten its promises, so it abstains until the others have committed its new incarnation.
bool ControlPeer::is_admitted() const {
  return committed_.version != 0 &&
         (committed_.machines[machine_].incarnation == incarnation_ || is_bug_planted("vote_after_restart"));
}

void ControlPeer::follow_controller(Term term) {
  promised_ = std::max(promised_, term);
  if (term < controller_term_) return;
  controller_term_ = term;
  contact_time_ = now_;
  if (leadership_ && leadership_->term < term) leadership_.reset();
}

void ControlPeer::learn_commit(Proposal proposal, Bytes encoding) {
  if (proposal.configuration.version <= committed_.version || machine_ >= proposal.configuration.machines.size())
    return;
  if (proposal.get_rank() > accepted_.get_rank()) accepted_ = proposal;
  committed_ = std::move(proposal.configuration);
  committed_encoding_ = std::move(encoding);
  environment_.update_machines(committed_);
  environment_.apply_configuration(committed_);
}

void ControlPeer::send_report(MachineIndex controller, std::optional<Timestamp> heartbeat_time) {
  environment_.send_message(controller, MachineReport{promised_, incarnation_, committed_.version, ++report_count_,
                                                      heartbeat_time, environment_.get_health()});
}

void ControlPeer::check_controller() {
  std::vector<MachineIndex> successors = accepted_.configuration.voters;
  if (!is_admitted() || std::ranges::count(successors, machine_) == 0 || committed_.phase != RunPhase::kRunning ||
      now_ < next_candidacy_time_)
    return;
  std::erase(successors, get_controller());
  const std::ptrdiff_t rank = std::ranges::find(successors, machine_) - successors.begin();
  if (get_controller_silence() >= setup_.timeouts.get_suspicion_timeout() + rank * get_candidacy_offset(setup_))
    start_candidacy();
}

void ControlPeer::start_candidacy() {
  leadership_.reset();
  max_term_number_ = std::max(max_term_number_, promised_.number) + 1;
  candidacy_ = Candidacy{{max_term_number_, machine_}};
  next_candidacy_time_ = now_ + get_candidacy_offset(setup_) * std::ssize(committed_.voters);
  count_votes();
}

void ControlPeer::request_votes(const Configuration& configuration) {
  for (const MachineIndex voter : list_all_voters(configuration)) {
    if (voter != machine_ && candidacy_->asked_voters.insert(voter).second)
      environment_.send_message(voter, VoteRequest{candidacy_->term});
  }
}

// The candidate's own vote comes last, so that a machine that is cut off promises nothing.
void ControlPeer::count_votes() {
  const Term term = candidacy_->term;
  const Proposal* latest = &accepted_;
  for (const auto& [voter, vote] : candidacy_->votes) {
    if (vote.accepted.get_rank() > latest->get_rank()) latest = &vote.accepted;
  }
  request_votes(latest->configuration);
  // A vote of an incarnation that has been replaced binds nobody.
  const auto has_voted = [&](MachineIndex voter) {
    const auto vote = candidacy_->votes.find(voter);
    return voter == machine_ || (vote != candidacy_->votes.end() &&
                                 vote->second.incarnation == latest->configuration.machines[voter].incarnation);
  };
  if (term < promised_ || !latest->configuration.is_quorum(has_voted)) return;

  Configuration configuration = latest->configuration;
  candidacy_.reset();
  environment_.update_machines(configuration);
  leadership_.emplace(Leadership{.term = term, .controller = {setup_, now_, tape_time_}, .next_heartbeat_time = now_});
  if (get_controller() != machine_ && get_controller() < setup_.machines.size()) {
    // The limit leaves a machine that has returned the time to answer.
    const Duration max_silence = setup_.timeouts.get_suspicion_timeout() - get_candidacy_offset(setup_);
    leadership_->controller.set_last_contact(get_controller(), std::max(contact_time_, now_ - max_silence));
    ++configuration.counters.controller_changes;
  }
  follow_controller(term);
  ++configuration.version;
  send_proposal(std::move(configuration));
}

// A controller without a quorum stops its heartbeats, so that the voters which it still reaches can elect another. So
// does one that is no longer a voter.
void ControlPeer::check_leadership() {
  const auto is_heard = [this](MachineIndex voter) {
    const std::vector<MachineView>& machines = leadership_->controller.get_view().machines;
    return voter < machines.size() && now_ - machines[voter].report_time < setup_.timeouts.get_suspicion_timeout();
  };
  // Voters that have restarted answer, but accept nothing.
  const bool is_stuck =
      leadership_->proposal && now_ - leadership_->proposal_time >= setup_.timeouts.get_silence_timeout();
  const Configuration& latest = leadership_->proposal ? leadership_->proposal->configuration : committed_;
  if (latest.is_quorum(is_heard) && !is_stuck && (leadership_->proposal || list_all_voters(latest).contains(machine_)))
    return propose_change();
  leadership_.reset();
}

void ControlPeer::propose_change() {
  if (leadership_->proposal) return;
  leadership_->next_plan_time = now_ + kPlanIntervalPerMachine * std::ssize(committed_.machines);
  if (auto next = leadership_->controller.plan_configuration(committed_, now_)) send_proposal(std::move(*next));
}

void ControlPeer::send_proposal(Configuration configuration) {
  leadership_->proposal = {leadership_->term, std::move(configuration)};
  leadership_->proposal_time = now_;
  leadership_->acceptors.clear();
  const PeerMessage message = *leadership_->proposal;
  for (const MachineIndex voter : list_all_voters(leadership_->proposal->configuration))
    environment_.send_message(voter, message);
}

void ControlPeer::send_heartbeat(MachineIndex machine, std::optional<ConfigurationPatch> patch) {
  const ClusterView& view = leadership_->controller.get_view();
  const MachinePace pace{view.ahead_position, machine < view.machines.size() && view.machines[machine].must_pace_books};
  environment_.send_message(
      machine, ControlHeartbeat{leadership_->term, now_, view.tape_time, committed_.version, std::move(patch), pace});
}

}  // namespace lomond
