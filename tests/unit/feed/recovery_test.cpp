// Scripted scenarios for the publisher and receiver state machines.
#include <gtest/gtest.h>

#include "feed/feed_intervals.h"
#include "feed/moldudp64/feed_publisher.h"
#include "feed/moldudp64/feed_receiver.h"
#include "protocol/itch.h"
#include "test_tape.h"

namespace lomond {
namespace {

using Events = std::vector<std::string>;

constexpr char kRunTag[] = "RUN";
constexpr Duration kCreditTimeout = 20 * kMillisecond;
constexpr std::size_t kFrameSize = 14;

// Message n of partition 0 has the timestamp 10 n.
Bytes make_messages(FeedSequence first, FeedSequence last) {
  Bytes messages;
  for (FeedSequence sequence = first; sequence <= last; ++sequence) {
    itch::append_system_event(messages, 10 * sequence << 16, itch::kStartOfMessages);
  }
  return messages;
}

Bytes make_packet(FeedSequence first, FeedSequence last, std::string_view run_tag = kRunTag) {
  Bytes packet;
  moldudp64::append_header(packet,
                           {make_session_field(run_tag, 0), first, static_cast<std::uint16_t>(last + 1 - first)});
  append_bytes(packet, make_messages(first, last));
  return packet;
}

ChunkInfo describe_messages(FeedSequence first, FeedSequence last) {
  ChunkInfo info = cut_tape(make_messages(first, last), {})[0].manifest.chunks[0];
  info.first_sequence = first;
  return info;
}

class FeedReceiverTest : public testing::Test, ReceiverOutput {
 protected:
  void send_rerequest(const moldudp64::Header& request) override {
    events_.push_back(fmt::format("rerequest {}+{}", request.sequence, request.count));
  }

  void send_message(const FeedHostMessage& message) override {
    const auto* request = std::get_if<FeedReplayRequest>(&message);
    events_.push_back(request ? fmt::format("replay {}+{}", request->first_sequence, request->message_count)
                              : fmt::format("subscribe {}", std::get<0>(message).positions[0].next_sequence));
  }

  void subscribe_to(const ChunkInfo& info) {
    receiver_.expect_chunk(info);
    receiver_.handle_connect();
    EXPECT_EQ(collect_requests(), Events{fmt::format("subscribe {}", info.first_sequence)});
  }

  void report_sent(FeedSequence last) { receiver_.handle_message(FeedProgress{1, {{0, last + 1}}}, 0); }

  Events collect_requests(Timestamp now = 0) {
    receiver_.send_requests(now);
    return std::exchange(events_, {});
  }

  Bytes take_bytes(const ChunkInfo& info) { return std::get<Bytes>(receiver_.take_chunk(info, 0)); }

