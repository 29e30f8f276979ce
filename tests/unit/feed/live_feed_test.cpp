// The live feed over real sockets.
#include <gtest/gtest.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <future>
#include <numeric>

#include "base/counters.h"
#include "feed/glimpse/glimpse_client.h"
#include "feed/moldudp64/feed_client.h"
#include "feed/moldudp64/feed_server.h"
#include "feed/sequencer/sequencer.h"
#include "feed/storage/sequenced_tape_reader.h"
#include "feed/storage/slice_builder.h"
#include "protocol/itch.h"
#include "test_tape.h"
#include "tests/support/memory_store.h"

namespace lomond {
namespace {

// A stand-in for a snapshot that shows the arguments of write_snapshot.
Bytes make_snapshot(PartitionId partition, SliceIndex slice, Timestamp time) {
  Bytes chunk;
  itch::append_order_delete(chunk, time << 16, partition, slice);
  return chunk;
}

// A FeedServer on its own thread. Its sockets outlive restarts, as they do under the supervisor.
class TestEngine {
 public:
  TestEngine(const FeedNetwork& network, std::uint32_t index, const std::vector<TestSlice>& slices)
      : config_{network,      index, {}, {}, [](const auto&, const auto& password) { return password == "secret"; },
                make_snapshot},
        slices_(slices) {
    restart_server(0);
  }

  ~TestEngine() {
    loop_.post_callback([this] { is_stopping_ = true; });
  }

  void restart_server(SliceIndex base) {
    loop_.post_callback([=, this] {
      const auto duplicate = [](const FileDescriptor& socket) { return FileDescriptor(dup(socket.get())); };
      server_.emplace(loop_, FeedServerSockets{duplicate(control_), duplicate(rerequest_), duplicate(glimpse_)},
                      config_, make_catalog(slices_, base));
      published_count_ = base;
    });
  }

  void move_window(SliceIndex base) {
    loop_.post_callback([=, this] {
      for (; published_count_ < std::min(base + 3, slices_.size()); ++published_count_) {
        server_->publish_slice(slices_[published_count_].manifest, slices_[published_count_].chunks);
      }
      server_->release_slices(base);
    });
  }

  Endpoint get_feed_endpoint() const { return get_local_endpoint(control_.get()); }
  Endpoint get_glimpse_endpoint() const { return get_local_endpoint(glimpse_.get()); }

