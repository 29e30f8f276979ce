// `lomond node`, and the internal commands with which the program starts its own processes.
#include "cli/command.h"
#include "cli/remote_evaluator.h"
#include "cluster/agent/agent.h"
#include "cluster/launcher/preflight/preflight.h"
#include "cluster/launcher/preflight/remote_tape.h"
#include "io/descendant_reaper.h"
#include "roles/backtest/backtest.h"
#include "roles/node/node_context.h"
#include "run_store/replica_handover.h"

namespace lomond {
namespace {

const CommandRegistration kNode({
    .name = "node",
    .description = "Run one machine's part of a cluster, until SIGINT or SIGTERM",
    .example = "lomond node --cluster cluster.toml --name engine07 --data-directory /var/lib/lomond",
    .options = {{"--cluster", OptionKind::kRequired, "FILE", "The cluster file"},
                {"--name", OptionKind::kRequired, "NAME", "This machine's name in the cluster file"},
                {"--data-directory", OptionKind::kRequired, "DIR", "Holds this machine's journal replicas and logs"}},
    .run =
        [](const Arguments& arguments) {
          const Path cluster_file = arguments.get_text("--cluster");
          const std::string name = arguments.get_text("--name");
          const Path data_directory = arguments.get_text("--data-directory");
          run_agent(load_cluster_file(cluster_file), name, data_directory,
                    std::bind_front(hand_over_stored_replicas, cluster_file, name, data_directory));
          return ExitStatus::kSuccess;
        },
});

// LABEL only names the process in `ps`.
CommandRegistration register_process(const char* name, void (*run_process)()) {
  return CommandRegistration({.name = name, .options = {{"LABEL"}}, .run = [run_process](const Arguments&) {
                                run_process();
                                return ExitStatus::kSuccess;
                              }});
}

[[maybe_unused]] const std::array kProcesses{register_process("internal-node", run_node_process),
                                             register_process("internal-template", run_worker_process),
                                             register_process(kReaperCommand, run_reaper_process),
                                             register_process("internal-check", run_strategy_check_process),
                                             register_process(kCheckTemplateCommand, run_check_template_process),
                                             register_process(kTapeTaskCommand, run_tape_task),
                                             register_process(kAdoptionTaskCommand, run_adoption_task),
                                             register_process(kVerdictTaskCommand, run_verdict_task),
                                             register_process(kBacktestTemplateCommand, run_backtest_template_process),
                                             register_process("internal-backtest", run_backtest_process)};

}  // namespace
}  // namespace lomond
