#include "cluster/nodes/engine_router.h"

#include "cluster/nodes/match_protocol.h"
#include "cluster/nodes/node_context.h"

namespace lomond {

EngineRouter::EngineRouter(EventLoop& loop, const ClusterDirectory& directory)
    : loop_(loop), directory_(directory), engines_(directory.get_shape().engines) {
  start_thread([this, &loop, &directory] {
    set_thread_class(ThreadClass::kNormal);
    const auto store = directory.open_journal();
    const auto source = directory.open_feed(*store, ReadMode::kFollowInBatches);
    while (const SliceManifest* manifest = source->read_manifest()) {
      loop.post_callback([this, copy = *manifest] { add_manifest(copy); });
    }
  });
}

EngineRouter::ExchangeId EngineRouter::run_exchange(VenueExchange& exchange, ReplyHandler on_reply) {
  const ExchangeId id = ++last_id_;
  jobs_[id] = {&exchange, std::move(on_reply)};
  advance_job(id);
  return id;
}

ChannelClient& EngineRouter::get_engine(std::uint32_t index) {
  if (engines_[index]) return *engines_[index];
  const auto resend_requests = [this, index] {
    for (const auto& [id, job] : jobs_) send_requests(id, job, engines_[index].get());
  };
  engines_[index] =
      std::make_unique<ChannelClient>(loop_, directory_.get_resolver(Role::kEngine, index), directory_.get_key(),
                                      resend_requests, [this](ByteSpan frame) { handle_result(frame); });
  return *engines_[index];
}

void EngineRouter::advance_job(ExchangeId id) {
  Job& job = jobs_.at(id);
  SessionVenue& venue = job.exchange->get_venue();
  while (job.pending_count == 0) {
    const SessionVenue::Step step = venue.advance_exchange();
    if (step == SessionVenue::Step::kDone) return finish_job(id, &job.exchange->finish_exchange());
    if (step == SessionVenue::Step::kNeedResults) {
      job.pending_count = venue.get_requests().size();
    } else if (venue.get_slice_index() < catalog_.get_slice_count()) {
      job.exchange->provide_slice(catalog_.get_info(venue.get_slice_index()), catalog_.get_listings());
    } else {
      return;
    }
  }
  job.is_pending.assign(job.pending_count, true);
  send_requests(id, job, nullptr);
}

void EngineRouter::finish_job(ExchangeId id, const ExchangeReply* reply) { jobs_.extract(id).mapped().on_reply(reply); }

void EngineRouter::send_requests(ExchangeId id, const Job& job, const ChannelClient* only_engine) {
  for (std::uint32_t index = 0; index < job.is_pending.size(); ++index) {
    if (!job.is_pending[index]) continue;
    const MatchRequest& request = job.exchange->get_venue().get_requests()[index];
    ChannelClient& engine = get_engine(get_partition(request.locate) % engines_.size());
    if (only_engine == nullptr || only_engine == &engine) engine.send_message(MatchAddress{id, index}, request);
  }
}

void EngineRouter::handle_result(ByteSpan frame) {
  Decoder decoder(frame);
  const auto [id, request_index] = decoder.read<MatchAddress>();
  const auto position = jobs_.find(id);
  if (position == jobs_.end()) return;
  if (!decoder.read<bool>()) return finish_job(id, nullptr);
  Job& job = position->second;
  LOMOND_CHECK(job.is_pending.at(request_index), "exchange {} has two results for request {}", id, request_index);
  decoder.read_into(job.exchange->get_venue().get_results()[request_index]);
  job.is_pending[request_index] = false;
  if (--job.pending_count == 0) advance_job(id);
}

void EngineRouter::add_manifest(const SliceManifest& manifest) {
  catalog_.add_manifest(manifest);
  std::vector<ExchangeId> waiting_ids;
  for (const auto& [id, job] : jobs_) {
    if (job.pending_count == 0) waiting_ids.push_back(id);
  }
  for (const ExchangeId id : waiting_ids) {
    if (jobs_.contains(id)) advance_job(id);
  }
}

}  // namespace lomond
