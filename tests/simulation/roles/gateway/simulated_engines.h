// Gateways with the real RoutingPolicy and engines with the real CopyPolicy, on a simulated network.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "base/hash.h"
#include "feed/feed_config.h"
#include "roles/engine/copy_policy.h"
#include "roles/gateway/routing/routing_policy.h"

namespace lomond {

// Gateway n shares a machine with engine n, if that exists. Each session has one request in flight.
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
    PartitionSet home_partitions;
    CopyPolicy copy_policy;
    std::map<PartitionId, Timestamp> copy_times;  // When each copy is complete.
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
    for (EngineIndex index = 0; index < engine_count; ++index)
      engines[index].home_partitions = get_engine_partitions(index, engine_count);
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

  // The engine loses its copies and the messages in flight.
  void restart_engine(EngineIndex index, Duration downtime) {
    ++engines[index].incarnation;
    pause_engine(index, downtime);
    schedule_event(now_ + downtime, [this, index] {
      Engine& engine = engines[index];
      engine = {.incarnation = engine.incarnation + 1, .home_partitions = engine.home_partitions};
      for (Gateway& gateway : gateways_) gateway.policy.handle_connect(index, now_);
    });
  }

  std::vector<Engine> engines;
  PartitionId busy_partition = 1;  // Has 40% of the requests.

 private:
  static constexpr std::uint32_t kSessionCount = 3;
  static constexpr PartitionId kUsedPartitionCount = 40;

  struct Session {
    std::uint64_t exchange_id = 0;
    Timestamp start_time = 0;
  };

  struct Gateway final : RoutingOutput {
    Gateway(SimulatedEngines& owner, std::uint32_t gateway_index)
        : cluster(owner), index(gateway_index), policy(owner.engines.size(), gateway_index, *this) {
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
      session = {session.exchange_id + 1, cluster.now_ + 5 * kMillisecond};
      cluster.schedule_event(session.start_time, [=, this] {
        policy.start_request({session.exchange_id, session_index}, cluster.draw_partition(), cluster.now_);
      });
    }

    void handle_answer(EngineIndex engine, MatchRequestId id) {
      const auto origin = policy.handle_answer(engine, id, cluster.now_);
      if (!origin) return;
      ASSERT_EQ(origin->exchange_id, sessions[origin->request_index].exchange_id) << "a request has two answers";
      ++cluster.statistics_.step_count;
      ++cluster.engines[engine].answer_count;
      cluster.record_stall(sessions[origin->request_index]);
      start_step(origin->request_index);
    }

    void send_request(EngineIndex engine_index, MatchRequestId id, RequestOrigin, bool is_failover) override {
      Engine& engine = cluster.engines[engine_index];
      const PartitionId partition = partitions.try_emplace(id, cluster.last_partition_).first->second;
      cluster.statistics_.remote_request_count += engine_index != index;
      cluster.statistics_.failover_count += is_failover;
      send_message(engine_index, [=, this, &engine] {
        if (is_failover) engine.copy_policy.require_partition(partition);
        cluster.update_copies(engine);
        const bool is_home = engine.home_partitions[partition];
        if (!is_home && !engine.copy_times.contains(partition)) {
          send_reply(engine_index, 0, [=, this] { policy.handle_not_held(engine_index, id, cluster.now_); });
        } else {
          send_reply(engine_index,
                     std::max(cluster.now_ + engine.book_delay, is_home ? 0 : engine.copy_times[partition]),
                     [=, this] { handle_answer(engine_index, id); });
        }
      });
    }

    void send_probe(EngineIndex engine_index, const std::vector<PartitionDemand>& demands) override {
      send_message(engine_index, [=, this, &engine = cluster.engines[engine_index]] {
        for (const PartitionDemand& demand : demands) engine.copy_policy.add_demand(demand);
        cluster.update_copies(engine);
        std::vector<PartitionId> copies;
        for (const auto& [partition, time] : engine.copy_times) {
          if (time <= cluster.now_) copies.push_back(partition);
        }
        send_reply(engine_index, 0, [=, this] { policy.handle_status(engine_index, copies, cluster.now_); });
      });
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
    boost::unordered_flat_map<MatchRequestId, PartitionId> partitions;
  };

  void schedule_event(Timestamp time, std::function<void()> event) { events_.emplace(time, std::move(event)); }

  void record_stall(const Session& session) {
    statistics_.longest_stall = std::max(statistics_.longest_stall, now_ - session.start_time);
  }

  PartitionId draw_partition() {
    return last_partition_ = random_.draw_boolean(0.4) ? busy_partition : random_.draw_below(kUsedPartitionCount);
  }

  void update_copies(Engine& engine) const {
    for (PartitionId partition = 0; partition < kUsedPartitionCount; ++partition) {
      if (engine.copy_policy.get_partitions()[partition]) engine.copy_times.try_emplace(partition, now_ + kRestoreTime);
    }
  }

  void add_slice() {
    std::vector<ChunkInfo> chunks;
    for (PartitionId partition = 0; partition < kUsedPartitionCount; ++partition)
      chunks.push_back({.partition = partition, .message_count = 500});
    for (Engine& engine : engines) {
      engine.copy_policy.add_slice(chunks);
      std::erase_if(engine.copy_times,
                    [&](const auto& copy) { return !engine.copy_policy.get_partitions()[copy.first]; });
    }
    schedule_event(now_ + 200 * kMillisecond, [this] { add_slice(); });
  }

  Random& random_;
  Timestamp now_ = 0;
  std::multimap<Timestamp, std::function<void()>> events_;
  std::deque<Gateway> gateways_;
  PartitionId last_partition_ = 0;
  Statistics statistics_;
};

}  // namespace lomond
