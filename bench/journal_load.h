// The reference night's traffic to one journal group: relayed commits, the feed, and the readers of both.
#pragma once

#include <deque>
#include <thread>

#include "journal/client/journal_connections.h"
#include "journal/client/stream_writer.h"
#include "journal/writer_epoch.h"
#include "tests/unit/journal/replica_processes.h"

namespace lomond {

class NightLoad {
 public:
  explicit NightLoad(const ReplicaProcesses& replicas) : replicas_(replicas) {
    for (int index = 0; index < kRelayCount; ++index) threads_.emplace_back([=, this] { run_relay(index); });
    threads_.emplace_back([this] { write_feed(); });
    for (int index = 0; index < kEngineCount; ++index)
      threads_.emplace_back([=, this] { read_feed(index, kEngineCount); });
    for (int index = 0; index < kHostCount; ++index) threads_.emplace_back([this] { read_feed(0, 1); });
    for (int index = 0; index < kFollowerCount; ++index) threads_.emplace_back([=, this] { follow_session(index); });
    sleep_for(kSecond);
    commit_count_ = 0;
  }
  ~NightLoad() { is_stopping_ = true; }

  std::size_t get_commit_count() const { return commit_count_; }

 private:
  using StreamWriter = journal::StreamWriter;

  static constexpr int kRelayCount = 3;
  static constexpr int kSessionCount = 1100;
  static constexpr Duration kCommitPeriod = kRelayCount * kSecond / 80'000;  // Of each relay.
  static constexpr int kFollowerCount = 300;
  static constexpr Duration kFollowerPause = 500 * kMillisecond;
  static constexpr int kFeedStreamCount = 257;
  static constexpr std::size_t kChunkSize = 20'000;
  static constexpr Duration kSlicePeriod = 250 * kMillisecond;
  static constexpr int kEngineCount = 40;
  static constexpr int kHostCount = 2;

  static std::string get_session_stream(int index) { return fmt::format("load/live/strategy-{}", index); }
  static std::string get_feed_stream(int index) { return fmt::format("load/partition-{}", index); }

  void run_relay(int relay_index) {
    journal::JournalConnections connections(replicas_.get_address(), 0);
    journal::GroupClient& group = connections.get_client(0);
    std::deque<StreamWriter> writers;
    for (int index = relay_index; index < kSessionCount; index += kRelayCount) {
      const std::string stream = get_session_stream(index);
      writers.emplace_back(group, stream, false, journal::choose_epoch_number(), StreamWriter::Owner::kWriter);
    }
    const auto is_idle = [](const StreamWriter& writer) {
      return writer.get_phase() == StreamWriter::Phase::kWriting && writer.is_committed();
    };
    const auto wait_until_idle = [&] {
      while (!std::ranges::all_of(writers, is_idle)) connections.run_loop(kNever);
    };
    wait_until_idle();
    Random random(relay_index);
    std::array<std::uint8_t, 300> record{};
    for (Timestamp due_time = get_monotonic_time(); !is_stopping_; connections.run_loop(due_time)) {
      for (const Timestamp now = get_monotonic_time(); due_time < now; due_time += kCommitPeriod) {
        // Low indices are far busier than the rest.
        StreamWriter& writer = writers[random.draw_below(1 + random.draw_below(writers.size()))];
        if (!is_idle(writer)) continue;
        for (std::uint8_t& byte : std::span(record).first(40)) byte = random.draw_bits();
        writer.append_record(ByteSpan(record).first(100 + random.draw_below(200)));
        ++commit_count_;
      }
      group.send_round();
    }
    wait_until_idle();
    for (StreamWriter& writer : writers) writer.append_seal();
    group.send_round();
    wait_until_idle();
  }

  void write_feed() {
    const auto store = replicas_.connect();
    std::deque<std::unique_ptr<RecordSink>> sinks;
    for (int index = 0; index < kFeedStreamCount; ++index) {
      sinks.push_back(store->start_opening_sink(get_feed_stream(index), StreamClass::kBulk));
    }
    const Bytes chunk(kChunkSize);
    for (Timestamp due_time = get_monotonic_time(); !is_stopping_; due_time += kSlicePeriod) {
      sleep_for(due_time - get_monotonic_time());
      for (const auto& sink : sinks) sink->append_record(chunk);
      for (const auto& sink : sinks) sink->wait_for_commit();
    }
    for (const auto& sink : sinks) sink->seal_stream();
  }

  void read_feed(int first_index, int stride) const {
    const auto store = replicas_.connect();
    std::deque<std::unique_ptr<RecordSource>> sources;
    for (int index = first_index; index < kFeedStreamCount; index += stride) {
      sources.push_back(store->open_source(get_feed_stream(index), 0, ReadMode::kFollow));
    }
    while (!sources.empty()) std::erase_if(sources, [](const auto& source) { return !source->read_record(); });
  }

  // Pauses once it has caught up, as a replay does.
  void follow_session(int index) const {
    const auto store = replicas_.connect();
    const auto source = store->open_source(get_session_stream(index), 0, ReadMode::kFollow);
    for (Timestamp time = get_monotonic_time(); !is_stopping_ && source->read_record(); time = get_monotonic_time()) {
      if (get_monotonic_time() - time > 15 * kMillisecond) sleep_for(kFollowerPause);
    }
  }

  const ReplicaProcesses& replicas_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<std::size_t> commit_count_ = 0;
  std::vector<std::jthread> threads_;  // Last, because they use the other members.
};

}  // namespace lomond