 private:
  FeedServerConfig config_;
  const std::vector<TestSlice>& slices_;
  // An address of its own keeps the UDP port free.
  FileDescriptor control_ = listen_tcp({.address = INADDR_LOOPBACK + 77});
  FileDescriptor rerequest_ = bind_udp(get_feed_endpoint());
  FileDescriptor glimpse_ = listen_tcp({});
  EventLoop loop_;
  std::optional<FeedServer> server_;
  SliceIndex published_count_ = 0;
  bool is_stopping_ = false;
  std::jthread thread_{[this] {
    while (!is_stopping_) loop_.run_once();
  }};
};

class LiveFeedTest : public testing::Test {
 protected:
  void start_engines(Duration tick_duration = 0) {
    const Bytes tape = generate_test_tape(30'000, 6);
    slices_ = cut_tape(tape, {.slice_messages = 3000, .tick_duration = tick_duration});
    run_sequencer(store_,
                  {.tape_path = TapeFile(tape).get_path(), .slice_messages = 3000, .tick_duration = tick_duration});
    while (engines_.size() < network_.engine_count) engines_.emplace_back(network_, engines_.size(), slices_);
  }

  FeedClientConfig make_client_config(SliceIndex first_slice = 0) {
    return {.network = network_,
            .resolve_engine = [this](std::uint32_t index) { return engines_[index].get_feed_endpoint(); },
            .first_slice = first_slice,
            .faults = {.loss = 0.3, .duplication = 0.1, .reordering = 0.1},
            .on_gap = [this](const RecoveredGap&) { ++gap_count_; }};
  }

  void check_delivery_across_a_restart() {
    start_engines();
    FeedClient client(store_, make_client_config());
    for (SliceIndex index = 0; index < slices_.size(); ++index) {
      if (index == 4) engines_[1].restart_server(index);
      for (TestEngine& engine : engines_) engine.move_window(index);
      ASSERT_TRUE(read_sequenced_slice(client) == merge_chunks(*slices_[index].chunks)) << index;
    }
    EXPECT_FALSE(read_sequenced_slice(client));
    EXPECT_GT(gap_count_, 0);
    EXPECT_GT(get_counter("packets_dropped"), 0U);
    EXPECT_GT(get_counter("gap_requests"), 2 * get_counter("tcp_replays"));
  }

  FeedNetwork network_{.run_tag = "RUN", .engine_count = 2};
  MemoryStore store_;
  std::vector<TestSlice> slices_;
  std::atomic<Timestamp> tape_time_ = 0;
  std::deque<TestEngine> engines_;
  int gap_count_ = 0;
};

TEST_F(LiveFeedTest, DeliversByLossyUnicast) { check_delivery_across_a_restart(); }

TEST_F(LiveFeedTest, DeliversByLossyMulticast) {
  // A network namespace belongs to one thread and the threads that it starts.
  std::jthread([this] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "cannot create a network namespace";
    ifreq loopback{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
    ASSERT_EQ(ioctl(FileDescriptor(socket(AF_INET, SOCK_DGRAM, 0)).get(), SIOCSIFFLAGS, &loopback), 0);
    network_.multicast = {.first_group = {0xEFC0'0001, 30001}, .ttl = 0};
    check_delivery_across_a_restart();
  });
}

TEST_F(LiveFeedTest, FailsOnlyThePartitionsThatAreNoLongerHeld) {
  start_engines();
  engines_[0].move_window(2);
  engines_[1].move_window(3);
  FeedClient client(store_, make_client_config(2));
  SliceBuilder builder(store_, client, {.selection = {.is_all = true}, .first_slice = 2});
  ImageMemory memory;
  const BuiltSlice slice = builder.build_slice(memory.get_allocator()).value();
  ASSERT_EQ(slice.failures.size(), 3U);
  EXPECT_TRUE(slice.failures[0].message.ends_with("feed session 0000RUN001: the engine no longer holds them"));
  for (PartitionId partition = 1; partition <= 6; ++partition) {
    EXPECT_EQ(slice.view.partitions[partition].empty(), partition % 2 == 1) << partition;
  }
  EXPECT_EQ(builder.build_slice(memory.get_allocator()).value().failures.size(), 3U);
}

TEST_F(LiveFeedTest, BuildsNoExcludedPartition) {
  start_engines();
  for (TestEngine& engine : engines_) engine.move_window(2);
  FeedClient client(store_, make_client_config(2));
  SliceBuilder builder(
      store_, client,
      {.selection = {.is_all = true}, .excluded_partitions = get_engine_partitions(0, 2), .first_slice = 2});
  ImageMemory memory;
  const BuiltSlice slice = builder.build_slice(memory.get_allocator()).value();
  for (PartitionId partition = 0; partition <= 6; ++partition) {
    EXPECT_EQ(slice.view.partitions[partition].empty(), partition % 2 == 0) << partition;
  }
}

TEST_F(LiveFeedTest, YieldsOneSlicePerTickFromAJournalSlice) {
  network_.pacing = {[this] { return tape_time_.load(); }, 1e4};
  start_engines(100 * kMillisecond);
  FeedClient client(store_, make_client_config(7));
  SliceBuilder builder(store_, client, {.selection = {.is_all = true}, .first_slice = 7});
  ImageMemory memory;
  for (TestEngine& engine : engines_) engine.move_window(7);
  SliceIndex tick_count = 0;
  for (const TestSlice& slice : std::span(slices_).subspan(7)) {
    Bytes messages;
    for (const TickInfo& tick : slice.manifest.ticks) {
      tape_time_ = tick.due_time;
      const BuiltSlice built = builder.build_slice(memory.get_allocator()).value();
      append_bytes(messages, merge_chunks(*built.chunks));
      EXPECT_EQ(built.view.info.index, tick_count++);
      EXPECT_EQ(built.view.listings.size(), 6U);
      EXPECT_EQ(built.view.info.is_last, &tick == &slices_.back().manifest.ticks.back());
      const TapeKey close_key = slices_.back().manifest.info.market_close_key;
      EXPECT_EQ(built.view.info.market_close_key, get_key_time(close_key) < tick.due_time ? close_key : kMaxTapeKey);
    }
    EXPECT_TRUE(messages == merge_chunks(*slice.chunks));
  }
  EXPECT_FALSE(builder.build_slice(memory.get_allocator()));
}

TEST_F(LiveFeedTest, ServesASnapshotOnceItsSliceIsPublished) {
  start_engines();
  const EndpointResolver resolve_engine = [&] { return engines_[1].get_glimpse_endpoint(); };
  const Timestamp time = std::midpoint(slices_[5].manifest.start_time, slices_[5].manifest.info.end_time);
  const GlimpseRequest request{"user", "secret", "RUN", 1, time};
  auto download = std::async(std::launch::async, fetch_glimpse_snapshot, resolve_engine, request);
  engines_[1].move_window(0);
  EXPECT_EQ(download.wait_for(std::chrono::milliseconds(30)), std::future_status::timeout);
  engines_[1].restart_server(4);
  engines_[1].move_window(4);

  FeedSequence expected_sequence = make_catalog(slices_, 5).get_next_sequence(1);
  for (const auto message : itch::MessageRange((*slices_[5].chunks)[1]))
    expected_sequence += message.get_timestamp() <= time;
  const GlimpseSnapshot snapshot = download.get();
  EXPECT_EQ(snapshot.chunk, make_snapshot(1, 5, time));
  EXPECT_EQ(snapshot.next_sequence, expected_sequence);
  EXPECT_EQ(fetch_glimpse_snapshot(resolve_engine, {"user", "secret", "RUN", 1}).next_sequence,
            make_catalog(slices_, 7).get_next_sequence(1));

  EXPECT_THROW(fetch_glimpse_snapshot(resolve_engine, {"user", "wrong", "RUN", 1}), Error);
  EXPECT_THROW(fetch_glimpse_snapshot(resolve_engine, {"user", "secret", "OTHER", 1}), Error);
  EXPECT_THROW(fetch_glimpse_snapshot(resolve_engine, {"user", "secret", "RUN", 2}), Error);
  EXPECT_THROW(fetch_glimpse_snapshot(resolve_engine, {"user", "secret", "RUN", 1, 0}), Error);
}

}  // namespace
}  // namespace lomond
