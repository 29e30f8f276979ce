#pragma once

#include "parity/compare/comparison.h"

namespace lomond {

// Adds what a trader needs to understand comparison.divergence, as far as the journals can be read: the book, nearby
// annotations, the first differing order and fill, and the race behind them.
void add_divergence_context(const SessionPair& sessions, Comparison& comparison);

// Returns those of `annotations`, which are in time order, that add_divergence_context can select. All hosts annotate
// their gaps at the same times, so this bounds the count by the number of slices, whatever the number of hosts.
std::vector<Annotation> filter_selectable_annotations(std::span<const Annotation> annotations);

// Returns the book of the event's instrument, or of the last one before it. Throws Error for a damaged journal.
std::optional<BookSnapshot> read_book_at(const RunReader& run, const Difference& position);

}  // namespace lomond
