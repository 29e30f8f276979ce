// Writes a run's streams as wire messages or as tables.
#pragma once

#include <future>

#include "parity/stored_run/run_reader.h"

namespace lomond {

enum class ExportStream : std::uint8_t { kFeed, kReports, kInputs, kOutputs, kPositions };
enum class ExportFormat : std::uint8_t { kRaw, kJsonLines, kCsv };

struct ExportRequest {
  std::string path;
  std::string strategy_name;  // Empty for the whole feed, or for several strategies with a `strategy` column.
  ExportStream stream = ExportStream::kFeed;
  ExportFormat format = ExportFormat::kRaw;
  std::vector<std::string> selected_names;  // Without strategy_name: the strategies to export; empty for all.
  // The run as its abandoned disks have it. Only a session that may lack commits waits for it.
  std::shared_future<std::vector<std::shared_ptr<const RunReader>>> abandoned_copies;
};

// If a stream is unsealed, damaged or may lack commits, writes what precedes that point and throws Error.
void export_stream(const RunReader& run, const ExportRequest& request, int output_descriptor);

}  // namespace lomond
