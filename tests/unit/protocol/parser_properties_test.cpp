// On damaged input, a parser either refuses it or returns a value that survives encoding and parsing again.
#include "protocol/glimpse.h"
#include "protocol/moldudp64.h"
#include "protocol/ouch.h"
#include "protocol/soupbintcp.h"
#include "tests/support/random_input.h"

namespace lomond {
namespace {

// `parse` throws Error to refuse its input.
void check_mutations(const auto& example, auto parse, auto append) {
  Bytes original;
  append(original, example);
  run_for_each_seed(20, [&](Random& random) {
    constexpr int kMutationCount = 500;
    int refused_count = 0;
    for (int index = 0; index < kMutationCount; ++index) {
      auto value = example;
      try {
        value = parse(mutate_bytes(random, original));
      } catch (const Error&) {
        ++refused_count;
        continue;
      }
      Bytes output;
      append(output, value);
      ASSERT_EQ(parse(output), value);
    }
    EXPECT_GT(refused_count, 0);
    EXPECT_LT(refused_count, kMutationCount);
  });
}

TEST(ParserPropertiesTest, OuchOrders) {
  for (const OrderAction action :
       {OrderAction::kEnter, OrderAction::kReplace, OrderAction::kCancel, OrderAction::kModify}) {
    check_mutations(
        OrderMessage{.action = action}, [](ByteSpan input) { return ouch::parse_order(input); },
        [](Bytes& output, const OrderMessage& order) { ouch::append_order(output, order); });
  }
}

TEST(ParserPropertiesTest, OuchReports) {
  using enum ReportType;
  const Report replaced{.type = kReplaced, .token = 2, .previous_token = 1, .price = 100};
  for (const Report& example : {replaced, {kAccepted}, {kRejected}, {kReplaced}, {kFilled}, {kCanceled}, {kSystem}}) {
    check_mutations(
        example, [](ByteSpan input) { return ouch::parse_report(input); },
        [](Bytes& output, const Report& report) { ouch::append_report(output, report); });
  }
}

TEST(ParserPropertiesTest, SoupBinTcpLogins) {
  const auto get_payload = [](ByteSpan input) {
    return soupbintcp::take_packet(input).value_or(soupbintcp::Packet{}).payload;
  };
  check_mutations(
      soupbintcp::LoginRequest{"user", "secret", "DAY1", 42, 15000},
      [&](ByteSpan input) { return soupbintcp::parse_login_request(get_payload(input)); },
      soupbintcp::append_login_request);
  check_mutations(
      soupbintcp::LoginAccepted{"DAY1", UINT64_MAX},
      [&](ByteSpan input) { return soupbintcp::parse_login_accepted(get_payload(input)); },
      soupbintcp::append_login_accepted);
}

TEST(ParserPropertiesTest, GlimpseEndOfSnapshot) {
  check_mutations(
      UINT64_MAX, [](ByteSpan input) { return glimpse::parse_end_of_snapshot(input).value_or(0); },
      glimpse::append_end_of_snapshot);
}

TEST(ParserPropertiesTest, MoldUdp64BlocksFillEveryAcceptedDatagram) {
  run_for_each_seed(5000, [](Random& random) {
    Bytes original;
    const auto count = static_cast<std::uint16_t>(random.draw_below(5));
    moldudp64::append_header(original, {wire::pad_right<10>("DAY1"), random.draw_bits(), count});
    for (int index = 0; index < count; ++index) wire::append_frame(original, draw_bytes(random, random.draw_below(6)));
    ASSERT_TRUE(moldudp64::parse_packet(original));
    const Bytes datagram = mutate_bytes(random, original);
    const std::optional<moldudp64::Packet> packet = moldudp64::parse_packet(datagram);
    if (!packet) return;
    std::size_t offset = moldudp64::kHeaderSize;
    for (int index = 0; index < packet->header.get_message_count(); ++index) {
      offset += 2 + 256 * datagram.at(offset) + datagram.at(offset + 1);
    }
    EXPECT_EQ(offset, datagram.size());
  });
}

}  // namespace
}  // namespace lomond
