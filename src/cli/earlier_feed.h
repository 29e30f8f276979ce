// The option `--feed-from DIR`. The run's spec then names that directory as its tape.
#pragma once

#include "cli/spec_arguments.h"
#include "feed/sequencer/feed_writer.h"
#include "run_store/open_run.h"

namespace lomond {

// Throws InputError unless the run in `directory` has the whole day's feed.
inline RunArchive open_earlier_feed(const Path& directory) {
  if (!is_run_directory(directory)) {
    throw InputError("--feed-from {} is not the output directory of a run: it has no {}", directory.string(),
                     kRunRecordFile);
  }
  RunArchive run = open_run(directory);
  if (run.get_spec().get_clock_config().end_time != kNever)
    throw InputError("--feed-from {} has only the feed before its [wall] 'end_time'", directory.string());
  const auto store = run.open_store();
  if (!run.get_record().tape_hash || !check_feed_seals(*store, ReadMode::kCommitted) ||
      read_journalled_tape_hash(*store) != run.get_record().tape_hash) {
    throw InputError(
        "--feed-from {} lacks a part of the feed or the hash of its tape; resume that run, or use the tape",
        directory.string());
  }
  return run;
}

inline CommandOption get_earlier_feed_option() {
  return {"--feed-from", OptionKind::kOptional, "DIR",
          "Copy the strategies' instruments from the journal of this run, instead of reading the tape"};
}

// As load_checked_spec. With the option, the earlier run's feed replaces the tape.
inline RunSpec load_spec_with_feed(Arguments arguments, RunKind kind) {
  if (!arguments.has_option("--feed-from")) return load_checked_spec(arguments, kind);
  if (arguments.has_option("--tape")) throw InputError("--tape and --feed-from exclude each other");
  const Path directory = std::filesystem::weakly_canonical(arguments.get_text("--feed-from"));
  if (directory == std::filesystem::weakly_canonical(arguments.get_text("--output")))
    throw InputError("--feed-from and --output both name {}", directory.string());
  const RunArchive earlier_run = open_earlier_feed(directory);
  arguments.values.at("--tape") = {directory.string()};
  RunSpec spec = load_checked_spec(arguments, kind);
  if (spec.clock == ClockMode::kWall)
    throw InputError("--feed-from needs virtual time, and the spec has clock = \"wall\"");
  reject_strategies(spec, find_feed_errors(spec, *earlier_run.open_store()));
  spec.cluster.slice_messages = earlier_run.get_spec().cluster.slice_messages;
  return spec;
}

}  // namespace lomond
