// Runs sessions' exchanges at a gateway, by sending each match request to the engine that a RoutingPolicy chooses.
#pragma once

#include "adapters/session/venue_exchange.h"
#include "base/counters.h"
#include "cluster/supervisor/node_table.h"
#include "io/wait_monitor.h"
#include "roles/gateway/routing/routing_policy.h"

namespace lomond {

class EngineRouter final : private RoutingOutput {
 public:
  using ExchangeId = std::uint64_t;
  // Receives nullptr and an engine's reason if a request of the exchange is invalid.
  using ReplyHandler = std::function<void(const ExchangeReply* reply, std::string_view error)>;

  EngineRouter(EventLoop& loop, const ClusterDirectory& directory, std::uint32_t gateway_index);

  // Requires consecutive manifests from slice 0.
  void add_manifest(const SliceManifest& manifest);
  // Completes an exchange that has begun. on_reply may be called before this returns. It survives engine failures.
  ExchangeId run_exchange(VenueExchange& exchange, ReplyHandler on_reply);
  // Does nothing if the exchange has ended.
  void cancel_exchange(ExchangeId exchange_id);
  const Catalog& get_catalog() const { return catalog_; }

 private:
  struct Job {
    VenueExchange* exchange = nullptr;
    ReplyHandler on_reply;
    std::span<MatchRequest> requests;  // Of the current round.
    std::span<MatchResult> results;
    std::size_t pending_count = 0;  // 0 while the job waits for a manifest.
    bool is_bulk = false;
  };

  struct EngineLink {
    WaitMonitor monitor;
    ChannelClient channel;

    EngineLink(EngineRouter& router, EngineIndex index, const EndpointResolver& resolve_engine);
  };

  void send_request(EngineIndex engine, MatchRequestId id, RequestOrigin origin, bool is_failover) override;
  void send_probe(EngineIndex engine, const std::vector<PartitionDemand>& demands) override;
  // Connects on first use, so that a gateway has connections only to the engines that it needs.
  ChannelClient& get_channel(EngineIndex index);
  void advance_job(ExchangeId id, Job& job);
  void finish_job(ExchangeId id, const ExchangeReply* reply, std::string_view error = {});
  void handle_frame(EngineIndex engine, ByteSpan frame);
  void advance_tick();

  EventLoop& loop_;
  const ClusterDirectory& directory_;
  const EndpointResolver resolve_gateway_;
  Catalog catalog_;
  RoutingPolicy policy_;
  Timer tick_timer_;
  std::vector<std::unique_ptr<EngineLink>> engines_;
  boost::unordered_flat_map<ExchangeId, Job> jobs_;
  ExchangeId last_id_ = 0;
  Counter& request_count_ = get_counter("match_requests");
  Counter& remote_request_count_ = get_counter("remote_match_requests");
  Counter& failover_count_ = get_counter("failover_match_requests");
};

}  // namespace lomond
