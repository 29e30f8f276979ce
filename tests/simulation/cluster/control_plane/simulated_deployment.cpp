#include "tests/simulation/cluster/control_plane/simulated_deployment.h"

#include "base/log.h"
#include "cluster/launcher/attachment.h"
#include "io/process.h"
#include "tape/generator/tape_generator.h"

namespace lomond {
namespace {

// No packet leaves the process.
constexpr std::uint32_t kLauncherAddress = 0x7F020001;
constexpr std::uint32_t kFirstMachineAddress = 0x7F010000;
constexpr std::uint16_t kAgentPort = 7400;

class SimulatedMonitor final : public MachineMonitor {
 public:
  SimulatedMonitor(const SimulatedRun& run, SimulatedDeployment::Agent& agent) : run_(run), agent_(agent) {}

  const MachineLoad& get_load() const override {
    MachineLoad& load = agent_.load;
    load.available_memory_size =
        load.memory_size -
        std::min(load.memory_size, run_.count_hosts(agent_.host.address) * SimulatedDeployment::kHostMemorySize);
    return load;
  }
  void note_uncounted_work() override {}
  std::vector<StalledConnection> list_stalled_connections() override { return {}; }
  std::uint64_t read_process_memory(int) override { return SimulatedDeployment::kHostMemorySize; }

