#include "feed/moldudp64/datagram_socket.h"

#include <gtest/gtest.h>

#include "io/network/socket.h"

namespace lomond {
namespace {

class DatagramSocketTest : public testing::TestWithParam<bool> {
 protected:
  static std::vector<Bytes> receive_datagrams(DatagramSocket& socket) {
    std::vector<Bytes> datagrams;
    socket.receive_packets([&](Endpoint, ByteSpan bytes) { datagrams.emplace_back(bytes.begin(), bytes.end()); });
    return datagrams;
  }

  DatagramSocket sender_{bind_udp({})};
  std::array<DatagramSocket, 2> receivers_{DatagramSocket(bind_udp({})), DatagramSocket(bind_udp({}))};
};

TEST_P(DatagramSocketTest, SegmentsArriveAsSeparatePaddedDatagrams) {
  constexpr std::uint16_t kPacketCount = 60;  // More than one system call takes.
  sender_.enable_local_segmentation();
  if (GetParam()) receivers_[0].enable_coalescing();
  std::vector<Bytes> packets;
  for (std::uint16_t index = 0; index <= kPacketCount; ++index) {
    const moldudp64::Header header{.sequence = index};
    const Bytes blocks(kMaxBlocksSize - index % 7 * 200, 1);
    sender_.queue_packet(get_local_endpoint(receivers_[index / kPacketCount].get_descriptor()), header, blocks);
    moldudp64::append_header(packets.emplace_back(), header);
    append_bytes(packets.back(), blocks);
  }
  sender_.flush_packets();

  EXPECT_EQ(receive_datagrams(receivers_[1]), std::vector<Bytes>{packets.back()});
  const std::vector<Bytes> datagrams = receive_datagrams(receivers_[0]);
  ASSERT_EQ(datagrams.size(), kPacketCount);
  for (std::size_t index = 0; index < kPacketCount; ++index) {
    if (datagrams[index].size() != packets[index].size())
      packets[index].resize(moldudp64::kHeaderSize + kMaxBlocksSize);
    EXPECT_EQ(datagrams[index], packets[index]) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutCoalescing, DatagramSocketTest, testing::Bool());

}  // namespace
}  // namespace lomond