  const ChunkInfo chunk_ = describe_messages(1, 10);
  Events events_;
  FeedReceiver receiver_{{kRunTag, {}, 64, 10 * kFrameSize}, *this};
};

TEST_F(FeedReceiverTest, RetriesALostLastPacketAndThenUsesTcp) {
  subscribe_to(chunk_);
  receiver_.handle_packet(make_packet(1, 6));
  report_sent(8);
  report_sent(10);
  EXPECT_EQ(collect_requests(), Events{"rerequest 7+4"});
  EXPECT_EQ(collect_requests(3 * kMillisecond), Events{});
  EXPECT_EQ(collect_requests(4 * kMillisecond), Events{"rerequest 7+4"});
  EXPECT_EQ(collect_requests(12 * kMillisecond), Events{"rerequest 7+4"});
  EXPECT_EQ(collect_requests(28 * kMillisecond), Events{"replay 7+4"});
  EXPECT_EQ(collect_requests(60 * kSecond), Events{});
  receiver_.handle_message(FeedReplayReply{0, 7, false, 4, make_messages(7, 10)}, 0);
  EXPECT_EQ(collect_requests(61 * kSecond), Events{});
  EXPECT_EQ(take_bytes(chunk_), make_messages(1, 10));
  const std::vector<RecoveredGap> gaps = receiver_.take_recovered_gaps(chunk_);
  ASSERT_EQ(gaps.size(), 1U);
  EXPECT_EQ(std::tuple(gaps[0].first_sequence, gaps[0].message_count, gaps[0].recovery_latency),
            std::tuple(7UL, 4UL, 61 * kSecond));
}

TEST_F(FeedReceiverTest, RequestsAGapAgainAfterTheConnectionDrops) {
  subscribe_to(describe_messages(1, 1000));
  report_sent(1000);
  for (int drop_count = 0; drop_count < 2; ++drop_count) {
    receiver_.handle_disconnect();
    EXPECT_EQ(collect_requests(), Events{});
    receiver_.handle_connect();
    EXPECT_EQ(collect_requests(), (Events{"subscribe 1001", "replay 1+1000"}));
  }
}

TEST_F(FeedReceiverTest, IgnoresOtherRunsAndMalformedPackets) {
  subscribe_to(chunk_);
  receiver_.handle_packet(make_packet(1, 10, "OTHER"));
  const Bytes packet = make_packet(1, 10);
  for (std::size_t size = 0; size < packet.size(); ++size) receiver_.handle_packet(ByteSpan(packet).first(size));
  EXPECT_FALSE(receiver_.is_chunk_ready(chunk_));
  receiver_.handle_packet(packet);
  EXPECT_EQ(take_bytes(chunk_), make_messages(1, 10));
}

TEST_F(FeedReceiverTest, AcceptsOnlyZerosAfterTheLastMessage) {
  subscribe_to(chunk_);
  Bytes packet = make_packet(1, 10);
  append_bytes(packet, Bytes{0, 0, 1});
  receiver_.handle_packet(packet);
  EXPECT_FALSE(receiver_.is_chunk_ready(chunk_));
  packet.back() = 0;
  receiver_.handle_packet(packet);
  EXPECT_EQ(take_bytes(chunk_), make_messages(1, 10));
}

TEST_F(FeedReceiverTest, AppliesMessagesAfterASnapshotOnce) {
  const ChunkInfo info = describe_messages(101, 110);
  subscribe_to(info);
  receiver_.handle_packet(make_packet(104, 110));
  EXPECT_FALSE(receiver_.is_chunk_ready(info));
  receiver_.handle_packet(make_packet(95, 105));
  receiver_.handle_packet(make_packet(95, 110));
  EXPECT_EQ(take_bytes(info), make_messages(101, 110));
}

TEST_F(FeedReceiverTest, RequestsOnlyExpectedMessagesWhileTheBufferIsFull) {
  subscribe_to(chunk_);
  receiver_.handle_packet(make_packet(11, 20));
  receiver_.handle_packet(make_packet(21, 30));
  report_sent(30);
  EXPECT_EQ(collect_requests(), Events{"rerequest 1+10"});
  receiver_.handle_packet(make_packet(1, 10));
  EXPECT_EQ(take_bytes(chunk_), make_messages(1, 10));
  EXPECT_EQ(take_bytes(describe_messages(11, 20)), make_messages(11, 20));
  EXPECT_TRUE(receiver_.needs_requests());
  EXPECT_EQ(collect_requests(), Events{"rerequest 21+10"});
}

TEST_F(FeedReceiverTest, IgnoresTheRefusalOfAGapThatALatePacketFilled) {
  subscribe_to(chunk_);
  report_sent(10);
  collect_requests();
  receiver_.handle_packet(make_packet(1, 10));
  receiver_.handle_message(FeedReplayReply{0, 1, true}, 0);
  EXPECT_EQ(take_bytes(chunk_), make_messages(1, 10));
}

// Three slices of 200 messages, in ticks of 10.
class FeedPublisherTest : public testing::Test, PublisherOutput {
 protected:
  FeedPublisherTest() {
    for (const TestSlice& slice : std::span(slices_).first(2)) log_.add_slice(slice.manifest, slice.chunks);
  }

  void send_packet(Endpoint destination, const moldudp64::Header& header, ByteSpan) override {
    events_.push_back(fmt::format("{}+{} to {}", header.sequence, header.count, destination.port));
  }
  void send_message(SubscriberId, const FeedEngineMessage& message) override { last_message_ = message; }

  Events send_rerequest(std::uint16_t port, FeedSequence first, std::uint16_t count, Timestamp now = 0) {
    Bytes request;
    moldudp64::append_header(request, {make_session_field(kRunTag, 0), first, count});
    publisher_.handle_rerequest({.port = port}, request, now);
    return std::exchange(events_, {});
  }

