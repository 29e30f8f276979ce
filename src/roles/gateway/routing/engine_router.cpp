#include "roles/gateway/routing/engine_router.h"

#include "base/planted_bug.h"
#include "io/server_key.h"

namespace lomond {
namespace {

// A round with this many requests and commands takes an engine as long as several ordinary steps.
constexpr std::size_t kMinBulkRoundSize = 64;
constexpr EngineRouter::ExchangeId kFirstDefectiveExchangeId = 20;

bool is_bulk_round(std::span<const MatchRequest> requests) {
  std::size_t size = requests.size();
  for (const MatchRequest& request : requests) size += request.commands.size();
  return size >= kMinBulkRoundSize;
}

}  // namespace

EngineRouter::EngineLink::EngineLink(EngineRouter& router, EngineIndex index, const EndpointResolver& resolve_engine)
    : monitor(resolve_engine),
      channel(
          router.loop_, resolve_engine, derive_server_key(router.directory_.get_key(), ServerKind::kMatcher, index),
          [&router, index] { router.policy_.handle_connect(index, router.loop_.get_time()); },
          [&router, index](ByteSpan frame) { router.handle_frame(index, frame); }) {}

EngineRouter::EngineRouter(EventLoop& loop, const ClusterDirectory& directory, std::uint32_t gateway_index)
    : loop_(loop),
      directory_(directory),
      resolve_gateway_(directory.get_resolver(Role::kGateway, gateway_index)),
      policy_(directory.get_shape().engines, gateway_index, *this),
      tick_timer_(loop, [this] { advance_tick(); }),
      engines_(directory.get_shape().engines) {
  advance_tick();
}

void EngineRouter::add_manifest(const SliceManifest& manifest) {
  catalog_.add_manifest(manifest);
  std::vector<ExchangeId> waiting_ids;
  for (const auto& [id, job] : jobs_) {
    if (job.pending_count == 0) waiting_ids.push_back(id);
  }
  for (const ExchangeId id : waiting_ids) {
    if (const auto entry = jobs_.find(id); entry != jobs_.end()) advance_job(id, entry->second);
  }
}

EngineRouter::ExchangeId EngineRouter::run_exchange(VenueExchange& exchange, ReplyHandler on_reply) {
  const ExchangeId id = ++last_id_;
  advance_job(id, jobs_.emplace(id, Job{&exchange, std::move(on_reply)}).first->second);
  return id;
}

void EngineRouter::cancel_exchange(ExchangeId exchange_id) {
  if (jobs_.erase(exchange_id) != 0) policy_.cancel_requests(exchange_id);
}

void EngineRouter::send_request(EngineIndex engine, MatchRequestId id, RequestOrigin origin, bool is_failover) {
  const Job& job = jobs_.at(origin.exchange_id);
  ++request_count_;
  if (!policy_.is_engine_local(engine)) ++remote_request_count_;
  if (is_failover) ++failover_count_;
  const MatchHeader header{is_failover ? MatchFrameType::kFailoverRequest : MatchFrameType::kRequest, job.is_bulk, id};
  get_channel(engine).send_message(header, job.requests[origin.request_index]);
}

void EngineRouter::send_probe(EngineIndex engine, const std::vector<PartitionDemand>& demands) {
  get_channel(engine).send_message(MatchHeader{MatchFrameType::kProbe}, demands);
}

ChannelClient& EngineRouter::get_channel(EngineIndex index) {
  std::unique_ptr<EngineLink>& link = engines_[index];
  if (!link) link = std::make_unique<EngineLink>(*this, index, directory_.get_resolver(Role::kEngine, index));
  return link->channel;
}

void EngineRouter::advance_job(ExchangeId id, Job& job) {
  SessionVenue& venue = job.exchange->get_venue();
  for (auto step = venue.advance_exchange(); step != SessionVenue::Step::kNeedResults;
       step = venue.advance_exchange()) {
    if (step == SessionVenue::Step::kDone) return finish_job(id, &job.exchange->finish_exchange());
    if (venue.get_slice_index() >= catalog_.get_slice_count()) return;
    job.exchange->provide_slice(catalog_.get_info(venue.get_slice_index()), catalog_.get_listings());
  }
  job.requests = venue.get_requests();
  job.results = venue.get_results();
  job.pending_count = job.requests.size();
  job.is_bulk = is_bulk_round(job.requests);
  if (is_bug_planted("invalid_match_request") && id >= kFirstDefectiveExchangeId &&
      get_counter("planted_defects")++ == 0)
    job.requests[0].overlay.applied_event_count = UINT32_MAX;
  for (std::uint32_t index = 0; index < job.requests.size(); ++index) {
    policy_.start_request({id, index}, get_partition(job.requests[index].locate), loop_.get_time());
  }
  if (!tick_timer_.is_scheduled()) tick_timer_.schedule_once(RoutingPolicy::kTickInterval);
}

void EngineRouter::finish_job(ExchangeId id, const ExchangeReply* reply, std::string_view error) {
  const auto entry = jobs_.find(id);
  const ReplyHandler on_reply = std::move(entry->second.on_reply);
  jobs_.erase(entry);
  on_reply(reply, error);
}

void EngineRouter::handle_frame(EngineIndex engine, ByteSpan frame) {
  Decoder decoder(frame);
  const auto header = decoder.read<MatchHeader>();
  const Timestamp now = loop_.get_time();
  if (header.type == MatchFrameType::kStatus)
    return policy_.handle_status(engine, decoder.read<std::vector<PartitionId>>(), now);
  if (header.type == MatchFrameType::kNotHeld) return policy_.handle_not_held(engine, header.request_id, now);
  const std::optional<RequestOrigin> origin = policy_.handle_answer(engine, header.request_id, now);
  if (!origin) return;
  if (header.type == MatchFrameType::kError) {
    policy_.cancel_requests(origin->exchange_id);
    return finish_job(origin->exchange_id, nullptr, decoder.read<std::string>());
  }
  Job& job = jobs_.at(origin->exchange_id);
  decoder.read_into(job.results[origin->request_index]);
  if (--job.pending_count == 0) advance_job(origin->exchange_id, job);
}

void EngineRouter::advance_tick() {
  for (EngineIndex index = 0; index < engines_.size(); ++index) {
    policy_.set_engine_local(index,
                             directory_.get_resolver(Role::kEngine, index)().address == resolve_gateway_().address);
  }
  if (policy_.advance_tick(loop_.get_time())) tick_timer_.schedule_once(RoutingPolicy::kTickInterval);
  for (EngineIndex index = 0; index < engines_.size(); ++index) {
    if (!engines_[index]) continue;
    WaitMonitor& monitor = engines_[index]->monitor;
    policy_.is_waiting_for(index) ? monitor.begin_wait() : monitor.end_wait();
  }
}

}  // namespace lomond