 private:
  const SimulatedRun& run_;
  SimulatedDeployment::Agent& agent_;
};

}  // namespace

SimulatedDeployment::SimulatedDeployment(std::uint64_t seed, std::size_t machine_count, std::size_t strategy_count,
                                         Duration failure_timeout)
    : network(seed), launcher_host(network.add_host("launcher", kLauncherAddress)), directory_("/dev/shm") {
  raise_descriptor_limit();
  replace_platform(this);
  launcher_host.after_pass = [this] { has_launcher_event_ = true; };
  generate_tape_file({.message_count = 2000, .instrument_count = 8}, get_path("day.itch"), 1);
  std::string spec =
      fmt::format("tape = 'day.itch'\ncluster.failure_timeout = '{}ms'\n", failure_timeout / kMillisecond);
  for (std::size_t index = 0; index < strategy_count; ++index)
    spec += fmt::format("[[strategy]]\nname = 's{}'\ntype = 'twap'\nsymbols = ['S000{}']\n", index, 1 + index % 8);
  for (const double progress : {0.2, 0.5})
    spec += fmt::format("[[faults.event]]\naction = 'kill'\nnode = '{}'\nprogress = {}\n",
                        progress < 0.5 ? "host" : "journal", progress);
  replace_file(get_path("run.toml"), spec);
  replace_file(get_path("secret"), "the secret of a simulation");
  while (agents.size() < machine_count) create_machine();
  write_cluster_file();
}

SimulatedDeployment::~SimulatedDeployment() {
  agents.clear();
  replace_platform(nullptr);
}

void SimulatedDeployment::create_machine() {
  const std::size_t machine = agents.size();
  Agent& agent = agents.emplace_back(network.add_host(fmt::format("m{}", machine), kFirstMachineAddress + machine));
  agent.host.after_pass = [this, &agent, machine] {
    if (agent.server && agent.server->has_left()) kill_agent(machine);
  };
  start_agent(machine);
}

void SimulatedDeployment::write_cluster_file() const {
  std::string text = "secret_file = 'secret'\nfeed = 'unicast'\n";
  for (std::size_t machine = 0; machine < agents.size(); ++machine) {
    if (!agents[machine].is_listed) continue;
    text += fmt::format("[[machine]]\nname = 'm{}'\naddress = '127.1.{}.{}'\nroles = [{}]\n", machine, machine / 256,
                        machine % 256,
                        machine == 0 ? "'sequencer', 'coordinator'" : "'journal', 'engine', 'gateway', 'host'");
  }
  replace_file(get_path("cluster.toml"), text);
}

std::size_t SimulatedDeployment::add_machine() {
  create_machine();
  write_cluster_file();
  return agents.size() - 1;
}

void SimulatedDeployment::remove_from_cluster_file(std::size_t machine) {
  agents[machine].is_listed = false;
  write_cluster_file();
}

void SimulatedDeployment::start_agent(std::size_t machine) {
  Agent& agent = agents[machine];
  if (agent.server) return;
  SimulatedNetwork::end_process(agent.host);
  agent.host.is_powered = true;
  agent.host.loop = &agent.loop;
  network.run_in_process(agent.host, [&] {
    agent.server.emplace(agent.loop, secret_, agent.host.name, Endpoint{agent.host.address, kAgentPort}, "data",
                         LaunchServer::Extension());
  });
}

void SimulatedDeployment::kill_agent(std::size_t machine) {
  SimulatedNetwork::end_process(agents[machine].host);
  agents[machine].server.reset();
}

void SimulatedDeployment::power_off(std::size_t machine) {
  agents[machine].host.is_powered = false;
  kill_agent(machine);
}

void SimulatedDeployment::send_sigterm(std::size_t machine) {
  Agent& agent = agents[machine];
  if (!agent.server) return;
  network.run_in_process(agent.host, [&agent] { agent.server->begin_leaving(); });
  network.schedule_action(kMaxLeavingDuration, [this, machine] { kill_agent(machine); });
}

void SimulatedDeployment::interrupt_launcher() {
  network.run_in_process(launcher_host, [this] { on_stop_request_ ? on_stop_request_() : kill_launcher(); });
}

void SimulatedDeployment::delete_output_directory() const { std::filesystem::remove_all(get_path("output")); }

const ControlPeer* SimulatedDeployment::find_peer(std::size_t machine) const {
  const std::optional<LaunchServer>& server = agents[machine].server;
  return server && !server->get_launches().empty() ? &server->get_launches().begin()->second.get_member().get_peer()
                                                   : nullptr;
}

std::optional<std::size_t> SimulatedDeployment::find_controller() const {
  for (std::size_t machine = 0; machine < agents.size(); ++machine) {
    if (const ControlPeer* peer = find_peer(machine); peer != nullptr && peer->is_controller()) return machine;
  }
  return std::nullopt;
}

SimulatedDeployment::Outcome SimulatedDeployment::run_command() {
  is_launcher_killed_ = false;
  network.set_current_host(launcher_host);
  Outcome outcome = Outcome::kFinished;
  try {
    launch_run();
  } catch (const LauncherKill&) {
    outcome = Outcome::kKilled;
  } catch (const InterruptionError&) {
    outcome = Outcome::kInterrupted;
  } catch (const Error& error) {
    log_error("the command has failed: {}", error.what());
    failure = error.what();
    outcome = Outcome::kFailed;
  }
  SimulatedNetwork::end_process(launcher_host);
  on_stop_request_ = nullptr;
  return outcome;
}

void SimulatedDeployment::launch_run() {
  const Timestamp command_time = network.get_time();
  RunSpec spec = load_run_spec(get_path("run.toml"), {});
  ClusterLayout layout = find_or_prepare_layout(spec, RunKind::kParity, get_path("cluster.toml"), get_path("output"),
                                                choice, !abandoned_disks.empty());
  attachment_count += layout.running_launch != 0 ? 1 : 0;
  layout.settings = settings;
  layout.check_replica_files = [](NodeIndex) { return journal::FileVerification(); };
  const RunArchive archive =
      RunArchive::create_or_resume(get_path("output"), RunKind::kParity, spec,
                                   layout.tape ? layout.tape : std::make_shared<TapeFile>(spec.tape_path),
                                   get_path("cluster.toml"), false, [](const Path&) { return false; });
  while (!archive.poll_tape_hash()) sleep_for(100 * kMicrosecond);  // Another thread computes it.

  sealed_strategies.clear();
  RunObserver observer;
  observer.on_configuration = [&](const Deployment& deployment) { configuration = deployment.get_configuration(); };
  observer.on_seals_revoked = [&] { sealed_strategies.clear(); };
  observer.on_ready = [&](const Deployment&) {
    if (startup_time == kNever) startup_time = network.get_time() - command_time;
  };
  observer.on_strategy_sealed = [&](std::size_t index, const std::string&) {
    if (!sealed_strategies.emplace(index, run.list_commits(index)).second)
      throw SimulationViolation("strategy {} is announced twice", index);
    if (!run.is_strategy_sealed(index) && !run.has_lost_commits)
      throw SimulationViolation("strategy {} is announced before its seals", index);
  };
  run_cluster(archive, layout, abandoned_disks, observer);
  for (std::uint32_t index = 0; index < spec.strategies.size(); ++index) {
    if (!run.is_strategy_sealed(index) || !run.is_sealed(run.tape))
      throw SimulationViolation("the run has finished without the seals of strategy {} or the tape", index);
    if (sealed_strategies.contains(index) && sealed_strategies.at(index) != run.list_commits(index))
      throw SimulationViolation("the streams of strategy {} have changed since it was announced", index);
  }
}

bool SimulatedDeployment::run_next_action(Timestamp deadline) {
  const bool has_run = network.run_next_action(deadline);
  if (run.violation) throw SimulationViolation(*run.violation);
  if (get_elapsed_time() > time_limit)
    throw SimulationViolation("the run has not ended after {} s", time_limit / kSecond);
  return has_run;
}

void SimulatedDeployment::run_for(Duration duration) {
  for (const Timestamp deadline = network.get_time() + duration; run_next_action(deadline);) {
  }
}

// The launcher is the thread's program, so the other machines run while it waits.
void SimulatedDeployment::wait_for_events(EventLoop& loop) {
  if (loop.run_due_timers()) return;
  has_launcher_event_ = false;
  while (!is_launcher_killed_ && (launcher_host.pause_end_time != 0 || !has_launcher_event_) &&
         run_next_action(std::max(loop.get_next_timer_time(), launcher_host.pause_end_time))) {
  }
  network.set_current_host(launcher_host);
  if (is_launcher_killed_) throw LauncherKill();
  loop.run_due_timers();
}

FileDescriptor SimulatedDeployment::watch_stop_requests(EventLoop&, EventLoop::Callback on_request) {
  on_stop_request_ = std::move(on_request);
  return {};
}

std::unique_ptr<MachineMonitor> SimulatedDeployment::start_monitor(EventLoop&, std::function<Duration()>) {
  return std::make_unique<SimulatedMonitor>(run, agents.at(network.get_current_host().address - kFirstMachineAddress));
}

void SimulatedDeployment::check_final_state() {
  const Timestamp deadline =
      network.get_time() +
      2 * ControlTimeouts{RunArchive(get_path("output")).get_spec().cluster.failure_timeout}.get_long_timeout();
  while (run.process_count > 0 && network.get_time() < deadline) run_for(kSecond);
  if (run.process_count > 0) throw SimulationViolation("{} nodes outlive the run", run.process_count);
  std::set<std::string> texts;
  for (const Annotation& annotation : RunArchive(get_path("output")).read_annotations()) {
    if (annotation.text.starts_with("gap") && !texts.insert(annotation.text).second)
      throw SimulationViolation("the annotation '{}' is stored twice", annotation.text);
  }
}

}  // namespace lomond
