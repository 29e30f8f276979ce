// Worked byte examples, written from the field tables of the specifications.
#include <gtest/gtest.h>

#include <sstream>
#include <utility>

#include "protocol/glimpse.h"
#include "protocol/itch.h"
#include "protocol/moldudp64.h"
#include "protocol/ouch.h"
#include "protocol/soupbintcp.h"

namespace lomond {
namespace {

// Each word of `notation` is hexadecimal, or ASCII after an apostrophe with _ for a space.
Bytes make_bytes(const std::string& notation) {
  Bytes bytes;
  std::istringstream words(notation);
  for (std::string word; words >> word;) {
    if (word[0] == '\'') {
      std::replace_copy(word.begin() + 1, word.end(), std::back_inserter(bytes), '_', ' ');
      continue;
    }
    for (std::size_t index = 0; index < word.size(); index += 2) {
      bytes.push_back(static_cast<std::uint8_t>(std::stoul(word.substr(index, 2), nullptr, 16)));
    }
  }
  return bytes;
}

constexpr Symbol kSymbol("AAPL");
constexpr Timestamp kTime = 34'200 * kSecond;  // 0x1F1ACED9F000
constexpr TapeKey kKey = TapeKey{kTime} << 16 | 7;
constexpr std::uint64_t kReference = 0x0102030405060708;
constexpr std::uint32_t kPrice = 2'911'000;  // 0x002C6B18

TEST(WireTest, ParsesNumbersWithEitherPadding) {
  EXPECT_EQ(wire::parse_number("   42", "field"), 42U);
  EXPECT_EQ(wire::parse_number("42   ", "field"), 42U);
  EXPECT_EQ(wire::parse_number("00042", "field"), 42U);
  EXPECT_EQ(wire::parse_number("     ", "field"), 0U);
  EXPECT_EQ(wire::parse_number("18446744073709551615", "field"), UINT64_MAX);
  for (const char* text : {"18446744073709551616", "4 2", "-1", "+1", "1x"}) {
    EXPECT_THROW(wire::parse_number(text, "field"), Error) << text;
  }
}

class ItchTest : public testing::Test {
 protected:
  // Compares output_ with a message that has stock locate 13 and kKey, and returns a view of it.
  itch::MessageView check_message(const std::string& length_and_type, const std::string& fields) {
    frame_ = make_bytes(length_and_type + " 000D 0007 1F1ACED9F000 " + fields);
    EXPECT_EQ(std::exchange(output_, {}), frame_);
    EXPECT_EQ(itch::find_valid_prefix(frame_).byte_count, frame_.size());
    return *itch::MessageRange(frame_).begin();
  }

