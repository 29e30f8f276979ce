// Tracks the match requests that a gateway's engine copy cannot answer, as a state machine without I/O.
// docs/internals/architecture.md has the rules, and journal/decisions/gateway-copies.md the reasons.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "roles/engine/match_protocol.h"

namespace lomond {

// Identifies a request to the policy's owner.
struct RequestOrigin {
  std::uint64_t session_id = 0;
  std::uint32_t request_index = 0;
};

// A message is lost if the engine is not connected. No member may call the policy.
class RoutingOutput {
 public:
  virtual ~RoutingOutput() = default;

  virtual void send_request(EngineIndex engine, MatchRequestId id, RequestOrigin origin) = 0;
  virtual void send_probe(EngineIndex engine) = 0;
  // Has the gateway's engine copy build the request's image, and then calls handle_failover_answer.
  virtual void start_failover(MatchRequestId id, RequestOrigin origin) = 0;
};

class RoutingPolicy {
 public:
  // Timeouts count ticks, so that a pause of the gateway itself does not expire them.
  static constexpr Duration kTickInterval = 100 * kMillisecond;
  // An engine that answers nothing for this long, not even a probe, is avoided. TCP resends a packet after 200 ms.
  static constexpr std::uint32_t kSilenceTickCount = 5;
  // An engine that leaves a request unanswered for this long is avoided for its partition. Restoring books is faster.
  static constexpr std::uint32_t kOverdueTickCount = 10;

  RoutingPolicy(EngineIndex engine_count, RoutingOutput& output);

  // Says whether the engine is on the gateway's machine.
  void set_engine_local(EngineIndex index, bool is_local) { engines_[index].is_local = is_local; }
  bool is_engine_local(EngineIndex index) const { return engines_[index].is_local; }
  // Returns the CPU time that a copy of an instrument of the partition saves for one of request_count simultaneous
  // requests.
  Duration estimate_benefit(PartitionId partition, std::size_t request_count) const;
  void start_request(RequestOrigin origin, PartitionId partition, Timestamp now);
  void cancel_requests(std::uint64_t session_id);

  void handle_connect(EngineIndex index, Timestamp now);
  // These two take a result or an error. They return nullopt if the request is already answered or cancelled.
  std::optional<RequestOrigin> handle_answer(EngineIndex index, MatchRequestId id, Timestamp now);
  std::optional<RequestOrigin> handle_failover_answer(MatchRequestId id);
  void handle_not_held(EngineIndex index, MatchRequestId id);
  void handle_probe_reply(EngineIndex index);
  // Returns whether another tick is needed, even without a further request.
  bool advance_tick(Timestamp now);

  // Returns whether the last tick found a request that has waited for the engine since before the previous tick.
  bool is_waiting_for(EngineIndex index) const { return engines_[index].is_awaited; }

 private:
  struct Request {
    RequestOrigin origin;
    PartitionId partition = 0;
    bool is_sent = false;  // On the engine's current connection.
    bool is_failed_over = false;
    std::uint32_t send_tick = 0;
    Timestamp send_time = 0;
  };

  struct Engine {
    bool is_local = false;
    bool has_answered = false;  // Since the last tick.
    bool is_awaited = false;
    bool is_probed = false;
    std::uint32_t silent_tick_count = 0;
    Duration latency = 0;                                    // A moving average; 0 until the first answer.
    std::map<PartitionId, MatchRequestId> overdue_requests;  // One of each partition, until the engine answers it.

    void record_reply(MatchRequestId id);
  };

  bool can_serve(PartitionId partition) const;
  void route_request(MatchRequestId id, Request& request, Timestamp now);
  void detect_failures();

  RoutingOutput& output_;
  std::vector<Engine> engines_;
  std::array<std::uint16_t, kPartitionCount> home_engines_{};
  std::array<std::uint32_t, kPartitionCount> hold_down_ticks_{};  // The engine is avoided until then.
  boost::unordered_flat_map<MatchRequestId, Request> requests_;
  MatchRequestId last_id_ = 0;
  std::uint32_t tick_count_ = 0;
};

}  // namespace lomond
