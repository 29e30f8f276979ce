// The greatest values of a session, such as its position, and where each first exceeded its limit.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "parity/source/session_event.h"

namespace lomond {

struct Peak {
  struct Breach {
    Symbol symbol;
    std::optional<SessionEvent> event;  // Absent for a starting position.
    std::string path;                   // Of the session that has the event.
  };

  std::optional<Quantity> limit;
  Quantity magnitude = 0;
  std::optional<Breach> first_breach;

  // make_breach is called only for the first value whose magnitude exceeds the limit.
  void add_value(Quantity value, const auto& make_breach) {
    if (std::abs(value) <= magnitude) return;
    magnitude = std::abs(value);
    if (limit && magnitude > *limit && !first_breach) first_breach = make_breach();
  }
};

// One Peak for each symbol.
struct SymbolPeaks {
  Quantity magnitude = 0;                                // The greatest of them.
  boost::unordered_flat_map<std::uint64_t, Peak> peaks;  // By Symbol::get_bits.

  // get_limit is called once per symbol.
  void add_value(Symbol symbol, Quantity value, const auto& get_limit, const auto& make_breach) {
    const auto [entry, is_new] = peaks.try_emplace(symbol.get_bits());
    if (is_new) entry->second.limit = get_limit();
    entry->second.add_value(value, make_breach);
    magnitude = std::max(magnitude, entry->second.magnitude);
  }
};

}  // namespace lomond