  Bytes output_;
  Bytes frame_;
};

TEST_F(ItchTest, EncodesAddOrder) {
  itch::append_add_order(output_, kKey, 13, kReference, Side::kSell, 300, kSymbol, kPrice);
  const auto message = check_message("0024 'A", "0102030405060708 'S 0000012C 'AAPL____ 002C6B18");
  EXPECT_EQ(message.get_type(), 'A');
  EXPECT_EQ(message.get_stock_locate(), 13);
  EXPECT_EQ(message.get_key(), kKey);
  EXPECT_EQ(message.get_timestamp(), kTime);
  EXPECT_EQ(message.get_order_reference(), kReference);
  EXPECT_EQ(message.get_side(), Side::kSell);
  EXPECT_EQ(message.get_shares(), 300U);
  EXPECT_EQ(message.get_symbol(), kSymbol);
  EXPECT_EQ(message.get_price(), kPrice);
  itch::append_attributed_add_order(output_, kKey, 13, kReference, Side::kBuy, 300, kSymbol, kPrice, "GSC");
  EXPECT_EQ(check_message("0028 'F", "0102030405060708 'B 0000012C 'AAPL____ 002C6B18 'GSC_").get_price(), kPrice);
}

TEST_F(ItchTest, EncodesExecutionsAndTrades) {
  const auto check_trade = [](itch::MessageView message) {
    EXPECT_EQ(message.get_type() == 'Q' ? message.get_cross_shares() : message.get_shares(), 300U);
    EXPECT_EQ(message.get_match_number(), 9U);
    EXPECT_TRUE(message.get_type() == 'E' || message.get_price() == kPrice);
    return message;
  };
  itch::append_order_executed(output_, kKey, 13, kReference, 300, 9);
  check_trade(check_message("001F 'E", "0102030405060708 0000012C 0000000000000009"));
  itch::append_order_executed_with_price(output_, kKey, 13, kReference, 300, 9, true, kPrice);
  EXPECT_TRUE(
      check_trade(check_message("0024 'C", "0102030405060708 0000012C 0000000000000009 'Y 002C6B18")).is_printable());
  itch::append_trade(output_, kKey, 13, 300, kSymbol, kPrice, 9);
  check_trade(check_message("002C 'P", "0000000000000000 'B 0000012C 'AAPL____ 002C6B18 0000000000000009"));
  itch::append_cross_trade(output_, kKey, 13, 300, kSymbol, kPrice, 9, 'O');
  const auto cross = check_trade(check_message("0028 'Q", "000000000000012C 'AAPL____ 002C6B18 0000000000000009 'O"));
  EXPECT_EQ(cross.get_symbol(), kSymbol);
  EXPECT_EQ(cross.get_cross_type(), 'O');
}

TEST_F(ItchTest, EncodesCancelDeleteAndReplace) {
  itch::append_order_cancel(output_, kKey, 13, kReference, 300);
  EXPECT_EQ(check_message("0017 'X", "0102030405060708 0000012C").get_shares(), 300U);
  itch::append_order_delete(output_, kKey, 13, kReference);
  check_message("0013 'D", "0102030405060708");
  itch::append_order_replace(output_, kKey, 13, kReference, 9, 300, kPrice);
  const auto message = check_message("0023 'U", "0102030405060708 0000000000000009 0000012C 002C6B18");
  EXPECT_EQ(message.get_new_order_reference(), 9U);
  EXPECT_EQ(message.get_shares(), 300U);
  EXPECT_EQ(message.get_price(), kPrice);
}

TEST_F(ItchTest, EncodesAdministrativeMessages) {
  itch::append_stock_directory(output_, kKey, 13, kSymbol);
  EXPECT_EQ(check_message("0027 'R", "'AAPL____ 'QN 00000064 'NCZ_PNN1N 00000000 'N").get_symbol(), kSymbol);
  itch::append_trading_action(output_, kKey, 13, kSymbol, 'P', "T1");
  EXPECT_EQ(check_message("0019 'H", "'AAPL____ 'P_ 'T1__").get_trading_state(), 'P');
  itch::append_imbalance(output_, kKey, 13, 1, 2, Side::kBuy, kSymbol, kPrice, 'C');
  check_message("0032 'I", "0000000000000001 0000000000000002 'B 'AAPL____ 002C6B18 002C6B18 002C6B18 'CL");
}

TEST_F(ItchTest, SetsKeyWithoutChangingOtherFields) {
  itch::append_system_event(output_, kMaxTapeKey, 'Q');
  itch::set_key(&output_[2], kKey);
  EXPECT_EQ(output_, make_bytes("000C 'S 0000 0007 1F1ACED9F000 'Q"));
  EXPECT_EQ((*itch::MessageRange(output_).begin()).get_event_code(), 'Q');
}

TEST(MoldUdp64Test, ParsesDownstreamPacket) {
  const moldudp64::Header header{wire::pad_right<10>("DAY1"), 258, 2};
  Bytes datagram;
  moldudp64::append_header(datagram, header);
  wire::append_frame(datagram, to_bytes("abc"));
  wire::append_frame(datagram, {});
  EXPECT_EQ(datagram, make_bytes("'DAY1______ 0000000000000102 0002 0003 'abc 0000"));
  const moldudp64::Packet packet = moldudp64::parse_packet(datagram).value();
  EXPECT_EQ(packet.header, header);
  EXPECT_EQ(moldudp64::find_block_prefix(packet.blocks, 7).count, 2);
  EXPECT_EQ(moldudp64::find_block_prefix(packet.blocks, 6).blocks.size(), 5U);
  EXPECT_EQ(moldudp64::find_block_prefix(packet.blocks, 7, 1).blocks.size(), 5U);
  EXPECT_EQ(moldudp64::find_block_prefix(packet.blocks, 4).count, 0);
  for (std::size_t size = 0; size < datagram.size(); ++size) {
    EXPECT_FALSE(moldudp64::parse_packet(ByteSpan(datagram).first(size))) << size;
  }
  datagram.push_back(0);
  EXPECT_FALSE(moldudp64::parse_packet(datagram));
}

TEST(MoldUdp64Test, EndOfSessionHasNoMessages) {
  const auto header = moldudp64::parse_packet(make_bytes("'DAY1______ 0000000000000102 FFFF")).value().header;
  EXPECT_TRUE(header.is_end_of_session());
  EXPECT_EQ(header.get_message_count(), 0);
}

TEST(SoupBinTcpTest, EncodesLoginPackets) {
  Bytes output;
  soupbintcp::append_login_request(output, {"user", "secret", "DAY1", 42});
  EXPECT_EQ(std::exchange(output, {}), make_bytes("002F 'L 'user__ 'secret____ '______DAY1 '__________________42"));
  soupbintcp::append_login_rejected(output, soupbintcp::kSessionUnavailable);
  EXPECT_EQ(std::exchange(output, {}), make_bytes("0002 'JS"));
  const soupbintcp::LoginAccepted reply{"DAY1", 42};
  soupbintcp::append_login_accepted(output, reply);
  EXPECT_EQ(output, make_bytes("001F 'A '______DAY1 '__________________42"));
  EXPECT_EQ(soupbintcp::parse_login_accepted(ByteSpan(output).subspan(3)), reply);
}

TEST(SoupBinTcpTest, ParsesVersion410LoginWithRightPadding) {
  const Bytes stream = make_bytes("0034 'L 'user__ 'secret____ 'DAY1______ '42__________________ '15000");
  ByteSpan input = stream;
  const soupbintcp::LoginRequest expected{"user", "secret", "DAY1", 42, 15000};
  EXPECT_EQ(soupbintcp::parse_login_request(soupbintcp::take_packet(input).value().payload), expected);
}

TEST(SoupBinTcpTest, SplitsStreamAtEveryOffset) {
  const Bytes stream = make_bytes("0004 'Sabc 0001 'H 0002 '+x");
  for (std::size_t size = 0; size <= stream.size(); ++size) {
    ByteSpan input = ByteSpan(stream).first(size);
    Bytes output;
    while (const auto packet = soupbintcp::take_packet(input))
      soupbintcp::append_packet(output, packet->type, packet->payload);
    const std::size_t expected_size = size < 6 ? 0 : size < 9 ? 6 : size < 13 ? 9 : 13;
    EXPECT_EQ(output, Bytes(stream.data(), stream.data() + expected_size));
    EXPECT_EQ(input.size(), size - expected_size);
  }
}

TEST(SoupBinTcpTest, RejectsInvalidHeaderBeforePayloadArrives) {
  for (const char* notation : {"0000", "0001 '?", "0002 'H", "0030 'L", "'GET"}) {
    const Bytes stream = make_bytes(notation);
    ByteSpan input = stream;
    EXPECT_THROW(soupbintcp::take_packet(input), Error) << notation;
  }
}

TEST(GlimpseTest, EncodesEndOfSnapshot) {
  Bytes output;
  glimpse::append_end_of_snapshot(output, 101);
  EXPECT_EQ(output, make_bytes("'G '_________________101"));
  EXPECT_EQ(glimpse::parse_end_of_snapshot(output), 101U);
  EXPECT_FALSE(glimpse::parse_end_of_snapshot(make_bytes("'A")));
  EXPECT_THROW(glimpse::parse_end_of_snapshot(make_bytes("'G101")), Error);
}

const Bytes kEnterBytes =
    make_bytes("'O '00000000000042 'B 0000012C 'AAPL____ 002C6B18 0001869E '____ 'YPN 00000000 'NN");
const Bytes kReplaceBytes = make_bytes("'U '00000000000041 '00000000000042 0000012C 002C6B18 0001869E 'PN 00000000");
constexpr OrderMessage kEnterOrder{OrderAction::kEnter, 42, 0, kSymbol, 'B', 300, kPrice, kDay, 'Y'};

TEST(OuchTest, EncodesOrders) {
  const std::pair<OrderMessage, Bytes> examples[] = {
      {kEnterOrder, kEnterBytes},
      {{OrderAction::kReplace, 42, 41, Symbol(), ' ', 300, kPrice, kDay, 'P'}, kReplaceBytes},
      {{.action = OrderAction::kCancel, .token = 42, .shares = 300}, make_bytes("'X '00000000000042 0000012C")},
      {{.action = OrderAction::kModify, .token = 42, .side = 'S', .shares = 300},
       make_bytes("'M '00000000000042 'S 0000012C")}};
  for (const auto& [order, bytes] : examples) {
    Bytes output;
    ouch::append_order(output, order);
    EXPECT_EQ(output, bytes);
    EXPECT_EQ(ouch::parse_order(bytes), order);
    EXPECT_FALSE(ouch::get_unsupported_option_reason(order));
    output.push_back(' ');
    EXPECT_THROW(ouch::parse_order(output), Error);
  }
}

TEST(OuchTest, AcceptsEnterOrderWithoutCustomerType) {
  EXPECT_EQ(ouch::parse_order(ByteSpan(kEnterBytes).first(48)), kEnterOrder);
  EXPECT_THROW(ouch::parse_order(ByteSpan(kEnterBytes).first(47)), Error);
}

TEST(OuchTest, RejectsUnsupportedMessages) {
  for (const char* notation :
       {"", "'M '00000000000042 0000012C", "'N '00000000000042", "'X 'ORDER_42______ 00000000"}) {
    EXPECT_THROW(ouch::parse_order(make_bytes(notation)), Error) << notation;
  }
}

TEST(OuchTest, MarksUnsupportedOptions) {
  const auto get_reason = [](Bytes message, std::size_t offset, std::uint8_t value) {
    message[offset] = value;
    return ouch::get_unsupported_option_reason(ouch::parse_order(message)).value_or(' ');
  };
  EXPECT_EQ(get_reason(kEnterBytes, 40, 'N'), 'D');
  EXPECT_EQ(get_reason(kEnterBytes, 40, 0xFF), 'D');
  EXPECT_EQ(get_reason(kEnterBytes, 42, 'Y'), 'd');
  EXPECT_EQ(get_reason(kEnterBytes, 46, 100), 'N');
  EXPECT_EQ(get_reason(kEnterBytes, 47, 'C'), 'R');
  EXPECT_EQ(get_reason(kEnterBytes, 48, 'R'), 'O');
  EXPECT_EQ(get_reason(kEnterBytes, 48, ' '), ' ');
  EXPECT_EQ(get_reason(kReplaceBytes, 42, 'y'), 'd');
  EXPECT_EQ(get_reason(kReplaceBytes, 46, 100), 'N');
}

TEST(OuchTest, EncodesReports) {
  const std::string header = " 00001F1ACED9F000 '00000000000042 ";
  const std::string order = "'B 0000012C 'AAPL____ 002C6B18 0001869E '____ 'Y 0102030405060708 'PN 00000000 'NL ";
  const std::pair<Report, std::string> examples[] = {
      {{ReportType::kAccepted, kTime, 42, 0, kSymbol, 'B', 300, kPrice, kDay, 'Y', 'L', kReference},
       "'A" + header + order + "'_"},
      {{ReportType::kReplaced, kTime, 42, 41, kSymbol, 'B', 300, kPrice, kDay, 'Y', 'L', kReference},
       "'U" + header + order + "'00000000000041 '_"},
      {{.type = ReportType::kRejected, .timestamp = kTime, .token = 42, .code = 'H'}, "'J" + header + "'H"},
      {{ReportType::kFilled, kTime, 42, 0, Symbol(), ' ', 300, kPrice, 0, ' ', 'R', 9},
       "'E" + header + "0000012C 002C6B18 'R 0000000000000009"},
      {{.type = ReportType::kCanceled, .timestamp = kTime, .token = 42, .shares = 300, .code = 'U'},
       "'C" + header + "0000012C 'U"},
      {{.type = ReportType::kSystem, .timestamp = kTime, .code = 'E'}, "'S 00001F1ACED9F000 'E"}};
  for (const auto& [report, notation] : examples) {
    Bytes output;
    ouch::append_report(output, report);
    EXPECT_EQ(output, make_bytes(notation));
    EXPECT_EQ(ouch::parse_report(output), report);
    output.pop_back();
    EXPECT_THROW(ouch::parse_report(output), Error);
  }
}

TEST(OuchTest, DecimalTokensAreZeroPaddedNumbers) {
  const ouch::TokenMap& tokens = ouch::get_decimal_token_map();
  const auto check_token = [&](Token token) {
    const ouch::WireToken text = tokens.encode_token(token);
    ASSERT_EQ(std::string(text.begin(), text.end()), fmt::format("{:014}", token));
    ASSERT_EQ(tokens.decode_existing_token(text), token);
  };
  for (Token digits = 0; digits < 10'000; ++digits) {
    check_token(digits * 1'0001'0001 + digits % 100 * 1'0000'0000'0000);
  }
  EXPECT_EQ(tokens.decode_existing_token(wire::pad_right<14>("42")), 42U);
  for (std::size_t index = 1; index < 13; ++index) {
    for (const char character : {'/', ':', ' ', '\0', '\xB9', '\xFF'}) {
      ouch::WireToken text = tokens.encode_token(0);
      text[index] = character;
      EXPECT_THROW(tokens.decode_existing_token(text), Error) << index;
    }
  }
}

TEST(OuchTest, TokenMapDistinguishesNewFromExistingTokens) {
  struct ConstantTokenMap final : ouch::TokenMap {
    Token decode_new_token(const ouch::WireToken&) override { return 2; }
    Token decode_existing_token(const ouch::WireToken&) const override { return 1; }
    ouch::WireToken encode_token(Token) const override { return wire::pad_right<14>("Order"); }
  } tokens;
  const OrderMessage order = ouch::parse_order(kReplaceBytes, tokens);
  EXPECT_EQ(order.existing_token, 1U);
  EXPECT_EQ(order.token, 2U);
  Bytes output;
  ouch::append_report(output, {.type = ReportType::kRejected, .token = 2, .code = 'H'}, tokens);
  EXPECT_EQ(output, make_bytes("'J 0000000000000000 'Order_________ 'H"));
}

}  // namespace
}  // namespace lomond
