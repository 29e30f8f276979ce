#include "parity/difference/misdelivered_event.h"

#include <map>

#include "parity/difference/first_difference.h"
#include "parity/source/event_reader.h"
#include "parity/source/feed_reader.h"
#include "runtime/delivery/feed_checksums.h"

namespace lomond {
namespace {

struct ChecksumError {
  TapeKey start_key = 0;    // The end of the last checksum that agrees.
  FeedChecksum difference;  // The journal's sums minus the session's.
};

// Returns the first checksum after verified_key that differs from the journal's.
std::optional<ChecksumError> find_checksum_error(const SessionScan& session, TapeKey verified_key) {
  const std::vector<FeedChecksum>& checksums = session.end->feed_checksums;
  auto saved = std::ranges::upper_bound(checksums, verified_key, {}, &FeedChecksum::end_key);
  FeedChecksum expected = saved == checksums.begin() ? FeedChecksum() : *std::prev(saved);
  FeedReader reader(session, expected.end_key);
  // An event that was lost just before a mark belongs to the next checksum.
  const auto end = std::ranges::next(saved, 2, checksums.end());
  for (const MarketEvent* event = reader.read_event(); saved != end; ++saved) {
    const TapeKey start_key = expected.end_key;
    for (; event != nullptr && event->key < saved->end_key; event = reader.read_event())
      add_to_checksum(expected, *event);
    if (expected.sum != saved->sum)
      return ChecksumError{start_key,
                           {saved->end_key, expected.sum - saved->sum, expected.weighted_sum - saved->weighted_sum}};
  }
  return std::nullopt;
}

// Returns the first key of a run of consecutive events, of the whole feed or of one partition, whose loss explains
// `error`. The run starts at or before last_key.
std::optional<TapeKey> find_lost_run(const SessionScan& session, const ChecksumError& error, TapeKey first_key,
                                     TapeKey last_key) {
  struct Sequence {
    FeedChecksum sums;
    std::map<std::pair<std::uint64_t, std::uint64_t>, TapeKey> start_keys;  // By the sums at the end of such a run.
  };
  Sequence whole_feed;
  std::map<PartitionId, Sequence> partitions;
  FeedReader reader(session, std::max(error.start_key, first_key));
  for (const MarketEvent* event = reader.read_event(); event != nullptr && event->key < error.difference.end_key;
       event = reader.read_event()) {
    for (Sequence* sequence : {&whole_feed, &partitions[get_partition(event->instrument_id)]}) {
      FeedChecksum& sums = sequence->sums;
      if (event->key <= last_key) {
        sequence->start_keys.emplace(
            std::pair(sums.sum + error.difference.sum, sums.weighted_sum + error.difference.weighted_sum), event->key);
      }
      add_to_checksum(sums, *event);
      const auto run = sequence->start_keys.find({sums.sum, sums.weighted_sum});
      if (run != sequence->start_keys.end()) return run->second;
    }
  }
  return std::nullopt;
}

std::vector<SessionEvent> read_feed_events(const SessionScan& session, const Mark& start, std::uint64_t first_index,
                                           std::uint64_t last_index) {
  std::vector<SessionEvent> events;
  try {
    EventReader reader(session, start);
    for (const SessionEvent* event = reader.read_event(); event != nullptr && event->event_index <= last_index;
         event = reader.read_event()) {
      if (event->get_market_event() != nullptr && event->event_index >= first_index) events.push_back(*event);
    }
  } catch (const DigestMismatchError&) {
    // The range ends here.
  }
  return events;
}

}  // namespace

std::optional<SessionEvent> find_misdelivered_event(const SessionScan& session, std::uint64_t first_index,
                                                    std::uint64_t last_index) {
  if (!session.end || session.end->feed_checksums.empty()) return std::nullopt;
  try {
    const Mark start = get_mark_at(session, first_index);
    const std::optional<ChecksumError> error = find_checksum_error(session, start.position.next_key);
    if (!error) return std::nullopt;
    const std::vector<SessionEvent> events = read_feed_events(session, start, first_index, last_index);
    if (events.empty()) return std::nullopt;
    const auto get_key = [](const SessionEvent& event) { return event.get_market_event()->key; };
    const auto is_only_error = [&](const SessionEvent& event) {
      return get_key(event) * error->difference.sum == error->difference.weighted_sum;
    };
    if (std::ranges::count_if(events, is_only_error) == 1) return *std::ranges::find_if(events, is_only_error);
    const std::optional<TapeKey> key = find_lost_run(session, *error, get_key(events.front()), get_key(events.back()));
    const auto event = key ? std::ranges::find(events, *key, get_key) : events.end();
    return event == events.end() ? std::nullopt : std::optional(*event);
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace lomond
