#include "adapters/local_venue.h"

#include "venue/matcher.h"

namespace lomond {

const ExchangeReply* LocalVenue::exchange_orders(const ExchangeRequest& request) {
  exchange_.begin_exchange(request);
  SessionVenue& venue = exchange_.get_venue();
  for (auto step = venue.advance_exchange(); step != SessionVenue::Step::kDone; step = venue.advance_exchange()) {
    const SliceView& slice = slices_.get_slice(venue.get_slice_index());
    if (step == SessionVenue::Step::kNeedSlice) {
      exchange_.provide_slice(slice.info, slice.listings);
      continue;
    }
    auto result = venue.get_results().begin();
    for (MatchRequest& match : venue.get_requests()) {
      match_orders(slice.partitions[get_partition(match.locate)], match, *result++);
    }
  }
  return &exchange_.finish_exchange();
}

}  // namespace lomond
