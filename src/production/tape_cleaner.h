// Writes the tape as it would have been without the desk's orders. docs/reference/import.md states the rules.
#pragma once

#include "production/production_session.h"

namespace lomond {

struct TapeCleaning {
  std::uint64_t message_count = 0;  // Of the original.
  std::uint64_t removed_order_count = 0;
  std::uint64_t kept_trade_count = 0;      // Trades that met those orders.
  std::uint64_t restored_trade_count = 0;  // Trades in which the desk took another order.
  // The desk's resting orders and taking fills that the tape should have, and lacks.
  std::uint64_t missing_count = 0;
  std::string warning;  // Empty if the tape has all of them, and they are not none.
};

// Writes and flushes output_path, in zstd. Throws InputError if the tape is invalid, or lacks most of those.
TapeCleaning clean_tape(const Path& tape_path, std::span<const ProductionSession> sessions, const Path& output_path);

}  // namespace lomond
