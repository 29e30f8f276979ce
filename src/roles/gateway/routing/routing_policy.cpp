#include "roles/gateway/routing/routing_policy.h"

#include "base/planted_bug.h"
#include "feed/feed_config.h"

namespace lomond {
namespace {

// The system calls and the wake-up that a request saves by sharing a message with other requests.
constexpr Duration kSharedMessageBenefit = 12 * kMicrosecond;
// Sessions share cores, so this much waiting is worth one unit of CPU time. It is also about the ratio of a round trip
// between small machines to the CPU time of its packets.
constexpr Duration kWaitTimePerCpuTime = 4;
// Latencies within this factor of each other count as equal, because a loaded machine's are noisy.
constexpr Duration kLatencyTolerance = 2;
// A remote copy also costs network traffic, so only a home engine that is this many times slower justifies one.
constexpr Duration kRemoteCopyLatencyRatio = 4;
// An older latency is measured again, and its next sample has a greater weight.
constexpr Duration kMaxSampleAge = 2 * kSecond;
// A home engine whose books lag answers each request in the end, so it is avoided this long after an overdue one.
constexpr std::uint32_t kHoldDownTickCount = 100;
// Each further engine would restore the same books on a cluster that is probably just overloaded.
constexpr int kMaxStandbyCount = 2;

}  // namespace

void RoutingPolicy::Engine::record_reply(MatchRequestId id) {
  has_answered = true;
  silent_tick_count = 0;
  std::erase_if(overdue_requests, [id](const auto& entry) { return entry.second == id; });
}

void RoutingPolicy::Engine::add_latency_sample(Timestamp send_time, Timestamp now) {
  const Duration divisor = latency == 0 ? 1 : now - sample_time > kMaxSampleAge ? 2 : 32;
  latency += (std::max<Duration>(now - send_time, 1) - latency) / divisor;
  sample_time = now;
}

RoutingPolicy::RoutingPolicy(EngineIndex engine_count, std::uint32_t gateway_index, RoutingOutput& output)
    : gateway_index_(gateway_index), output_(output), engines_(engine_count) {
  for (EngineIndex index = 0; index < engine_count; ++index) {
    const PartitionSet partitions = get_engine_partitions(index, engine_count);
    for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
      if (partitions[partition]) home_engines_[partition] = static_cast<std::uint16_t>(index);
    }
  }
}

void RoutingPolicy::start_request(RequestOrigin origin, PartitionId partition, Timestamp now) {
  ++request_counts_[partition];
  const MatchRequestId id = ++last_id_;
  send_request(id, requests_.emplace(id, Request{origin, partition}).first->second, find_route(partition), now);
}

void RoutingPolicy::cancel_requests(std::uint64_t exchange_id) {
  erase_if(requests_, [&](const auto& entry) { return entry.second.origin.exchange_id == exchange_id; });
}

void RoutingPolicy::handle_connect(EngineIndex index, Timestamp now) {
  engines_[index] = {.is_local = engines_[index].is_local, .has_answered = true};
  for (auto& [id, request] : requests_) {
    if (request.engine == index) send_request(id, request, find_route(request.partition), now);
  }
}

std::optional<RequestOrigin> RoutingPolicy::handle_answer(EngineIndex index, MatchRequestId id, Timestamp now) {
  engines_[index].record_reply(id);
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) return std::nullopt;
  const Request request = entry->second;
  requests_.erase(entry);
  if (request.engine == index) engines_[index].add_latency_sample(request.send_time, now);
  return request.origin;
}

void RoutingPolicy::handle_not_held(EngineIndex index, MatchRequestId id, Timestamp now) {
  engines_[index].record_reply(id);
  const auto entry = requests_.find(id);
  if (entry == requests_.end() || entry->second.engine != index) return;
  engines_[index].copied_partitions.reset(entry->second.partition);
  send_request(id, entry->second, find_route(entry->second.partition), now);
}

void RoutingPolicy::handle_status(EngineIndex index, std::span<const PartitionId> copied_partitions, Timestamp now) {
  Engine& engine = engines_[index];
  engine.record_reply(0);
  engine.copied_partitions.reset();
  for (const PartitionId partition : copied_partitions) engine.copied_partitions.set(partition);
  if (const auto send_time = std::exchange(engine.probe_time, std::nullopt)) engine.add_latency_sample(*send_time, now);
}

bool RoutingPolicy::advance_tick(Timestamp now) {
  ++tick_count_;
  if (!is_bug_planted("wait_for_failed_engine")) detect_failures(now);
  select_preferred_engine();
  for (auto& [id, request] : requests_) {
    if (can_serve(request.engine, request.partition)) continue;
    const Route route = find_route(request.partition);
    const bool is_better = engines_[request.engine].is_silent() ? !engines_[route.engine].is_silent()
                                                                : can_serve(route.engine, request.partition);
    if (is_better) send_request(id, request, route, now);
  }
  if (std::exchange(last_id_at_tick_, last_id_) == last_id_) return !requests_.empty();
  report_demand(now);
  refresh_oldest_latency(now);
  return true;
}

bool RoutingPolicy::can_serve(EngineIndex index, PartitionId partition) const {
  return !engines_[index].is_silent() && !engines_[index].overdue_requests.contains(partition) &&
         (index != home_engines_[partition] || tick_count_ >= hold_down_ticks_[partition]);
}

