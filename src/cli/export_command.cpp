#include <unistd.h>

#include "base/allocator.h"
#include "base/text/suggestion.h"
#include "cli/run_argument.h"
#include "parity/export/export.h"
#include "run_store/abandoned_disks.h"

namespace lomond {
namespace {

// `names` lists the enumerators in order.
template <typename Enum>
Enum get_choice(const Arguments& arguments, const std::string& option, const std::vector<std::string>& names) {
  const std::string& value = arguments.get_text(option);
  const auto name = std::ranges::find(names, value);
  if (name == names.end()) throw InputError("{} cannot be '{}'{}", option, value, suggest_or_list_names(value, names));
  return static_cast<Enum>(name - names.begin());
}

std::vector<std::shared_ptr<const RunReader>> open_abandoned_copies(const Path& location) {
  std::vector<std::shared_ptr<const RunReader>> runs;
  if (!std::filesystem::is_directory(location)) return runs;
  for (const RunArchive& archive : open_abandoned_disks(location)) runs.push_back(std::make_shared<RunReader>(archive));
  return runs;
}

ExitStatus run_export(const Arguments& arguments) {
  const auto [run, path] = open_path_argument(arguments.get_text("RUN"));
  ExportRequest request{
      path, "", get_choice<ExportStream>(arguments, "--stream", {"feed", "reports", "inputs", "outputs", "positions"}),
      get_choice<ExportFormat>(arguments, "--format", {"raw", "jsonl", "csv"})};
  if (arguments.has_option("--strategy")) {
    const std::string& pattern = arguments.get_text("--strategy");
    if (run->has_strategy(pattern)) request.strategy_name = pattern;
    request.selected_names = select_strategy_names(run->get_base_names(), pattern);
  }
  if (request.format == ExportFormat::kRaw && request.stream == ExportStream::kPositions)
    throw InputError("--stream positions has no wire format; use --format csv or jsonl");
  if (request.format == ExportFormat::kRaw && isatty(STDOUT_FILENO) != 0) {
    throw InputError("--format raw is binary; redirect it to a file or a pipe");
  }
  request.abandoned_copies = std::async(std::launch::deferred, open_abandoned_copies, run->get_location().path);
  retain_freed_memory();
  export_stream(*run, request, STDOUT_FILENO);
  return ExitStatus::kSuccess;
}

const CommandRegistration kExportCommand({
    .name = "export",
    .description = "Write a stream of a run to standard output",
    .example = "lomond export out:live --stream reports --strategy aapl-quoter --format csv > reports.csv",
    .options = {{"RUN", OptionKind::kRequired, "DIR:PATH", "An output directory or bundle, and sim, live or replay"},
                {"--stream", OptionKind::kRequired, "STREAM", "feed, reports, inputs, outputs or positions"},
                {"--strategy", OptionKind::kOptional, "NAME",
                 "Export only this strategy, expansion or glob, or the feed of its instruments"},
                {"--format", OptionKind::kRequired, "FORMAT",
                 "jsonl, csv, or raw for ITCH and OUCH in BinaryFILE framing"}},
    .run = run_export,
});

}  // namespace
}  // namespace lomond
