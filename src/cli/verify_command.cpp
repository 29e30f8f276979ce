#include "base/allocator.h"
#include "cli/finished_run.h"
#include "cli/run_argument.h"
#include "journal/directory/collected_copy.h"
#include "journal/directory/directory_store.h"
#include "parity/report/comparison_output.h"
#include "parity/stored_run/bundle.h"
#include "parity/verify/verification.h"
#include "run_store/remote_journal.h"

namespace lomond {
namespace {

using enum VerificationMessage::Severity;

bool is_run_unstarted(const RunLocation& location) {
  if (!std::filesystem::is_directory(location.path) || location.is_journal_remote) return false;
  if (std::filesystem::exists(RunArchive(location.path).get_journal_directory())) return false;
  const RunStatus status = read_run_status(location.path);
  return status.progress == 0 && status.tape_time == 0 && !is_run_finished(location.path);
}

std::vector<VerificationMessage> verify_bundle(const Path& bundle_path) {
  try {
    check_bundle_blocks(bundle_path);
    return {};
  } catch (const Error& error) {
    return {{kViolation, error.what()}};
  }
}

std::vector<VerificationMessage> verify_replicas(const RunLocation& location) {
  if (!std::filesystem::is_directory(location.path)) return verify_bundle(location.path);
  const RunArchive archive(location.path);
  const Path directory = archive.get_journal_directory();
  JournalVerification journal;
  if (location.is_journal_remote) {
    const RemoteJournal remote_journal(archive);
    journal = verify_remote_journal([&] { return remote_journal.open_store(); });
  } else if (std::filesystem::is_directory(directory)) {
    journal = verify_journal(directory, archive.get_record().get_journal_identity());
    const bool is_collected = !archive.get_record().cluster_file.empty();
    if (is_collected && needs_collected_manifest(directory) && !has_collected_manifest(directory))
      journal.errors.push_back(fmt::format("the manifest of the collected journal {} is missing", directory.string()));
  } else {
    return {{kViolation, fmt::format("{} is missing.", directory.string())}};
  }
  fmt::print("Checked {} records of {} streams on {} replicas.\n", journal.record_count, journal.stream_count,
             journal.replica_count);
  std::vector<VerificationMessage> messages;
  for (const std::string& error : journal.errors) messages.push_back({kViolation, error});
  for (const std::string& warning : journal.warnings) messages.push_back({kNote, warning});
  return messages;
}

ExitStatus run_verify(const Arguments& arguments) {
  struct Outcome {
    const char* label;
    const char* conclusion;
    ExitStatus status;
  };
  // By severity.
  constexpr std::array<Outcome, 3> kOutcomes{{
      {"warning", "The run is sealed, every record has an intact copy, and no promise is violated.",
       ExitStatus::kSuccess},
      {"unfinished", "The run is unfinished. No promise is violated so far.", ExitStatus::kIncomplete},
      {"violation", "The run is damaged or violates a promise.", ExitStatus::kDivergence},
  }};
  retain_freed_memory();
  const auto run = open_run_or_bundle(arguments.get_text("DIR"));
  if (is_run_unstarted(run->get_location())) {
    fmt::print("The run is unfinished. It has no journal, and has recorded no progress.\n");
    return ExitStatus::kIncomplete;
  }
  std::vector<VerificationMessage> messages = verify_replicas(run->get_location());
  const Verification verification = verify_run(*run);
  fmt::print("Checked {} feed messages and {} sessions.\n", verification.feed_message_count,
             verification.session_count);
  std::ranges::copy(verification.messages, std::back_inserter(messages));
  std::size_t max_severity = 0;
  for (const VerificationMessage& message : messages) {
    const auto severity = static_cast<std::size_t>(message.severity);
    fmt::print("{}: {}\n", kOutcomes[severity].label, make_printable(message.text));
    max_severity = std::max(max_severity, severity);
  }
  fmt::print("{}\n", kOutcomes[max_severity].conclusion);
  return kOutcomes[max_severity].status;
}

const CommandRegistration kVerifyCommand({
    .name = "verify",
    .description = "Check a run's checksums, the agreement of its replicas, and the promises",
    .example = "lomond verify out",
    .options = {{"DIR", OptionKind::kRequired, "DIR", "The output directory of a run, or a bundle"}},
    .run = run_verify,
});

}  // namespace
}  // namespace lomond
