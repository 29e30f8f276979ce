// Compares SessionVenue with the naive venue under random batching, slice sizes and restores.
#include <map>
#include <set>

#include "base/codec.h"
#include "book/image_format.h"
#include "tests/simulation/venue/naive_venue.h"
#include "tests/support/memory_slice_source.h"
#include "tests/support/random_input.h"
#include "tests/support/report_text.h"
#include "tests/support/test_tapes.h"
#include "venue/session_venue.h"

namespace lomond {
namespace {

struct Session {
  VenueLimits limits;
  Timestamp start_time = 0;
  std::vector<TimedOrder> orders;
  SessionAccount account;
};

template <typename Value>
Value draw_element(Random& random, std::initializer_list<Value> values) {
  return values.begin()[random.draw_below(values.size())];
}

std::uint32_t draw_count(Random& random, std::uint32_t max_count) {
  return 1 + static_cast<std::uint32_t>(random.draw_below(max_count));
}

// Returns a message with a price near that of the tape's `add`. One in ten is invalid or a duplicate.
OrderMessage draw_message(Random& random, itch::MessageView add, std::uint32_t max_shares, Token& last_token) {
  const Token recent_token = last_token - random.draw_below(std::min<Token>(last_token, 8));
  OrderMessage message{
      .token = ++last_token,
      .symbol = add.get_symbol(),
      .side = add.get_side() == Side::kBuy ? 'B' : draw_element(random, {'S', 'T', 'E'}),
      .shares = draw_count(random, max_shares),
      .price = add.get_price() + 100 * draw_element(random, {-4, -2, -1, 0, 0, 0, 1, 2, 4}),
      .time_in_force = draw_element<TimeInForce>(random, {0, 1, 2, 30, kDay, kDay, kSystemHours, 100'000}),
      .display = draw_element(random, {'Y', 'Y', 'Y', 'Y', 'A', 'A', 'P', 'L'})};
  if (random.draw_boolean(0.015)) message.token = recent_token;
  if (random.draw_boolean(0.015)) message.symbol = Symbol("CCC");
  if (random.draw_boolean(0.015)) message.side = '?';
  if (random.draw_boolean(0.015)) message.shares = draw_element(random, {0U, 1'000'000U});
  if (random.draw_boolean(0.015)) message.price = draw_element(random, {0U, 0x7FFFFFFFU, message.price + 1});
  if (random.draw_boolean(0.03)) message.price += 50;
  if (random.draw_boolean(0.015)) message.display = draw_element(random, {'M', static_cast<char>(0x80 | 'N')});
  switch (random.draw_below(5)) {
    case 0:
      --last_token;
      return {.action = OrderAction::kCancel,
              .token = recent_token,
              .shares = draw_element(random, {0U, message.shares / 2})};
    case 1:
      return {OrderAction::kReplace, message.token, recent_token,          Symbol(),       ' ',
              message.shares,        message.price, message.time_in_force, message.display};
    case 2:
      --last_token;
      return {.action = OrderAction::kModify, .token = recent_token, .side = message.side, .shares = message.shares};
    default:
      return message;
  }
}

Session draw_session(Random& random, ByteSpan tape, std::size_t order_count, std::uint32_t max_shares) {
  std::vector<itch::MessageView> adds;
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    if (message.get_type() == itch::kAddOrder) adds.push_back(message);
  }
  std::multimap<Timestamp, itch::MessageView> arrivals;
  while (arrivals.size() < order_count) {
    const itch::MessageView add = adds[random.draw_below(adds.size())];
    for (std::uint32_t count = draw_count(random, 3); count > 0; --count) {
      const Duration offset = draw_element<Duration>(random, {-1, 0, 0, 0, 1, 20});
      arrivals.emplace(std::max<Timestamp>(0, add.get_timestamp() + offset), add);
    }
  }
  Session session;
  if (random.draw_boolean(0.2)) session.start_time = adds[random.draw_below(adds.size())].get_timestamp() + 10;
  if (random.draw_boolean(0.2)) session.limits = {draw_element(random, {1U, 700'000'000U}), draw_count(random, 20)};
  // The naive venue multiplies time by rate in 64 bits.
  if (adds.back().get_timestamp() > kSecond)
    session.limits.throttle_rate = std::min(session.limits.throttle_rate, 50'000U);
  if (random.draw_boolean(0.2)) session.limits.max_open_orders = draw_count(random, 5);
  if (random.draw_boolean(0.2)) session.limits.max_position = draw_count(random, 4 * max_shares);
  session.account = {{{adds.back().get_symbol(), Quantity{draw_count(random, 6 * max_shares)} - 3 * max_shares}},
                     random.draw_boolean(0.2)};
  Token last_token = 1;
  for (const auto& [time, add] : arrivals) {
    if (time >= session.start_time) session.orders.push_back({time, draw_message(random, add, max_shares, last_token)});
  }
  return session;
}

// Passes requests and results through their encoded form, as a gateway with remote engines does.
void run_remote_exchange(SessionVenue& venue, std::span<const TimedOrder> orders, Timestamp watermark,
                         SliceSource& slices) {
  venue.begin_exchange(orders, watermark);
  for (auto step = venue.advance_exchange(); step != SessionVenue::Step::kDone; step = venue.advance_exchange()) {
    const SliceView& slice = slices.get_slice(venue.get_slice_index());
    if (step == SessionVenue::Step::kNeedSlice) venue.provide_slice(slice.info, slice.listings);
    for (std::size_t index = 0; index < venue.get_requests().size(); ++index) {
      auto request = decode_value<MatchRequest>(encode_value(venue.get_requests()[index]));
      MatchResult result;
      match_orders(slices.get_slice(request.slice_index).partitions[get_partition(request.locate)], request, result);
      venue.get_results()[index] = decode_value<MatchResult>(encode_value(result));
    }
  }
}

// Returns the times at which MatchResult::next_report_time may be early.
std::set<Timestamp> find_inexact_times(MemorySliceSource& slices) {
  using enum MarketEventType;
  struct State {
    bool is_halted = false, can_trade = true, is_resuming = false;
  };
  std::map<Locate, State> states;
  std::set<Timestamp> times;
  const auto apply_event = [&](const MarketEvent& event, State& state) {
    const Timestamp time = event.get_exchange_timestamp();
    const char event_code = event.type == kSystemEvent ? event.get_code() : ' ';
    if (event.type == kReplace || event.type == kAuctionTrade || event_code == 'M') times.insert(time);
    if (event_code == 'Q') times.insert(time + 5 * kSecond);
    const bool is_add_or_trade =
        event.type <= kAuctionTrade && event.type != kCancel && event.type != kAuctionExecution;
    if (is_add_or_trade && std::exchange(state.is_resuming, false)) times.insert(time);
    if (event.type == kTradingAction) state.is_halted = event.get_code() != 'T';
    const bool can_trade = !state.is_halted && (event.ask_price == 0 || event.bid_price < event.ask_price);
    if (std::exchange(state.can_trade, can_trade) || !can_trade) return;
    state.is_resuming = true;
    times.insert({time, time + kSecond});
  };
  slices.restore_slices();
  for (SliceIndex index = 0; index < slices.get_slice_count(); ++index) {
    for (const ByteSpan image : slices.get_slice(index).partitions) {
      for (const Locate locate : get_image_header(image).locates.get_elements(image)) {
        for (const MarketEvent& event : get_instrument_events(image, locate)) apply_event(event, states[locate]);
      }
    }
  }
  return times;
}

class OracleTest : public testing::Test {
 protected:
  // Returns the first violation, or an empty string.
  std::string check_session(Random& random, MemorySliceSource& slices, const Session& session) {
    const std::vector<Report> all_reports =
        run_naive_venue(slices.get_keyed_tape(), session.orders, session.limits, session.start_time, session.account);
    for (const Report& report : all_reports) codes_[report.type].insert(report.code);
    const std::set<Timestamp> inexact_times = find_inexact_times(slices);

    slices.restore_slices();
    SessionVenue venue(session.limits, session.start_time, random.draw_below(2) * slices.find_slice(session.start_time),
                       session.account);
    const std::size_t max_batch_size = draw_element(random, {1, 1, 4, 100, 1000});
    std::span<const Report> expected = all_reports;
    std::span<const TimedOrder> orders = session.orders;
    std::string forecast_violation;  // A wrong report takes precedence over its forecast.
    for (Timestamp watermark = 0; !orders.empty() || venue.get_next_report_time() != kNever;) {
      const auto batch = orders.first(std::min(orders.size(), random.draw_below(max_batch_size + 1)));
      orders = orders.subspan(batch.size());
      const Timestamp next_arrival_time = orders.empty() ? kNever : orders.front().arrival_time;
      if (!batch.empty()) watermark = batch.back().arrival_time;
      const Timestamp due_time = venue.get_next_report_time();
      watermark =
          std::clamp(draw_element(random, {watermark, due_time - 1, due_time, kNever}), watermark, next_arrival_time);
      venue.set_forecast_limits(
          {static_cast<Duration>(orders.size() % 8) * kSecond, std::size_t{1} << orders.size() % 7});
      if (random.draw_boolean(0.5)) {
        venue.run_exchange(batch, watermark, slices);
      } else {
        run_remote_exchange(venue, batch, watermark, slices);
      }
      slices.release_slices(venue.get_slice_index());

      for (const Report& report : venue.get_reports()) {
        if (expected.empty() || report != expected.front() || report.timestamp > watermark) {
          return fmt::format("got {} at watermark={}; expected {}", format_report_text(report), watermark,
                             expected.empty() ? "no report" : format_report_text(expected.front()));
        }
        expected = expected.subspan(1);
      }
      if (!expected.empty() && expected.front().timestamp <= std::min(watermark, next_arrival_time - 1)) break;
      if (random.draw_boolean(0.1)) venue = SessionVenue::restore_state(venue.save_state());

      if (!check_forecast(venue, expected, next_arrival_time) && forecast_violation.empty())
        forecast_violation = fmt::format("wrong forecast at watermark={}", watermark);
      const Timestamp actual_time = venue.get_next_report_time();
      if (actual_time <= watermark && actual_time != kNever) {
        return fmt::format("next_report_time={} does not exceed watermark={}", actual_time, watermark);
      }
      // Only what precedes the next order is comparable.
      const Timestamp expected_time = std::min(next_arrival_time, expected.empty() ? kNever : expected[0].timestamp);
      const bool may_be_early =
          actual_time == slices.get_slice(venue.get_slice_index()).info.end_time || inexact_times.contains(actual_time);
      const Timestamp bounded_time = std::min(actual_time, next_arrival_time);
      if (bounded_time > expected_time || (bounded_time < expected_time && !may_be_early)) {
        return fmt::format("next_report_time={} at watermark={}; expected {}", actual_time, watermark, expected_time);
      }
    }
    return expected.empty() ? forecast_violation : "missing report " + format_report_text(expected.front());
  }

  // Returns whether the forecast holds exactly the expected reports, as far as it reaches and no order arrives.
  bool check_forecast(SessionVenue& venue, std::span<const Report> expected, Timestamp next_arrival_time) {
    ReportForecast forecast;
    venue.write_forecast(forecast);
    const auto select_covered = [&](std::span<const Report> reports) {
      const Timestamp end_time = std::min(forecast.end_time, next_arrival_time);
      return std::span(reports.begin(), std::ranges::lower_bound(reports, end_time, {}, &Report::timestamp));
    };
    forecast_report_count_ += select_covered(forecast.reports).size();
    return std::ranges::equal(select_covered(forecast.reports), select_covered(expected));
  }

  std::string check_dense_tape(Random& random) {
    Bytes tape = DenseTapeWriter(random, draw_element<Duration>(random, {1, kSecond / 4})).write_tape(600);
    MemorySliceSource slices(std::move(tape), draw_element(random, {1, 2, 7, 50, 250, 600}));
    const std::size_t order_count = draw_element(random, {20, 300});
    return check_session(random, slices, draw_session(random, slices.get_keyed_tape(), order_count, 12));
  }

  // A forecast ends with its slice and at the next order, so this has one slice and few orders.
  std::string check_long_forecasts(Random& random) {
    MemorySliceSource slices(DenseTapeWriter(random, 1).write_tape(600), 1000);
    return check_session(random, slices, draw_session(random, slices.get_keyed_tape(), 60, 12));
  }

  // Long tape queues and many open orders, which requests carry only in part.
  std::string check_deep_queues(Random& random) {
    Bytes tape = DenseTapeWriter(random, draw_element<Duration>(random, {1, kSecond / 100}), 600).write_tape(2'500);
    MemorySliceSource slices(std::move(tape), draw_element(random, {40, 700, 2'500}));
    const std::uint32_t max_shares = draw_element(random, {2, 12, 100});
    Session session = draw_session(random, slices.get_keyed_tape(), max_shares == 100 ? 300 : 2'000, max_shares);
    session.limits.max_open_orders *= 20;
    session.limits.max_position *= 10;
    return check_session(random, slices, session);
  }

  std::string check_cross_orders(Random& random) {
    const bool is_deep = random.draw_boolean(0.2);
    Bytes tape =
        DenseTapeWriter(random, draw_element<Duration>(random, {1, kSecond / 100, kSecond / 4}), 20).write_tape(600);
    MemorySliceSource slices(std::move(tape), draw_element(random, {10, 100, 600}));
    Session session = draw_session(random, slices.get_keyed_tape(), is_deep ? 2'000 : 200, 12);
    session.limits.max_open_orders *= 20;
    for (TimedOrder& order : session.orders) {
      if (order.message.action == OrderAction::kEnter && random.draw_boolean(0.4))
        order.message.time_in_force = draw_element(random, {kOnOpen, kOnClose});
      if (order.message.has_new_token() && random.draw_boolean(0.1)) order.message.price = kMarketPrice;
    }
    return check_session(random, slices, session);
  }

  void check_large_tape(Random& random, const Bytes& tape) {
    MemorySliceSource slices(tape, draw_element(random, {3'000, 40'000, 500'000}));
    EXPECT_EQ(check_session(random, slices, draw_session(random, slices.get_keyed_tape(), 3'000, 400)), "");
  }

  std::string get_codes(ReportType type) { return {codes_[type].begin(), codes_[type].end()}; }

  std::size_t get_forecast_report_count() const { return forecast_report_count_; }

 private:
  std::size_t forecast_report_count_ = 0;
  std::map<ReportType, std::set<char>> codes_;  // Of all expected reports.
};

TEST_F(OracleTest, AgreesOnDenseTapesWithEveryReportCode) {
  std::size_t seed_count = 0;
  run_for_each_seed(1000, [&](Random& random) {
    ++seed_count;
    EXPECT_EQ(check_dense_tape(random), "");
    EXPECT_EQ(check_long_forecasts(random), "");
  });
  if (seed_count < 200) return;
  EXPECT_GT(get_forecast_report_count(), seed_count);
  EXPECT_EQ(get_codes(ReportType::kRejected), "CDHNOSXZmnqt");
  EXPECT_EQ(get_codes(ReportType::kCanceled), "DEGHIQSTUZt");
  EXPECT_EQ(get_codes(ReportType::kReplaced), " DL");  // Order Modified has no order state.
  EXPECT_EQ(get_codes(ReportType::kFilled), "ACHOR");
}

TEST_F(OracleTest, AgreesOnDeepQueues) {
  run_for_each_seed(200, [&](Random& random) { EXPECT_EQ(check_deep_queues(random), ""); });
}

TEST_F(OracleTest, AgreesOnOnOpenAndOnCloseOrders) {
  run_for_each_seed(300, [&](Random& random) { EXPECT_EQ(check_cross_orders(random), ""); });
}

TEST_F(OracleTest, AgreesOnGeneratedTapes) {
  run_for_each_seed(5, [&](Random& random) {
    const auto instrument_count = draw_element<std::uint16_t>(random, {1, 10, 500});
    check_large_tape(random, generate_whole_tape({100'000, instrument_count, random.draw_bits()}));
  });
  // Whether an order meets one of a tape's few crosses depends on the seed.
  std::string codes = get_codes(ReportType::kFilled);
  for (const char cross_code : {'O', 'C', 'H'}) std::erase(codes, cross_code);
  EXPECT_EQ(codes, "AR");
}

TEST_F(OracleTest, AgreesOnRealTapes) {
  const std::vector<Bytes> tapes = read_real_tapes();
  if (tapes.empty()) GTEST_SKIP() << "LOMOND_REAL_TAPES is not set";
  run_for_each_seed(3, [&](Random& random) {
    for (const Bytes& tape : tapes) check_large_tape(random, tape);
  });
  EXPECT_EQ(get_codes(ReportType::kFilled), "AR");
}

TEST_F(OracleTest, DetectsPlantedBugs) {
  for (const std::string bug_name : {"fill_twice", "wrong_fill_price", "missing_fill", ""}) {
    setenv("LOMOND_PLANTED_BUG", bug_name.c_str(), 1);
    Random random(0);
    const std::string violation = check_dense_tape(random);
    unsetenv("LOMOND_PLANTED_BUG");
    EXPECT_EQ(violation.find("filled") == std::string::npos, bug_name.empty()) << bug_name << ": " << violation;
  }
}

}  // namespace
}  // namespace lomond
