// Measures the exchanges of a two-sided quoter that sends one message per exchange, with forecasts, in CPU time.
#include <ctime>

#include "base/codec.h"
#include "tests/support/memory_slice_source.h"
#include "tests/support/test_tapes.h"
#include "venue/session_venue.h"

namespace lomond {
namespace {

constexpr std::size_t kEventsPerQuote = 20;
constexpr std::size_t kQuotesPerTake = 7;
constexpr Duration kForecastExchangeCount = 16;

// Returns a Cancel and an Enter at the best price, on alternating sides, for every kEventsPerQuote events. One Enter
// in kQuotesPerTake is marketable.
std::vector<TimedOrder> create_quotes(MemorySliceSource& slices) {
  std::vector<MarketEvent> triggers;
  const std::span<const Listing> listings = slices.get_slice(slices.get_slice_count() - 1).listings;
  std::vector<Symbol> symbols(1 << 16);
  for (const Listing& listing : listings) {
    symbols[listing.locate] = listing.symbol;
    for (SliceIndex slice = 0; slice < slices.get_slice_count(); ++slice) {
      const ByteSpan image = slices.get_slice(slice).partitions[get_partition(listing.locate)];
      const auto events = get_instrument_events(image, listing.locate);
      for (std::size_t index = 0; index < events.size(); index += kEventsPerQuote) {
        triggers.emplace_back(events[index]).side = static_cast<Side>(index / kEventsPerQuote % 2);
      }
    }
  }
  std::ranges::sort(triggers, {}, &MarketEvent::key);
  std::vector<TimedOrder> orders;
  std::vector<std::array<Token, 2>> tokens(symbols.size());
  for (const MarketEvent& event : triggers) {
    const bool is_buy = event.side == Side::kBuy;
    const Timestamp time = event.get_exchange_timestamp();
    Token& token = tokens[event.instrument_id][is_buy];
    orders.push_back({time, {.action = OrderAction::kCancel, .token = token}});
    token = orders.size();
    const bool is_marketable = token % kQuotesPerTake == 0;
    orders.push_back({time,
                      {OrderAction::kEnter, token, 0, symbols[event.instrument_id], is_buy ? 'B' : 'S', 100,
                       is_buy != is_marketable ? event.bid_price : event.ask_price, kSystemHours, 'Y'}});
  }
  return orders;
}

// Does the work of a gateway and its engines, without their sockets.
class EncodedExchange {
 public:
  void complete_exchange(SessionVenue& venue, SliceSource& slices) {
    for (auto step = venue.advance_exchange(); step != SessionVenue::Step::kDone; step = venue.advance_exchange()) {
      const SliceView& slice = slices.get_slice(venue.get_slice_index());
      if (step == SessionVenue::Step::kNeedSlice) venue.provide_slice(slice.info, slice.listings);
      for (std::size_t index = 0; index < venue.get_requests().size(); ++index, ++request_count) {
        transfer_value(venue.get_requests()[index], request_);
        match_orders(slice.partitions[get_partition(request_.locate)], request_, result_);
        transfer_value(result_, venue.get_results()[index]);
      }
    }
  }

  std::size_t request_count = 0;
  std::size_t byte_count = 0;

 private:
  template <typename Value>
  void transfer_value(const Value& source, Value& target) {
    buffer_.clear();
    Encoder(buffer_).write(source);
    Decoder(buffer_).read_into(target);
    byte_count += buffer_.size();
  }

  Bytes buffer_;
  MatchRequest request_;
  MatchResult result_;
};

void measure_run(MemorySliceSource& slices, const std::vector<TimedOrder>& orders, bool is_encoded) {
  const std::clock_t start_time = std::clock();
  SessionVenue venue({.throttle_rate = 1'000'000'000}, 0, 0);
  const Duration mean_interval = (orders.back().arrival_time - orders.front().arrival_time) / std::ssize(orders);
  venue.set_forecast_limits({kForecastExchangeCount * mean_interval});
  EncodedExchange encoded;
  ReportForecast forecast;
  std::size_t fill_count = 0;
  std::size_t forecast_count = 0;
  for (const TimedOrder& order : orders) {
    venue.begin_exchange({&order, 1}, order.arrival_time);
    if (is_encoded) {
      encoded.complete_exchange(venue, slices);
    } else {
      venue.complete_exchange(slices, std::identity());
    }
    venue.write_forecast(forecast);
    fill_count += std::ranges::count(venue.get_reports(), ReportType::kFilled, &Report::type);
    forecast_count += forecast.reports.size();
  }
  const auto count = static_cast<double>(orders.size());
  fmt::print("  {}: {:.0f} ns per exchange; {} fills, {} forecast reports", is_encoded ? "encoded" : "in process",
             1e9 * (std::clock() - start_time) / CLOCKS_PER_SEC / count, fill_count, forecast_count);
  if (is_encoded)
    fmt::print("; {:.2f} requests, {:.0f} bytes", encoded.request_count / count, encoded.byte_count / count);
  fmt::print("\n");
}

void measure_exchanges(std::uint16_t instrument_count) {
  MemorySliceSource slices(generate_whole_tape({2'000'000, instrument_count, 1}), 512 * 1024);
  const std::vector<TimedOrder> orders = create_quotes(slices);
  fmt::print("{} instruments, {} exchanges\n", instrument_count, orders.size());
  for (const bool is_encoded : {false, true}) {
    for (int run = 0; run < 3; ++run) measure_run(slices, orders, is_encoded);
  }
}

}  // namespace
}  // namespace lomond

int main() {
  for (const std::uint16_t instrument_count : {1, 8, 500}) lomond::measure_exchanges(instrument_count);
}
