// Chooses the engine for each match request of a gateway, as a state machine without I/O.
// docs/internals/architecture.md has the rules, and journal/decisions/engine-routing.md the reasons.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "roles/engine/match_protocol.h"

namespace lomond {

// Identifies a request to the policy's owner.
struct RequestOrigin {
  std::uint64_t exchange_id = 0;
  std::uint32_t request_index = 0;
};

// A message is lost if the engine is not connected. Neither member may call the policy.
class RoutingOutput {
 public:
  virtual ~RoutingOutput() = default;

  virtual void send_request(EngineIndex engine, MatchRequestId id, RequestOrigin origin, bool is_failover) = 0;
  virtual void send_probe(EngineIndex engine, const std::vector<PartitionDemand>& demands) = 0;
};

class RoutingPolicy {
 public:
  // Timeouts count ticks, so that a pause of the gateway itself does not expire them.
  static constexpr Duration kTickInterval = 100 * kMillisecond;
  // An engine that answers nothing for this long, not even a probe, is avoided. TCP resends a packet after 200 ms.
  static constexpr std::uint32_t kSilenceTickCount = 5;
  // An engine that leaves a request unanswered for this long is avoided for its partition. Restoring books is faster.
  static constexpr std::uint32_t kOverdueTickCount = 10;

  RoutingPolicy(EngineIndex engine_count, std::uint32_t gateway_index, RoutingOutput& output);

  // Says whether the engine is on the gateway's machine. It takes effect at the next tick.
  void set_engine_local(EngineIndex index, bool is_local) { engines_[index].is_local = is_local; }
  bool is_engine_local(EngineIndex index) const { return engines_[index].is_local; }
  void start_request(RequestOrigin origin, PartitionId partition, Timestamp now);
  void cancel_requests(std::uint64_t exchange_id);

  void handle_connect(EngineIndex index, Timestamp now);
  // Takes a result or an error. Returns nullopt if the request is already answered or cancelled.
  std::optional<RequestOrigin> handle_answer(EngineIndex index, MatchRequestId id, Timestamp now);
  void handle_not_held(EngineIndex index, MatchRequestId id, Timestamp now);
  void handle_status(EngineIndex index, std::span<const PartitionId> copied_partitions, Timestamp now);
  // Returns whether another tick is needed, even without a further request.
  bool advance_tick(Timestamp now);

  // Returns whether the last tick found a request that has waited for the engine since before the previous tick.
  bool is_waiting_for(EngineIndex index) const { return engines_[index].is_awaited; }

 private:
  struct Request {
    RequestOrigin origin;
    PartitionId partition = 0;
    EngineIndex engine = 0;
    std::uint32_t send_tick = 0;
    Timestamp send_time = 0;
  };

  struct Engine {
    bool is_local = false;
    bool has_answered = false;  // Since the last tick.
    bool is_awaited = false;
    std::uint32_t silent_tick_count = 0;
    Duration latency = 0;  // A moving average; 0 until the first answer.
    Timestamp sample_time = -kNever;
    std::optional<Timestamp> probe_time;  // Of the unanswered probe.
    PartitionSet copied_partitions;
    std::map<PartitionId, MatchRequestId> overdue_requests;  // One of each partition, until this engine answers it.

    bool is_silent() const { return silent_tick_count >= kSilenceTickCount; }
    void record_reply(MatchRequestId id);
    void add_latency_sample(Timestamp send_time, Timestamp now);
  };

  struct Route {
    EngineIndex engine = 0;
    bool is_failover = false;
  };

  bool can_serve(EngineIndex index, PartitionId partition) const;
  Route find_route(PartitionId partition) const;
  Route find_failover_route(PartitionId partition) const;
  void send_request(MatchRequestId id, Request& request, Route route, Timestamp now);
  void send_probe(EngineIndex index, const std::vector<PartitionDemand>& demands, Timestamp now);
  void detect_failures(Timestamp now);
  void select_preferred_engine();
  Duration estimate_benefit(PartitionId partition) const;
  void report_demand(Timestamp now);
  void refresh_oldest_latency(Timestamp now);

  const std::uint32_t gateway_index_;
  RoutingOutput& output_;
  std::vector<Engine> engines_;
  std::array<std::uint16_t, kPartitionCount> home_engines_{};
  std::array<std::uint32_t, kPartitionCount> request_counts_{};   // Since the last report of the demand.
  std::array<std::uint32_t, kPartitionCount> hold_down_ticks_{};  // The home engine is avoided until then.
  EngineIndex preferred_engine_ = 0;
  boost::unordered_flat_map<MatchRequestId, Request> requests_;
  MatchRequestId last_id_ = 0;
  MatchRequestId last_id_at_tick_ = 0;
  std::uint32_t tick_count_ = 0;
};

}  // namespace lomond
