#include "runtime/delivery/feed_run.h"

#include "runtime/delivery/event_digest.h"

namespace lomond {
namespace {

template <EventHash (*kHashEvent)(const MarketEvent&)>
[[gnu::always_inline]] inline void digest_events(FeedRun& run, std::span<const Timestamp> times) {
  std::uint64_t digest = run.digest;
  FeedChecksum checksum = run.checksum;
  const MarketEvent* const* events = run.events.data();
  for (std::size_t index = 0; index < times.size(); ++index) {
    const EventHash hash = kHashEvent(*events[index]);
    digest = chain_event_hash(digest, hash, times[index]);
    checksum.add_event(events[index]->key, fold_event_hash(hash));
  }
  run.digest = digest;
  run.checksum = checksum;
}

[[gnu::target("avx2,vpclmulqdq")]] void digest_events_with_avx2(FeedRun& run, std::span<const Timestamp> times) {
  digest_events<hash_event_with_avx2>(run, times);
}

}  // namespace

void FeedRun::record_events(std::span<const Timestamp> times) {
  if (times.empty()) return;
  count = times.size();
  time = times.back();
  next_key = events[count - 1]->key + 1;
  if (!needs_digest) return;
  if (has_avx2_event_hash()) {
    digest_events_with_avx2(*this, times);
  } else {
    digest_events<hash_event_on_any_cpu>(*this, times);
  }
}

}  // namespace lomond
