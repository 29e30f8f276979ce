// `lomond serve`.
#include "cli/spec_arguments.h"
#include "cluster/agent/credentials.h"
#include "cluster/launcher/launcher.h"
#include "feed/sequencer/feed_writer.h"
#include "parity/report/run_results.h"
#include "parity/report/verdict_table.h"
#include "portfolio/firm_evaluator.h"
#include "roles/gateway/serve/client_endpoints.h"
#include "run_store/open_run.h"
#include "spec/tape_check.h"

namespace lomond {
namespace {

constexpr const char* kDefaultUsername = "TRADER";

RunStatus serve_until_stopped(const RunArchive& archive, const ClusterLayout& layout, const Arguments& arguments) {
  EndpointPublisher publisher(archive);
  RunStatus status = run_cluster(archive, layout, arguments.values.at("--abandon-disk"),
                                 {.on_ready = std::bind_front(&EndpointPublisher::publish_endpoints, &publisher)});
  const bool is_interrupted = status.state == "interrupted";
  if (!is_interrupted) status.state = "finished";
  write_run_status(archive.get_directory(), status);
  fmt::print("{}\n", is_interrupted ? "Stopped. The same command resumes the sessions." : "The tape has ended.");
  return status;
}

ExitStatus serve_venue(const Arguments& arguments) {
  RunSpec spec = load_checked_spec(arguments, RunKind::kServe);
  spec.clock = ClockMode::kWall;
  check_against_tape(spec);  // [wall] applies only now, unless the spec selects the wall clock.
  if (spec.sessions.empty()) spec.sessions.push_back({kDefaultUsername});
  for (const OutsideSession& session : spec.sessions) {
    if (!session.password_file.empty()) read_password(session.password_file);
  }
  const ClusterLayout layout = prepare_run_layout(arguments, RunKind::kServe, spec);
  const auto archive = create_or_resume_run(arguments, RunKind::kServe, spec, get_cluster_file(arguments), layout.tape);
  const std::optional<RunStatus> finished_status = report_earlier_run(archive);
  std::optional<RunResult> result = print_final_result(archive.get_directory());
  bool is_audit_pending = false;
  if (!result) {
    const RunStatus status = finished_status ? *finished_status : serve_until_stopped(archive, layout, arguments);
    // A venue can be stopped before its sequencer has read the whole tape.
    const RunArchive served_run = open_run(archive.get_directory());
    const std::optional<std::uint64_t> tape_hash = read_journalled_tape_hash(*served_run.open_store());
    if (status.state == "finished" || tape_hash) archive.confirm_journalled_tape(tape_hash);
    // It throws for the run's settings, and returns only errors of strategies.
    if (status.state == "finished") std::ignore = check_against_journalled_tape(spec, *served_run.open_store());
    const RunOutcome outcome = write_served_results(open_run(archive.get_directory()),
                                                    {.counters = status.counters,
                                                     .is_final = status.state == "finished",
                                                     .firm = tape_hash ? evaluate_firm(served_run) : FirmOutcome()});
    fmt::print("{}", format_verdict_table(outcome));
    result = outcome.result;
    is_audit_pending = outcome.has_damaged_session || (status.state == "finished" && !outcome.is_final);
  }
  print_report_path(arguments);
  if (result == RunResult::kFailed) return ExitStatus::kDivergence;
  return is_audit_pending ? ExitStatus::kIncomplete : ExitStatus::kSuccess;
}

const CommandRegistration kServe({
    .name = "serve",
    .description = "Run the venue on the wall clock for outside clients, until the tape ends or SIGINT or SIGTERM",
    .example = "lomond serve venue.toml --output runs/venue",
    .options = add_spec_options(get_cluster_options()),
    .run = serve_venue,
});

}  // namespace
}  // namespace lomond
