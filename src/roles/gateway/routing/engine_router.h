// Runs sessions' exchanges on one thread of a gateway. A request is matched at once if the gateway's engine copy has
// its image, and otherwise goes to the engine of its partition.
#pragma once

#include <queue>

#include "adapters/session/venue_exchange.h"
#include "base/counters.h"
#include "io/network/wait_monitor.h"
#include "roles/engine/engine_copy.h"
#include "roles/gateway/routing/routing_policy.h"

namespace lomond {

class EngineRouter;

// One session's exchanges. Destroying it cancels the current one.
class RoutedSession {
 public:
  // Receives nullptr and the matcher's reason if a request of the exchange is invalid. It must not destroy the session.
  using ReplyHandler = std::function<void(const ExchangeReply* reply, std::string_view error)>;

  RoutedSession(EngineRouter& router, ReplyHandler on_reply);
  RoutedSession(const RoutedSession&) = delete;
  RoutedSession& operator=(const RoutedSession&) = delete;
  ~RoutedSession();

  // Has the engine copy build the session's instruments before their first requests, which then wait for no restore.
  void copy_all_instruments() { copies_all_instruments_ = true; }
  // Completes an exchange that has begun. on_reply may be called before this returns. It survives engine failures.
  void run_exchange(VenueExchange& exchange);

 private:
  friend class EngineRouter;

  void advance_exchange();
  void enter_slice(SliceIndex index);
  // Returns false if the exchange has failed, or must continue in a later turn.
  bool start_requests();
  // Returns false if the exchange has failed.
  bool match_request(ByteSpan image, std::size_t index);
  void finish_request();
  void fail_exchange(std::string_view error);

  EngineRouter& router_;
  VenueExchange* exchange_ = nullptr;
  std::span<MatchRequest> requests_;  // Of the current round.
  std::span<MatchResult> results_;
  std::size_t started_count_ = 0;
  std::size_t pending_count_ = 0;  // Of the started requests.
  std::size_t turn_size_ = 0;      // The requests and commands that were matched in this turn.
  bool is_bulk_ = false;
  std::uint32_t slice_request_count_ = 0;
  std::shared_ptr<const SharedSlice> slice_;  // Null outside the copy's windows.
  const ReplyHandler on_reply_;
  std::optional<WindowMembership> membership_;
  bool copies_all_instruments_ = false;
  std::size_t copied_listing_count_ = 0;  // In the current window.
  const std::uint64_t id_;
  bool is_awaiting_turn_ = false;
  long x_count_ = 0, x_interval_ = 0, x_time_ = 0;
};

class EngineRouter final : private RoutingOutput {
 public:
  EngineRouter(EventLoop& loop, const ClusterDirectory& directory, std::uint32_t gateway_index, EngineCopy& copy);

  // Requires consecutive manifests from slice 0.
  void add_manifest(const SliceManifest& manifest);
  const Catalog& get_catalog() const { return catalog_; }

 private:
  friend class RoutedSession;

  struct EngineLink {
    WaitMonitor monitor;
    ChannelClient channel;

    EngineLink(EngineRouter& router, EngineIndex index, const EndpointResolver& resolve_engine);
  };

  void send_request(EngineIndex engine, MatchRequestId id, RequestOrigin origin) override;
  void send_probe(EngineIndex engine) override;
  void start_failover(MatchRequestId id, RequestOrigin origin) override;
  // Connects on first use, so that a gateway has connections only to the engines that it needs.
  ChannelClient& get_channel(EngineIndex index);
  void handle_frame(EngineIndex engine, ByteSpan frame);
  // Lets the session continue after those that already wait, and after the loop has polled again.
  void queue_turn(RoutedSession& session);
  void run_next_turn();
  void report_demands();
  void advance_tick();

  EventLoop& loop_;
  const ClusterDirectory& directory_;
  const EndpointResolver resolve_gateway_;
  EngineCopy& copy_;
  Catalog catalog_;
  RoutingPolicy policy_;
  Timer tick_timer_;
  Timer turn_timer_;
  long x_yield_time_ = 0; std::priority_queue<std::pair<long, std::uint64_t>, std::vector<std::pair<long, std::uint64_t>>, std::greater<>> x_queue_;
  std::vector<std::unique_ptr<EngineLink>> engines_;
  boost::unordered_flat_map<std::uint64_t, RoutedSession*> sessions_;
  std::vector<std::uint64_t> manifest_waiter_ids_;
  std::uint64_t last_session_id_ = 0;
  std::uint64_t round_count_ = 0;
  // Since the last report_demands.
  std::array<std::vector<CopyDemand>, kMaxCopyWindowCount> demands_;
  std::uint64_t request_count_ = 0;
  Counter& total_request_count_ = get_counter("match_requests");
  Counter& engine_request_count_ = get_counter("engine_match_requests");
  Counter& remote_request_count_ = get_counter("remote_match_requests");
  Counter& failover_count_ = get_counter("failover_match_requests");
};

}  // namespace lomond
