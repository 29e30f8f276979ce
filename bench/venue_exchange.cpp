// Measures in-process exchanges of a two-sided quoter that sends one message per exchange, in CPU time.
#include <ctime>

#include "tests/support/memory_slice_source.h"
#include "tests/support/test_tapes.h"
#include "venue/session_venue.h"

namespace lomond {
namespace {

constexpr std::size_t kEventsPerQuote = 20;

// Returns a Cancel and an Enter at the best price, on alternating sides, for every kEventsPerQuote events.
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
    orders.push_back({time,
                      {OrderAction::kEnter, token, 0, symbols[event.instrument_id], is_buy ? 'B' : 'S', 100,
                       is_buy ? event.bid_price : event.ask_price, kSystemHours, 'Y'}});
  }
  return orders;
}

void measure_exchanges(std::uint16_t instrument_count) {
  MemorySliceSource slices(generate_whole_tape({2'000'000, instrument_count, 1}), 512 * 1024);
  const std::vector<TimedOrder> orders = create_quotes(slices);
  for (int run = 0; run < 3; ++run) {
    const std::clock_t start_time = std::clock();
    SessionVenue venue({.throttle_rate = 1'000'000'000}, 0, 0);
    std::size_t fill_count = 0;
    std::size_t checkpoint_size = 0;
    for (const TimedOrder& order : orders) {
      venue.run_exchange({&order, 1}, order.arrival_time, slices);
      fill_count += std::ranges::count(venue.get_reports(), ReportType::kFilled, &Report::type);
      if (&order == &orders[orders.size() / 2]) checkpoint_size = venue.save_state().size();
    }
    fmt::print("{} instruments: {:.0f} ns per exchange; {} exchanges, {} fills, midday checkpoint of {} bytes\n",
               instrument_count, 1e9 * (std::clock() - start_time) / CLOCKS_PER_SEC / orders.size(), orders.size(),
               fill_count, checkpoint_size);
  }
}

}  // namespace
}  // namespace lomond

int main() {
  for (const std::uint16_t instrument_count : {1, 500}) lomond::measure_exchanges(instrument_count);
}
