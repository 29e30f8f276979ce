// Compares two ways to give a session the book as of its own time: the shared multi-version book, and a private book
// that follows the session. Usage: book_history [TAPE]. It uses the first 250,000 messages of the busiest instrument.
#include "book/book_history.h"

#include <ctime>

#include "book/order_book.h"
#include "tests/support/memory_slice_source.h"
#include "tests/support/test_tapes.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxEventCount = 250'000;
constexpr BookVersion kEventsPerQuery = 20;
constexpr int kOrdersPerQuery = 3;

// Prints the CPU time of three runs per query, and returns the checksum of the answers.
std::uint64_t measure_queries(std::string_view name, std::size_t query_count,
                              const std::function<std::uint64_t()>& run_queries) {
  std::uint64_t checksum = 0;
  fmt::print("  {:52}", name);
  for (int run = 0; run < 3; ++run) {
    const std::clock_t start_time = std::clock();
    checksum = run_queries();
    fmt::print("{:9.0f}", 1e9 * (std::clock() - start_time) / CLOCKS_PER_SEC / query_count);
  }
  fmt::print(" ns per query\n");
  return checksum;
}

void compare_order_walks(const BookHistory& history, ByteSpan chunk) {
  const std::size_t query_count = history.get_last_version() / kEventsPerQuery;
  const std::uint64_t actual = measure_queries("best 3 offers, multi-version book", query_count, [&] {
    std::uint64_t checksum = 0;
    for (BookVersion version = kEventsPerQuery; version <= history.get_last_version(); version += kEventsPerQuery) {
      int order_count = 0;
      history.visit_orders(Side::kSell, version, [&](const BookOrder& order) {
        checksum += order_count == 0 ? order.price : 0;
        return ++order_count < kOrdersPerQuery;
      });
    }
    return checksum;
  });
  std::vector<std::uint32_t> frame_offsets;
  for (const itch::MessageView message : itch::MessageRange(chunk)) {
    frame_offsets.push_back(static_cast<std::uint32_t>(message.get_frame().data() - chunk.data()));
  }
  // A lower bound, because this book links no queues.
  const std::uint64_t expected = measure_queries("best offer price, private book", query_count, [&] {
    std::uint64_t checksum = 0;
    OrderBook book;
    std::array<MarketEvent, kEventsPerQuery> events;
    for (std::size_t query = 0; query < query_count; ++query) {
      book.apply_messages({chunk.data(), std::span(frame_offsets).subspan(query * kEventsPerQuery, kEventsPerQuery)},
                          events.data());
      checksum += events.back().ask_price;
    }
    return checksum;
  });
  LOMOND_CHECK(actual == expected, "checksum={}; expected {}", actual, expected);
}

// Finds the next fill of bids that join the queue `depth` below the best bid.
void compare_fill_searches(const BookHistory& history, std::uint32_t depth) {
  constexpr std::uint32_t kQueryCount = 200;
  const auto measure_search = [&](std::string_view method, auto find_fill) {
    return measure_queries(
        fmt::format("next fill {} cents below the bid, {}", depth / kCent, method), kQueryCount, [&] {
          std::uint64_t checksum = 0;
          for (std::uint32_t query = 0; query < kQueryCount; ++query) {
            const std::uint32_t index = history.get_last_version() / kQueryCount * query;
            const MarketEvent& event = history.get_events()[index];
            const std::uint32_t price = event.bid_price - std::min(event.bid_price, depth);
            checksum += find_fill(get_priority(Side::kBuy, price, event.get_exchange_timestamp()), index);
          }
          return checksum;
        });
  };
  const std::uint64_t actual = measure_search("threshold tree", [&](Priority priority, std::uint32_t index) {
    return history.find_fill_event(Side::kBuy, priority, index);
  });
  const std::uint64_t expected = measure_search("linear scan", [&](Priority priority, std::uint32_t index) {
    while (index < history.get_last_version() && !history.is_fill_event(Side::kBuy, priority, index)) ++index;
    return index;
  });
  LOMOND_CHECK(actual == expected, "checksum={}; expected {}", actual, expected);
}

void measure_tape(Bytes tape) {
  assign_tape_keys(tape);
  std::vector<std::size_t> message_counts(1 << 16);
  for (const itch::MessageView message : itch::MessageRange(tape)) ++message_counts[message.get_stock_locate()];
  const auto locate = static_cast<Locate>(std::ranges::max_element(message_counts) - message_counts.begin());
  Bytes chunk;
  std::size_t event_count = 0;
  for (const itch::MessageView message : itch::MessageRange(tape)) {
    if (message.get_stock_locate() == locate && event_count++ < kMaxEventCount)
      append_bytes(chunk, message.get_frame());
  }
  ImageBuffer image;
  PartitionNormalizer({.is_all = true}, true).normalize_chunk(chunk, image);
  const BookHistory history(image.get_bytes(), locate);
  fmt::print("{}: {} events\n", history.get_symbol().get_text(), history.get_last_version());
  compare_order_walks(history, chunk);
  for (const std::uint32_t depth : {Price{0}, kDollar}) compare_fill_searches(history, depth);
}

}  // namespace
}  // namespace lomond

int main(int argument_count, char** arguments) {
  using namespace lomond;
  measure_tape(argument_count > 1 ? read_whole_tape(arguments[1]) : generate_whole_tape({kMaxEventCount, 1, 1}));
}
