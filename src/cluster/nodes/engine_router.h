// Runs sessions' exchanges at a gateway, by sending each match request to the engine that owns its instrument.
#pragma once

#include "adapters/session/venue_exchange.h"
#include "cluster/control/node_table.h"
#include "feed/manifest.h"

namespace lomond {

class EngineRouter {
 public:
  using ExchangeId = std::uint64_t;
  // Receives nullptr if the engines no longer hold a slice that the exchange needs.
  using ReplyHandler = std::function<void(const ExchangeReply*)>;

  // Starts a thread that follows the feed's manifests, so the router must live as long as the process.
  EngineRouter(EventLoop& loop, const ClusterDirectory& directory);

  // Completes an exchange that has begun. on_reply may be called before this returns. It survives engine restarts.
  ExchangeId run_exchange(VenueExchange& exchange, ReplyHandler on_reply);
  // Does nothing if the exchange has ended.
  void cancel_exchange(ExchangeId exchange_id) { jobs_.erase(exchange_id); }
  const Catalog& get_catalog() const { return catalog_; }

 private:
  struct Job {
    VenueExchange* exchange = nullptr;
    ReplyHandler on_reply;
    std::vector<bool> is_pending;   // By request index.
    std::size_t pending_count = 0;  // 0 while the job waits for a manifest.
  };

  // Connects on first use, so that a gateway has connections only to the engines of its sessions' instruments.
  ChannelClient& get_engine(std::uint32_t index);
  void advance_job(ExchangeId id);
  void finish_job(ExchangeId id, const ExchangeReply* reply);
  void send_requests(ExchangeId id, const Job& job, const ChannelClient* only_engine);
  void handle_result(ByteSpan frame);
  void add_manifest(const SliceManifest& manifest);

  EventLoop& loop_;
  const ClusterDirectory& directory_;
  Catalog catalog_;
  std::vector<std::unique_ptr<ChannelClient>> engines_;
  std::map<ExchangeId, Job> jobs_;
  ExchangeId last_id_ = 0;
};

}  // namespace lomond
