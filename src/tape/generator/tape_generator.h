// Generates a synthetic ITCH 5.0 trading day. docs/reference/tapes.md describes its statistics and its timetable.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "io/file.h"
#include "lomond/types.h"

namespace lomond {

// An instrument that draws `share` of the order flow, in addition to its own part of the rest.
struct NewsEpisode {
  Symbol symbol;
  double share = 0;
};

struct TapeOptions {
  std::uint64_t message_count = 0;
  std::uint16_t instrument_count = 1;
  std::uint64_t seed = 0;
  std::optional<Duration> market_duration;        // Default: 23,400 s x message_count / 800 M, within [10 s, 23,400 s].
  std::optional<double> top_share;                // Fraction of the order flow in S0001.
  std::optional<std::uint64_t> live_order_count;  // Default: message_count / 400.
  std::vector<NewsEpisode> news;                  // They divide market hours equally, in this order.
};

enum class TapeCompression : std::uint8_t { kNone, kGzip, kZstd };

// Passes the tape to write_bytes in order, one call at a time, in whole messages, gzip members or zstd frames. The
// bytes do not depend on thread_count. Throws InputError on invalid options.
void generate_tape(const TapeOptions& options, TapeCompression compression, std::size_t thread_count,
                   const std::function<void(ByteSpan)>& write_bytes);

// Selects the compression by extension (.gz, .zst). A regular file appears under its name only when it is complete.
void generate_tape_file(const TapeOptions& options, const Path& path, std::size_t thread_count);

}  // namespace lomond
