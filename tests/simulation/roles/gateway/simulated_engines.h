// Gateways with the real RoutingPolicy and CopyPolicy, and their engines, on a simulated network.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "base/hash.h"
#include "roles/engine/copy_policy.h"
#include "roles/gateway/routing/routing_policy.h"

namespace lomond {

// Gateway n shares a machine with engine n, if that exists. Each session has one request in flight.
// Each partition has one instrument, whose locate is its number.
class SimulatedEngines {
 public:
  static constexpr Duration kRestoreTime = 300 * kMillisecond;

  struct Engine {
    // Faults.
    Duration service_time = 150 * kMicrosecond;
    Timestamp pause_end_time = 0;
    Duration book_delay = 0;  // Delays its results, but not its answers to probes.

    std::uint64_t incarnation = 0;
    Timestamp idle_time = 0;
    std::uint64_t answer_count = 0;
  };

  struct Statistics {
    std::uint64_t step_count = 0;
    std::uint64_t remote_request_count = 0;
    std::uint64_t failover_count = 0;
    Duration longest_stall = 0;  // Includes the unfinished steps.
  };

  SimulatedEngines(Random& random, EngineIndex engine_count, std::uint32_t gateway_count)
      : engines(engine_count), random_(random) {
    for (std::uint32_t index = 0; index < gateway_count; ++index) gateways_.emplace_back(*this, index);
    add_slice();
  }

  Statistics run_for(Duration duration) {
    for (Engine& engine : engines) engine.answer_count = 0;
    for (const Timestamp end_time = now_ + duration; now_ < end_time;) {
      const auto event = events_.extract(events_.begin());
      now_ = event.key();
      event.mapped()();
    }
    for (const Gateway& gateway : gateways_) {
      for (const Session& session : gateway.sessions) record_stall(session);
    }
    return std::exchange(statistics_, {});
  }

  void pause_engine(EngineIndex index, Duration duration) { engines[index].pause_end_time = now_ + duration; }

  // The engine loses the messages in flight.
  void restart_engine(EngineIndex index, Duration downtime) {
    ++engines[index].incarnation;
    pause_engine(index, downtime);
    schedule_event(now_ + downtime, [this, index] {
      Engine& engine = engines[index];
      engine = {.incarnation = engine.incarnation + 1};
      for (Gateway& gateway : gateways_) gateway.policy.handle_connect(index, now_);
    });
  }

  std::vector<Engine> engines;
  bool has_copies = true;
  PartitionId busy_partition = 1;  // Has 40% of the requests.

 private:
  static constexpr std::uint32_t kSessionCount = 3;
  static constexpr PartitionId kUsedPartitionCount = 40;
  static constexpr std::uint32_t kChunkMessageCount = 500;

  struct Session {
    std::uint64_t step_index = 0;
    PartitionId partition = 0;
    Timestamp start_time = 0;
  };

  struct Gateway final : RoutingOutput {
    Gateway(SimulatedEngines& owner, std::uint32_t gateway_index)
        : cluster(owner), index(gateway_index), policy(owner.engines.size(), *this) {
      std::array<Listing, kUsedPartitionCount> listings;
      for (Locate locate = 0; locate < kUsedPartitionCount; ++locate) listings[locate].locate = locate;
      copy_policy.add_listings(listings);
      if (index < cluster.engines.size()) policy.set_engine_local(index, true);
      for (std::uint32_t session_index = 0; session_index < kSessionCount; ++session_index) start_step(session_index);
      advance_tick();
    }

    void advance_tick() {
      policy.advance_tick(cluster.now_);
      cluster.schedule_event(cluster.now_ + RoutingPolicy::kTickInterval, [this] { advance_tick(); });
    }

    void start_step(std::uint32_t session_index) {
      Session& session = sessions[session_index];
      session = {session.step_index + 1, cluster.draw_partition(), cluster.now_ + 5 * kMillisecond};
      cluster.schedule_event(session.start_time, [=, this] {
        const CopyDemand demand{session.partition, policy.estimate_benefit(session.partition, 1)};
        if (cluster.has_copies) copy_policy.add_demands({&demand, 1});
        const RequestOrigin origin{session.step_index, session_index};
        if (copy_policy.get_locates()[session.partition] &&
            copy_times.try_emplace(session.partition, cluster.now_ + kRestoreTime).first->second <= cluster.now_)
          return finish_step(origin);
        policy.start_request(origin, session.partition, cluster.now_);
      });
    }