RoutingPolicy::Route RoutingPolicy::find_route(PartitionId partition) const {
  const EngineIndex home_index = home_engines_[partition];
  const bool can_use_home = can_serve(home_index, partition);
  const Engine& preferred = engines_[preferred_engine_];
  if (preferred.copied_partitions[partition] && can_serve(preferred_engine_, partition) &&
      (preferred.is_local || preferred.latency <= kLatencyTolerance * engines_[home_index].latency || !can_use_home)) {
    return {preferred_engine_};
  }
  return can_use_home ? Route{home_index} : find_failover_route(partition);
}

// All gateways try the same standbys, which differ between the partitions of one home engine.
RoutingPolicy::Route RoutingPolicy::find_failover_route(PartitionId partition) const {
  const EngineIndex home_index = home_engines_[partition];
  const auto engine_count = static_cast<EngineIndex>(engines_.size());
  Route route{home_index};
  int standby_count = 0;
  for (EngineIndex offset = 1; offset <= engine_count && standby_count < kMaxStandbyCount; ++offset) {
    const EngineIndex index = (home_index + partition / engine_count + offset) % engine_count;
    if (index == home_index || engines_[index].is_silent()) continue;
    if (can_serve(index, partition)) return {index, true};
    if (engines_[route.engine].is_silent()) route = {index, true};
    ++standby_count;
  }
  return route;
}

void RoutingPolicy::send_request(MatchRequestId id, Request& request, Route route, Timestamp now) {
  request.engine = route.engine;
  request.send_tick = tick_count_;
  request.send_time = now;
  output_.send_request(route.engine, id, request.origin, route.is_failover);
}

void RoutingPolicy::send_probe(EngineIndex index, const std::vector<PartitionDemand>& demands, Timestamp now) {
  if (engines_[index].probe_time) return;
  engines_[index].probe_time = now;
  output_.send_probe(index, demands);
}

void RoutingPolicy::detect_failures(Timestamp now) {
  for (Engine& engine : engines_) engine.is_awaited = false;
  for (const auto& [id, request] : requests_) {
    Engine& engine = engines_[request.engine];
    engine.is_awaited |= tick_count_ - request.send_tick > 1;
    if (tick_count_ - request.send_tick <= kOverdueTickCount) continue;
    engine.overdue_requests.emplace(request.partition, id);
    if (request.engine == home_engines_[request.partition])
      hold_down_ticks_[request.partition] = tick_count_ + kHoldDownTickCount;
  }
  for (EngineIndex index = 0; index < engines_.size(); ++index) {
    Engine& engine = engines_[index];
    if (std::exchange(engine.has_answered, false) || (!engine.is_awaited && !engine.probe_time)) continue;
    ++engine.silent_tick_count;
    send_probe(index, {}, now);  // An engine that is only waiting for its books answers it.
  }
}

// Takes the first engine that answers and is not slow, in an order that starts on the gateway's machine and differs
// between gateways.
void RoutingPolicy::select_preferred_engine() {
  std::vector<EngineIndex> local_indices;
  std::vector<Duration> latencies;
  for (EngineIndex index = 0; index < engines_.size(); ++index) {
    if (engines_[index].is_local) local_indices.push_back(index);
    if (engines_[index].latency != 0) latencies.push_back(engines_[index].latency);
  }
  for (std::size_t offset = 0; offset < local_indices.size(); ++offset) {
    preferred_engine_ = local_indices[(gateway_index_ + offset) % local_indices.size()];
    if (!engines_[preferred_engine_].is_silent()) return;
  }
  std::ranges::sort(latencies);
  const Duration max_latency = latencies.empty() ? 0 : kLatencyTolerance * latencies[latencies.size() * 3 / 4];
  for (std::size_t offset = 0; offset < engines_.size(); ++offset) {
    preferred_engine_ = (gateway_index_ + offset) % engines_.size();
    if (!engines_[preferred_engine_].is_silent() && engines_[preferred_engine_].latency <= max_latency) return;
  }
}

// Returns the CPU time that one request saves if the preferred engine serves it.
Duration RoutingPolicy::estimate_benefit(PartitionId partition) const {
  const Engine& home = engines_[home_engines_[partition]];
  const Engine& preferred = engines_[preferred_engine_];
  if (preferred.is_local && home.is_local) return kSharedMessageBenefit;  // They wait for the same cores.
  const Duration remaining_latency = preferred.is_local ? 0 : kRemoteCopyLatencyRatio * preferred.latency;
  return kSharedMessageBenefit + std::max<Duration>(home.latency - remaining_latency, 0) / kWaitTimePerCpuTime;
}

void RoutingPolicy::report_demand(Timestamp now) {
  if (engines_[preferred_engine_].probe_time) return;
  std::vector<PartitionDemand> demands;
  for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
    const std::uint32_t request_count = std::exchange(request_counts_[partition], 0);
    if (request_count != 0 && home_engines_[partition] != preferred_engine_)
      demands.push_back({partition, request_count * estimate_benefit(partition)});
  }
  if (!demands.empty()) send_probe(preferred_engine_, demands, now);
}

// An engine that gets no requests because it was slow would otherwise count as slow for good.
void RoutingPolicy::refresh_oldest_latency(Timestamp now) {
  const auto get_sample_time = [](const Engine& engine) {
    return engine.latency == 0 || engine.probe_time ? kNever : engine.sample_time;
  };
  const auto oldest = std::ranges::min_element(engines_, {}, get_sample_time);
  if (tick_count_ % kSilenceTickCount == 0 && now - get_sample_time(*oldest) > kMaxSampleAge)
    send_probe(static_cast<EngineIndex>(oldest - engines_.begin()), {}, now);
}

}  // namespace lomond
