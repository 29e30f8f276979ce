#include "roles/gateway/routing/engine_router.h"

#include "base/planted_bug.h"
#include "io/scheduler/task_table.h"
#include "io/network/server_key.h"

#include "base/experiment.h"
namespace lomond {
namespace {

// This many requests and commands take as long as several ordinary steps, so other sessions may overtake more.
constexpr std::size_t kMinBulkRoundSize = 64;
// The requests and commands of a turn. The bursts of all sessions together delay a step by two turns at most.
constexpr std::size_t kMaxTurnSize = 24;
constexpr std::uint64_t kFirstDefectiveRoundIndex = 20;

bool is_bulk_round(std::span<const MatchRequest> requests) {
  std::size_t size = requests.size();
  for (const MatchRequest& request : requests) size += request.commands.size();
  return size >= kMinBulkRoundSize;
}

}  // namespace

RoutedSession::RoutedSession(EngineRouter& router, ReplyHandler on_reply)
    : router_(router), on_reply_(std::move(on_reply)), id_(++router.last_session_id_) {
  router_.sessions_[id_] = this;
}

RoutedSession::~RoutedSession() {
  router_.sessions_.erase(id_);
  if (pending_count_ > 0) router_.policy_.cancel_requests(id_);
  router_.copy_.move_session(membership_, std::nullopt);
}

void RoutedSession::run_exchange(VenueExchange& exchange) {
  exchange_ = &exchange;
  const Timestamp now = router_.loop_.get_time();
  x_count_ = std::min(x_count_ + 1, 256L);
  x_interval_ += (std::min(now - std::exchange(x_time_, now), kSecond / 10) - x_interval_) / x_count_;
  if (XVAL("PRIO", 2) == 0) return advance_exchange();
  is_awaiting_turn_ = true;
  router_.x_queue_.emplace(now + std::min(4 * x_interval_, 20 * kMillisecond), id_);
  if (!router_.turn_timer_.is_scheduled()) router_.turn_timer_.schedule_once(0);
}

void RoutedSession::advance_exchange() {
  SessionVenue& venue = exchange_->get_venue();
  turn_size_ = 0;
  while (start_requests() && pending_count_ == 0) {
    requests_ = {};
    started_count_ = 0;
    const SessionVenue::Step step = venue.advance_exchange();
    if (step == SessionVenue::Step::kDone) return on_reply_(&exchange_->finish_exchange(), {});
    if (step == SessionVenue::Step::kNeedSlice) {
      if (venue.get_slice_index() >= router_.catalog_.get_slice_count())
        return router_.manifest_waiter_ids_.push_back(id_);
      enter_slice(venue.get_slice_index());
      continue;
    }
    requests_ = venue.get_requests();
    results_ = venue.get_results();
    is_bulk_ = is_bulk_round(requests_);
    if (is_bulk_) turn_size_ = kMaxTurnSize;
    slice_request_count_ += requests_.size();
    router_.request_count_ += requests_.size();
    if (!router_.tick_timer_.is_scheduled()) router_.tick_timer_.schedule_once(RoutingPolicy::kTickInterval);
    if (is_bug_planted("invalid_match_request") && ++router_.round_count_ >= kFirstDefectiveRoundIndex &&
        get_counter("planted_defects")++ == 0)
      requests_[0].overlay.applied_event_count = UINT32_MAX;
  }
}

void RoutedSession::enter_slice(SliceIndex index) {
  const std::span listings =
      exchange_->provide_slice(router_.catalog_.get_info(index), router_.catalog_.get_listings());
  router_.report_demands();
  const std::optional<WindowMembership> previous = membership_;
  slice_ = router_.copy_.move_session(membership_, VenuePosition{index, std::exchange(slice_request_count_, 0)});
  if (!slice_ || !previous || previous->window_index != membership_->window_index) copied_listing_count_ = 0;
  if (!slice_ || !copies_all_instruments_ || copied_listing_count_ == listings.size()) return;
  router_.copy_.require_instruments(membership_->window_index,
                                    listings.subspan(std::exchange(copied_listing_count_, listings.size())));
}

bool RoutedSession::start_requests() {
  for (; started_count_ < requests_.size(); ++started_count_) {
    if (turn_size_ >= (is_bulk_ ? kMaxTurnSize : kMinBulkRoundSize)) {
      router_.queue_turn(*this);
      return false;
    }
    const MatchRequest& request = requests_[started_count_];
    const PartitionId partition = get_partition(request.locate);
    if (slice_)
      router_.demands_[membership_->window_index].push_back(
          {request.locate, router_.policy_.estimate_benefit(partition, requests_.size())});
    if (const ByteSpan image = slice_ ? slice_->find_image(request.locate) : ByteSpan(); !image.empty()) {
      turn_size_ += 1 + request.commands.size();
      if (!match_request(image, started_count_)) return false;
    } else {
      ++pending_count_;
      router_.policy_.start_request({id_, static_cast<std::uint32_t>(started_count_)}, partition,
                                    router_.loop_.get_time());
    }
  }
  return true;
}

bool RoutedSession::match_request(ByteSpan image, std::size_t index) {
  try {
    validate_request(requests_[index]);
    match_orders(image, requests_[index], results_[index]);
  } catch (const Error& error) {
    fail_exchange(error.what());
    return false;
  }
  return true;
}

void RoutedSession::finish_request() {
  if (--pending_count_ == 0 && !is_awaiting_turn_) advance_exchange();
}

void RoutedSession::fail_exchange(std::string_view error) {
  router_.policy_.cancel_requests(id_);
  is_awaiting_turn_ = false;
  requests_ = {};
  pending_count_ = 0;
  on_reply_(nullptr, error);
}

EngineRouter::EngineLink::EngineLink(EngineRouter& router, EngineIndex index, const EndpointResolver& resolve_engine)
    : monitor(resolve_engine),
      channel(
          router.loop_, resolve_engine, derive_server_key(router.directory_.get_key(), ServerKind::kMatcher, index),
          [&router, index] { router.policy_.handle_connect(index, router.loop_.get_time()); },
          [&router, index](ByteSpan frame) { router.handle_frame(index, frame); }) {}

EngineRouter::EngineRouter(EventLoop& loop, const ClusterDirectory& directory, std::uint32_t gateway_index,
                           EngineCopy& copy)
    : loop_(loop),
      directory_(directory),
      resolve_gateway_(directory.get_resolver(Role::kGateway, gateway_index)),
      copy_(copy),
      policy_(directory.get_shape().engines, *this),
      tick_timer_(loop, [this] { advance_tick(); }),
      turn_timer_(loop, [this] { run_next_turn(); }),
      engines_(directory.get_shape().engines) {
  advance_tick();
}

void EngineRouter::add_manifest(const SliceManifest& manifest) {
  catalog_.add_manifest(manifest);
  for (const std::uint64_t id : std::exchange(manifest_waiter_ids_, {})) {
    if (const auto entry = sessions_.find(id); entry != sessions_.end()) entry->second->advance_exchange();
  }
}

void EngineRouter::send_request(EngineIndex engine, MatchRequestId id, RequestOrigin origin) {
  const RoutedSession& session = *sessions_.at(origin.session_id);
  ++engine_request_count_;
  if (!policy_.is_engine_local(engine)) ++remote_request_count_;
  get_channel(engine).send_message(
      MatchHeader{MatchFrameType::kRequest, session.is_bulk_, id, session.slice_ != nullptr},
      session.requests_[origin.request_index]);
}

void EngineRouter::send_probe(EngineIndex engine) {
  get_channel(engine).send_message(MatchHeader{MatchFrameType::kProbe});
}

void EngineRouter::start_failover(MatchRequestId id, RequestOrigin origin) {
  ++failover_count_;
  const auto match_request = [this, id, origin](ByteSpan image) {
    if (!policy_.handle_failover_answer(id)) return;
    RoutedSession& session = *sessions_.at(origin.session_id);
    if (session.match_request(image, origin.request_index)) session.finish_request();
  };
  const RoutedSession& session = *sessions_.at(origin.session_id);
  const MatchRequest& request = session.requests_[origin.request_index];
  copy_.load_image(session.membership_, {request.locate, request.slice_index, &loop_, match_request});
}

ChannelClient& EngineRouter::get_channel(EngineIndex index) {
  std::unique_ptr<EngineLink>& link = engines_[index];
  if (!link) link = std::make_unique<EngineLink>(*this, index, directory_.get_resolver(Role::kEngine, index));
  return link->channel;
}

void EngineRouter::handle_frame(EngineIndex engine, ByteSpan frame) {
  Decoder decoder(frame);
  const auto header = decoder.read<MatchHeader>();
  if (header.type == MatchFrameType::kProbe) return policy_.handle_probe_reply(engine);
  if (header.type == MatchFrameType::kNotHeld) return policy_.handle_not_held(engine, header.request_id);
  const std::optional<RequestOrigin> origin = policy_.handle_answer(engine, header.request_id, loop_.get_time());
  if (!origin) return;
  RoutedSession& session = *sessions_.at(origin->session_id);
  if (header.type == MatchFrameType::kError) return session.fail_exchange(decoder.read<std::string>());
  decoder.read_into(session.results_[origin->request_index]);
  session.finish_request();
}

void EngineRouter::queue_turn(RoutedSession& session) {
  session.is_awaiting_turn_ = true;
  x_queue_.emplace(loop_.get_time() + std::min(4 * session.x_interval_, 20 * kMillisecond), session.id_);
  if (!turn_timer_.is_scheduled()) turn_timer_.schedule_after_poll();
}

void EngineRouter::run_next_turn() {
  for (int count = std::max<int>(XVAL("PRIO", 2), 1); count > 0 && !x_queue_.empty(); --count) {
    const auto entry = sessions_.find(x_queue_.top().second);
    x_queue_.pop();
    if (entry == sessions_.end() || !std::exchange(entry->second->is_awaiting_turn_, false)) continue;
    entry->second->advance_exchange();
  }
  if (x_queue_.empty()) return;
  turn_timer_.schedule_after_poll();
  if (XVAL("GY", 1) > 0 && find_thread_slot() && find_thread_slot()->core != kNoCore && loop_.get_time() > x_yield_time_) { sched_yield(); x_yield_time_ = get_monotonic_time() + XVAL("GY", 1) * 60000; }
}

void EngineRouter::report_demands() {
  total_request_count_ += std::exchange(request_count_, 0);
  for (std::size_t index = 0; index < demands_.size(); ++index) {
    if (!demands_[index].empty()) copy_.add_demands(index, demands_[index]);
    demands_[index].clear();
  }
}

void EngineRouter::advance_tick() {
  report_demands();
  if (policy_.advance_tick(loop_.get_time())) tick_timer_.schedule_once(RoutingPolicy::kTickInterval);
  for (EngineIndex index = 0; index < engines_.size(); ++index) {
    policy_.set_engine_local(index,
                             directory_.get_resolver(Role::kEngine, index)().address == resolve_gateway_().address);
    if (!engines_[index]) continue;
    WaitMonitor& monitor = engines_[index]->monitor;
    policy_.is_waiting_for(index) ? monitor.begin_wait() : monitor.end_wait();
  }
}

}  // namespace lomond
