#include "cli/finished_run.h"

#include "base/diagnostic.h"

namespace lomond {
namespace {

// The summary decides, because it is written before status.bin. One that is missing or damaged is computed again.
std::optional<RunResult> find_final_result(const Path& directory) {
  try {
    const StoredOutcome outcome = read_stored_outcome(directory);
    const bool is_final = outcome.is_final ? *outcome.is_final : read_run_status(directory).state == "finished";
    return is_final ? std::optional(outcome.result) : std::nullopt;
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

bool is_run_finished(const Path& directory) {
  return std::filesystem::exists(directory / kRunRecordFile) &&
         (find_final_result(directory) || read_run_status(directory).state == "finished");
}

std::optional<RunStatus> report_earlier_run(const RunArchive& archive) {
  if (!archive.is_resumed()) return std::nullopt;
  const std::string directory = archive.get_directory();
  if (!is_run_finished(directory)) {
    if (archive.get_record().kind != RunKind::kBacktest)
      print_diagnostic("Resuming the run in {}. Sessions that have ended do not run again.\n", directory);
    return std::nullopt;
  }
  fmt::print("Nothing ran: {} already holds the finished run of this spec. To run it again, choose another --output.\n",
             directory);
  RunStatus status = read_run_status(directory);
  if (std::exchange(status.state, "finished") != "finished") write_run_status(directory, status);
  return status;
}

std::optional<RunResult> print_final_result(const Path& directory) {
  const std::optional<RunResult> result = find_final_result(directory);
  if (!result) return std::nullopt;
  const std::string table = std::filesystem::exists(directory / kTableFile) ? read_file(directory / kTableFile) : "";
  fmt::print("{}", table.empty() ? fmt::format("Result: {}\n", get_result_name(*result)) : table);
  return result;
}

}  // namespace lomond
