#include "roles/gateway/routing/routing_policy.h"

#include "base/planted_bug.h"
#include "feed/feed_config.h"

namespace lomond {
namespace {

// The system calls, wake-ups and encoding of a request to an engine on the same machine.
constexpr Duration kEngineRequestCost = 25 * kMicrosecond;
// Sessions share cores, so this much waiting is worth one unit of CPU time. It is also about the ratio of a round trip
// between small machines to the CPU time of its packets.
constexpr Duration kWaitTimePerCpuTime = 4;
// An engine whose books lag answers each request in the end, so it is avoided this long after an overdue one.
constexpr std::uint32_t kHoldDownTickCount = 100;

}  // namespace

void RoutingPolicy::Engine::record_reply(MatchRequestId id) {
  has_answered = true;
  silent_tick_count = 0;
  std::erase_if(overdue_requests, [id](const auto& entry) { return entry.second == id; });
}

RoutingPolicy::RoutingPolicy(EngineIndex engine_count, RoutingOutput& output)
    : output_(output), engines_(engine_count) {
  for (EngineIndex index = 0; index < engine_count; ++index) {
    const PartitionSet partitions = get_engine_partitions(index, engine_count);
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      if (partitions[partition]) home_engines_[partition] = static_cast<std::uint16_t>(index);
    }
  }
}

// The latency of a local engine earns nothing, because the copy would wait for the same cores.
Duration RoutingPolicy::estimate_benefit(PartitionId partition, std::size_t request_count) const {
  const Engine& engine = engines_[home_engines_[partition]];
  if (engine.is_local) return kEngineRequestCost;
  return kEngineRequestCost + engine.latency / (kWaitTimePerCpuTime * static_cast<Duration>(request_count));
}

void RoutingPolicy::start_request(RequestOrigin origin, PartitionId partition, Timestamp now) {
  const MatchRequestId id = ++last_id_;
  route_request(id, requests_.emplace(id, Request{origin, partition}).first->second, now);
}

void RoutingPolicy::cancel_requests(std::uint64_t session_id) {
  erase_if(requests_, [&](const auto& entry) { return entry.second.origin.session_id == session_id; });
}

void RoutingPolicy::handle_connect(EngineIndex index, Timestamp now) {
  engines_[index] = {.is_local = engines_[index].is_local, .has_answered = true, .latency = engines_[index].latency};
  for (auto& [id, request] : requests_) {
    if (home_engines_[request.partition] != index) continue;
    request.is_sent = false;
    route_request(id, request, now);
  }
}

std::optional<RequestOrigin> RoutingPolicy::handle_answer(EngineIndex index, MatchRequestId id, Timestamp now) {
  constexpr Duration kLatencySampleCount = 8;
  Engine& engine = engines_[index];
  engine.record_reply(id);
  if (const auto entry = requests_.find(id); entry != requests_.end())
    engine.latency +=
        (now - entry->second.send_time - engine.latency) / (engine.latency == 0 ? 1 : kLatencySampleCount);
  return handle_failover_answer(id);
}

std::optional<RequestOrigin> RoutingPolicy::handle_failover_answer(MatchRequestId id) {
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) return std::nullopt;
  const RequestOrigin origin = entry->second.origin;
  requests_.erase(entry);
  return origin;
}

void RoutingPolicy::handle_not_held(EngineIndex index, MatchRequestId id) {
  engines_[index].record_reply(id);
  const auto entry = requests_.find(id);
  if (entry != requests_.end() && !std::exchange(entry->second.is_failed_over, true))
    output_.start_failover(id, entry->second.origin);
}

void RoutingPolicy::handle_probe_reply(EngineIndex index) {
  engines_[index].record_reply(0);
  engines_[index].is_probed = false;
}

bool RoutingPolicy::advance_tick(Timestamp now) {
  ++tick_count_;
  if (!is_bug_planted("wait_for_failed_engine")) detect_failures();
  for (auto& [id, request] : requests_) route_request(id, request, now);
  return !requests_.empty();
}

bool RoutingPolicy::can_serve(PartitionId partition) const {
  const Engine& engine = engines_[home_engines_[partition]];
  return engine.silent_tick_count < kSilenceTickCount && !engine.overdue_requests.contains(partition) &&
         tick_count_ >= hold_down_ticks_[partition];
}

// A request can be at the engine and at the failover at once, and takes the first answer.
void RoutingPolicy::route_request(MatchRequestId id, Request& request, Timestamp now) {
  if (!can_serve(request.partition)) {
    if (!std::exchange(request.is_failed_over, true)) output_.start_failover(id, request.origin);
  } else if (!std::exchange(request.is_sent, true)) {
    request.send_tick = tick_count_;
    request.send_time = now;
    output_.send_request(home_engines_[request.partition], id, request.origin);
  }
}

void RoutingPolicy::detect_failures() {
  for (Engine& engine : engines_) engine.is_awaited = false;
  for (const auto& [id, request] : requests_) {
    if (!request.is_sent || request.is_failed_over) continue;
    Engine& engine = engines_[home_engines_[request.partition]];
    engine.is_awaited |= tick_count_ - request.send_tick > 1;
    if (tick_count_ - request.send_tick <= kOverdueTickCount) continue;
    engine.overdue_requests.emplace(request.partition, id);
    hold_down_ticks_[request.partition] = tick_count_ + kHoldDownTickCount;
  }
  for (EngineIndex index = 0; index < engines_.size(); ++index) {
    Engine& engine = engines_[index];
    if (std::exchange(engine.has_answered, false) || (!engine.is_awaited && !engine.is_probed)) continue;
    ++engine.silent_tick_count;
    // An engine that is only waiting for its books answers it.
    if (!std::exchange(engine.is_probed, true)) output_.send_probe(index);
  }
}

}  // namespace lomond
