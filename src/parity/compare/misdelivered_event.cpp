#include "parity/compare/misdelivered_event.h"

#include "parity/compare/first_difference.h"
#include "parity/source/event_reader.h"
#include "parity/source/feed_reader.h"
#include "runtime/delivery/feed_checksums.h"

namespace lomond {
namespace {

// Returns the journal's sums minus the session's, at the first checksum after verified_key where they differ.
std::optional<FeedChecksum> find_checksum_error(const SessionScan& session, TapeKey verified_key) {
  const std::vector<FeedChecksum>& checksums = session.end->feed_checksums;
  auto saved = std::ranges::upper_bound(checksums, verified_key, {}, &FeedChecksum::end_key);
  FeedChecksum expected = saved == checksums.begin() ? FeedChecksum() : *std::prev(saved);
  FeedReader reader(session, expected.end_key);
  // An event that was lost just before a mark belongs to the next checksum.
  const auto end = std::ranges::next(saved, 2, checksums.end());
  for (const MarketEvent* event = reader.read_event(); saved != end; ++saved) {
    for (; event != nullptr && event->key < saved->end_key; event = reader.read_event())
      add_to_checksum(expected, *event);
    if (expected.sum != saved->sum)
      return FeedChecksum{saved->end_key, expected.sum - saved->sum, expected.weighted_sum - saved->weighted_sum};
  }
  return std::nullopt;
}

}  // namespace

std::optional<SessionEvent> find_misdelivered_event(const SessionScan& session, std::uint64_t first_index,
                                                    std::uint64_t last_index) {
  if (!session.end || session.end->feed_checksums.empty()) return std::nullopt;
  std::vector<SessionEvent> matches;
  try {
    const Mark start = get_mark_at(session, first_index);
    const std::optional<FeedChecksum> error = find_checksum_error(session, start.position.next_key);
    if (!error) return std::nullopt;
    EventReader reader(session, start);
    for (const SessionEvent* event = reader.read_event(); event != nullptr && event->event_index <= last_index;
         event = reader.read_event()) {
      const MarketEvent* feed_event = event->get_market_event();
      if (feed_event != nullptr && event->event_index >= first_index &&
          feed_event->key * error->sum == error->weighted_sum)
        matches.push_back(*event);
    }
  } catch (const DigestMismatchError&) {
    // The range ends here.
  } catch (const Error&) {
    return std::nullopt;
  }
  return matches.size() == 1 ? std::optional(matches[0]) : std::nullopt;
}

}  // namespace lomond
