// `lomond import`.
#include "cli/command.h"
#include "cli/finished_run.h"
#include "production/production_import.h"

namespace lomond {
namespace {

ExitStatus run_import(const Arguments& arguments) {
  const Path directory = arguments.get_text("--output");
  const std::string table = import_production(arguments.get_text("--orders"), arguments.get_text("--tape"), directory);
  write_run_status(directory, {.state = "finished", .progress = 1});
  fmt::print("{}Report: {}\n", table, (directory / "report.html").string());
  return ExitStatus::kSuccess;
}

const CommandRegistration kImportCommand({
    .name = "import",
    .description = "Compare the simulator with a packet capture of real OUCH sessions",
    .example = "lomond import --orders orders.pcap --tape day.itch.gz --output imported",
    .options = {{"--orders", OptionKind::kRequired, "CAPTURE", "pcap or pcapng of SoupBinTCP, from the logins on"},
                {"--tape", OptionKind::kRequired, "FILE", "The tape of the same day"},
                {"--output", OptionKind::kRequired, "DIR",
                 "Receives the paths production and sim, the cleaned tape and the delays"}},
    .run = run_import,
});

}  // namespace
}  // namespace lomond
