#include "feed/distribution/manifest_cache.h"

#include <gtest/gtest.h>

#include <thread>

#include "feed/storage/journal_chunk_source.h"
#include "tests/support/memory_store.h"

namespace lomond {
namespace {

constexpr SliceIndex kManifestCount = 150;

class SharedStore final : public JournalStore {
 public:
  explicit SharedStore(JournalStore& store) : store_(store) {}

  std::unique_ptr<RecordSource> open_source(const std::string& stream, std::uint64_t first_index,
                                            ReadMode mode) override {
    return store_.open_source(stream, first_index, mode);
  }
  std::unique_ptr<RecordSink> open_sink(const std::string& stream, StreamClass stream_class) override {
    return store_.open_sink(stream, stream_class);
  }

 private:
  JournalStore& store_;
};

class ManifestCacheTest : public testing::Test {
 protected:
  struct Publisher {
    Publisher(ManifestCacheTest& test, const ManifestCacheConfig& config)
        : cache(
              test.loop, config, [this](const SliceManifest& manifest) { EXPECT_EQ(manifest.info.index, count++); },
              [this](ManifestCache::RequesterId id, ManifestReply reply) {
                alter_reply(reply);
                if (!is_silent) server.find_channel(id)->send_message(reply);
              }),
          server(test.loop, std::move(socket), {}, [this](ManifestCache::RequesterId id, ByteSpan frame) {
            cache.handle_request(id, std::get<ManifestRequest>(decode_value<CacheRequest>(frame)));
          }) {}

    FileDescriptor socket = listen_tcp({INADDR_LOOPBACK, 0});
    const Endpoint endpoint = get_local_endpoint(socket.get());
    SliceIndex count = 0;
    std::atomic<int> store_count = 0;
    bool is_silent = false;
    std::function<void(ManifestReply&)> alter_reply = [](ManifestReply&) {};
    ManifestCache cache;
    ChannelServer server;
    std::jthread journal_thread;
  };

  // The new publisher is the child of the previous one.
  Publisher& add_publisher(ManifestCacheConfig config = {.silence_timeout = kNever, .progress_timeout = kNever}) {
    if (!publishers.empty()) config.resolve_parent = [endpoint = publishers.back().endpoint] { return endpoint; };
    Publisher& publisher = publishers.emplace_back(*this, config);
    publisher.journal_thread = std::jthread([&] {
      publisher.cache.serve_journal_reads([&] {
        ++publisher.store_count;
        return std::make_unique<SharedStore>(store);
      });
    });
    return publisher;
  }

  void deliver_manifests(SliceIndex end_index) {
    for (SliceIndex index = sink->get_record_count(); index < end_index; ++index) {
      SliceManifest manifest;
      manifest.info.index = index;
      manifest.info.is_last = index + 1 == kManifestCount;
      sink->append_record(encode_manifest(manifest));
    }
    end_index == kManifestCount ? sink->seal_stream() : sink->wait_for_commit();
    run_until([&] { return publishers.back().count == end_index; });
  }

  void run_until(const std::function<bool()>& is_done) {
    while (!is_done()) loop.run_once(kMillisecond);
  }

  void TearDown() override {
    deliver_manifests(kManifestCount);
    // The last manifest ends a publisher's thread.
    for (const Publisher& publisher : publishers) run_until([&] { return publisher.count == kManifestCount; });
  }

  MemoryStore store;
  const std::unique_ptr<RecordSink> sink = store.open_sink(kManifestStream, StreamClass::kBulk);
  EventLoop loop;
  std::deque<Publisher> publishers;
};

TEST_F(ManifestCacheTest, OnlyTheRootReadsTheJournal) {
  for (int index = 0; index < 3; ++index) add_publisher();
  for (const SliceIndex end_index : {SliceIndex{1}, SliceIndex{100}, kManifestCount}) deliver_manifests(end_index);
  for (const Publisher& publisher : publishers) EXPECT_EQ(publisher.store_count, &publisher == &publishers[0] ? 1 : 0);
}

TEST_F(ManifestCacheTest, WaitingParentSendsNotices) {
  int notice_count = 0;
  add_publisher().alter_reply = [&](ManifestReply& reply) { notice_count += reply.is_pending ? 1 : 0; };
  add_publisher();
  run_until([&] { return notice_count == 2; });
  deliver_manifests(kManifestCount);
  EXPECT_EQ(publishers.back().store_count, 0);
}

TEST_F(ManifestCacheTest, ReadsTheJournalIfTheParentIsSilent) {
  Publisher& parent = add_publisher();
  const Publisher& child = add_publisher({.silence_timeout = 2 * kParentNoticePeriod, .progress_timeout = kNever});
  deliver_manifests(10);
  parent.is_silent = true;
  deliver_manifests(20);
  EXPECT_GT(child.store_count, 0);
}

TEST_F(ManifestCacheTest, ReadsTheJournalIfTheParentOnlySendsNotices) {
  add_publisher().alter_reply = [](ManifestReply& reply) {
    reply = {.is_pending = true};
    reply.checksum = reply.compute_checksum();
  };
  const Publisher& child = add_publisher({.silence_timeout = kNever, .progress_timeout = kParentNoticePeriod});
  deliver_manifests(10);
  EXPECT_EQ(child.store_count, 1);
}

// Without the first manifest, the others would have wrong indices.
TEST_F(ManifestCacheTest, RequestsADamagedReplyAgain) {
  int damaged_count = 0;
  add_publisher().alter_reply = [&damaged_count](ManifestReply& reply) {
    if (reply.records.size() > 1 && damaged_count++ == 0) reply.records.erase(reply.records.begin());
  };
  deliver_manifests(10);
  const Publisher& child = add_publisher();
  deliver_manifests(kManifestCount);
  EXPECT_GT(damaged_count, 0);
  EXPECT_EQ(child.store_count, 0);
}

}  // namespace
}  // namespace lomond
