#include "adapters/session/client_session.h"

#include <gtest/gtest.h>

#include "tests/support/memory_slice_source.h"

namespace lomond {
namespace {

TEST(ClientSessionTest, RefusesAnEnterOrderWhileTooManyOrdersAreOpen) {
  Bytes tape;
  itch::append_stock_directory(tape, 0, 1, Symbol("S1"));
  itch::append_system_event(tape, TapeKey{1000} << 16, itch::kEndOfMessages);
  MemorySliceSource slices(tape, 1000);
  ClientSession session({.strategy = {.build = kOutsideClientBuild, .symbols = {.is_all = true}}}, testing::TempDir(),
                        /*max_open_order_count=*/2);
  std::string codes;
  const auto run_exchange = [&](VenueExchange& exchange) {
    exchange.complete_exchange(slices);
    const ExchangeReply& reply = exchange.finish_exchange();
    for (const Report& report : reply.reports) codes += report.code;
    session.finish_exchange(reply);
  };
  const auto make_enter = [](Token token) {
    return OrderMessage{OrderAction::kEnter, token, 0, Symbol("S1"), 'B', 1, 500, kDay, 'Y'};
  };
  run_exchange(session.begin_first_exchange(0));
  Timestamp now = 0;
  for (const OrderMessage& order :
       {make_enter(1), make_enter(2), make_enter(3), OrderMessage{OrderAction::kCancel, 1}, make_enter(4)}) {
    Bytes message;
    ouch::append_order(message, order);
    session.receive_message(message, now += 10);
    run_exchange(session.begin_exchange(now, now));
  }
  EXPECT_EQ(codes, "SLLaUL");
}

}  // namespace
}  // namespace lomond
