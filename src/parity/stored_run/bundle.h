// A bundle is one file with one strategy's sessions, its build and the feed of its instruments.
//
// Format: the 8 bytes "LOMONDBN", the version, blocks, and the 20-byte extent of the index, which is the last block.
// A block is a zstd frame. The index lists each stream's blocks, and they hold its records with length prefixes.
#pragma once

#include "parity/stored_run/run_reader.h"

namespace lomond {

// Includes the sessions of `paths` and the run's checks. An unfinished stream stays unsealed, and a damaged one throws
// Error.
void write_bundle(const RunReader& run, const StrategyConfig& strategy, std::span<const std::string> paths,
                  const Path& bundle_path);

// Throws InputError unless the file is a bundle of this version, and Error if its index is damaged.
std::unique_ptr<RunReader> open_bundle(const Path& bundle_path);

// Throws Error if a block is damaged, including one that no reader needs.
void check_bundle_blocks(const Path& bundle_path);

}  // namespace lomond