    void finish_step(std::optional<RequestOrigin> origin) {
      if (!origin) return;
      ASSERT_EQ(origin->session_id, sessions[origin->request_index].step_index) << "a request has two answers";
      ++cluster.statistics_.step_count;
      cluster.record_stall(sessions[origin->request_index]);
      start_step(origin->request_index);
    }

    void send_request(EngineIndex engine_index, MatchRequestId id, RequestOrigin) override {
      Engine& engine = cluster.engines[engine_index];
      cluster.statistics_.remote_request_count += engine_index != index;
      send_message(engine_index, [=, this, &engine] {
        ++engine.answer_count;
        send_reply(engine_index, cluster.now_ + engine.book_delay,
                   [=, this] { finish_step(policy.handle_answer(engine_index, id, cluster.now_)); });
      });
    }

    void send_probe(EngineIndex engine_index) override {
      send_message(engine_index,
                   [=, this] { send_reply(engine_index, 0, [=, this] { policy.handle_probe_reply(engine_index); }); });
    }

    void start_failover(MatchRequestId id, RequestOrigin origin) override {
      ++cluster.statistics_.failover_count;
      const PartitionId partition = sessions[origin.request_index].partition;
      const Timestamp time = reload_times.try_emplace(partition, cluster.now_ + kRestoreTime).first->second;
      cluster.schedule_event(std::max(time, cluster.now_),
                             [=, this] { finish_step(policy.handle_failover_answer(id)); });
    }

    void send_message(EngineIndex engine_index, const std::function<void()>& handle_message) {
      deliver_message(engine_index, cluster.now_ + draw_delay(engine_index), [=, this] {
        Engine& engine = cluster.engines[engine_index];
        engine.idle_time = std::max({engine.idle_time, engine.pause_end_time, cluster.now_}) + engine.service_time;
        deliver_message(engine_index, engine.idle_time, handle_message);
      });
    }

    void send_reply(EngineIndex engine_index, Timestamp min_time, const std::function<void()>& handle_reply) {
      deliver_message(engine_index, std::max(min_time, cluster.now_) + draw_delay(engine_index), handle_reply);
    }

    void deliver_message(EngineIndex engine_index, Timestamp time, const std::function<void()>& handle_message) {
      const std::uint64_t& incarnation = cluster.engines[engine_index].incarnation;
      cluster.schedule_event(time, [&incarnation, expected = incarnation, handle_message] {
        if (incarnation == expected) handle_message();
      });
    }

    Duration draw_delay(EngineIndex engine_index) {
      return (engine_index == index ? 20 : 500 + static_cast<Duration>(cluster.random_.draw_below(600))) * kMicrosecond;
    }

    SimulatedEngines& cluster;
    const std::uint32_t index;
    RoutingPolicy policy;
    std::array<Session, kSessionCount> sessions;
    CopyPolicy copy_policy{kChunkMessageCount * kUsedPartitionCount};
    std::map<PartitionId, Timestamp> copy_times;    // When each copy is complete.
    std::map<PartitionId, Timestamp> reload_times;  // Likewise for failovers.
  };

  void schedule_event(Timestamp time, std::function<void()> event) { events_.emplace(time, std::move(event)); }

  void record_stall(const Session& session) {
    statistics_.longest_stall = std::max(statistics_.longest_stall, now_ - session.start_time);
  }

  PartitionId draw_partition() {
    return random_.draw_boolean(0.4) ? busy_partition : random_.draw_below(kUsedPartitionCount);
  }

  void add_slice() {
    ++slice_index_;
    for (Gateway& gateway : gateways_) {
      gateway.copy_policy.advance_to_slice(slice_index_);
      std::erase_if(gateway.copy_times,
                    [&](const auto& copy) { return !gateway.copy_policy.get_locates()[copy.first]; });
    }
    schedule_event(now_ + 200 * kMillisecond, [this] { add_slice(); });
  }

  Random& random_;
  Timestamp now_ = 0;
  std::multimap<Timestamp, std::function<void()>> events_;
  std::deque<Gateway> gateways_;
  SliceIndex slice_index_ = 0;
  Statistics statistics_;
};

}  // namespace lomond