  FeedReplayReply request_replay(FeedSequence first, std::uint16_t count) {
    publisher_.handle_message(1, FeedReplayRequest{0, first, count});
    return std::get<FeedReplayReply>(last_message_);
  }

  Events collect_packets(Timestamp now) {
    publisher_.send_packets(now);
    return std::exchange(events_, {});
  }

  std::vector<TestSlice> slices_ = cut_tape(make_messages(1, 600), {.slice_messages = 200, .tick_duration = 100});
  PacketLog log_{PartitionSet(1), {}};
  FeedPublisher publisher_{log_, {kRunTag, Endpoint{.port = 99}, kCreditTimeout}, *this};
  Events events_;
  FeedEngineMessage last_message_;
};

TEST_F(FeedPublisherTest, AnswersARerequestWithOneFullPacket) {
  log_.advance_time(kNever);
  EXPECT_EQ(send_rerequest(1, 195, 1000), Events{fmt::format("195+{} to 1", kMaxBlocksSize / kFrameSize)});
  EXPECT_EQ(send_rerequest(1, 0, 5), Events{});
  EXPECT_EQ(send_rerequest(1, 5, 0), Events{});
  EXPECT_EQ(send_rerequest(1, ~0UL, 5), Events{});
}

TEST_F(FeedPublisherTest, LimitsRerequestsPerSource) {
  log_.advance_time(kNever);
  std::size_t reply_count = 0;
  for (int count = 0; count < 1000; ++count) reply_count += send_rerequest(1, 1, 1).size();
  EXPECT_EQ(reply_count, FeedPublisher::kMaxRerequestsPerPeriod);
  EXPECT_EQ(send_rerequest(2, 1, 1), Events{"1+1 to 2"});
  EXPECT_EQ(send_rerequest(1, 1, 1, kRerequestLimitPeriod), Events{"1+1 to 1"});
}

TEST_F(FeedPublisherTest, RevealsNothingOfTheFuture) {
  log_.advance_time(250);
  EXPECT_EQ(collect_packets(0), (Events{"1+9 to 99", "10+10 to 99", "20+0 to 99"}));
  EXPECT_EQ(send_rerequest(1, 15, 100), Events{"15+5 to 1"});
  EXPECT_EQ(request_replay(15, 100).blocks, make_messages(15, 19));
  EXPECT_FALSE(log_.find_snapshot_position(0, 251));
  EXPECT_EQ(log_.find_snapshot_position(0, std::nullopt).value().next_sequence, 20U);
}

TEST_F(FeedPublisherTest, RefusesReleasedRangesButNotUnpublishedOnes) {
  log_.advance_time(kNever);
  log_.release_slices(1);
  EXPECT_TRUE(request_replay(200, 5).is_refused);
  EXPECT_EQ(request_replay(201, 5).blocks, make_messages(201, 205));
  EXPECT_FALSE(request_replay(401, 5).is_refused);
  EXPECT_THROW(log_.find_snapshot_position(0, 2009), Error);
  EXPECT_EQ(log_.find_snapshot_position(0, 2010).value().next_sequence, 202U);
  EXPECT_FALSE(log_.find_snapshot_position(0, 4010));
  EXPECT_THROW(publisher_.handle_message(1, FeedReplayRequest{1, 1, 1}), Error);
}

TEST_F(FeedPublisherTest, LeavesAStalledSubscriberBehindAndCatchesItUpByUnicast) {
  publisher_.handle_message(1, FeedSubscription{{.port = 1}, 4, 0, {{0, 1}}});
  log_.advance_time(600);
  EXPECT_EQ(collect_packets(0), (Events{"1+9 to 99", "10+10 to 99", "20+10 to 99", "30+10 to 99", "40+0 to 99"}));
  EXPECT_EQ(collect_packets(kCreditTimeout), (Events{"40+10 to 99", "50+10 to 99"}));
  publisher_.handle_message(1, FeedSubscription{{.port = 1}, 4, 4, {{0, 40}}});
  EXPECT_EQ(collect_packets(kSecond / 2), (Events{"40+10 to 1", "50+10 to 1"}));
}

}  // namespace
}  // namespace lomond
