#include "parity/compare/divergence_context.h"

#include "book/partition_normalizer.h"
#include "feed/book_restore.h"
#include "parity/compare/race.h"
#include "runtime/depth_book.h"

namespace lomond {
namespace {

constexpr std::size_t kBookLevelCount = 5;
constexpr std::size_t kMaxAnnotationCount = 8;
constexpr Duration kMaxAnnotationDistance = 60 * kSecond;

std::optional<BookSnapshot> read_book(const RunReader& run, Symbol symbol, Timestamp time) {
  if (symbol == Symbol()) return std::nullopt;
  const SymbolSelection selection{.symbols = {symbol}};
  const Catalog& catalog = run.get_catalog();
  const std::span listings = catalog.get_listings();
  const auto listing = std::ranges::find(listings, symbol, &Listing::symbol);
  if (listing == listings.end()) return std::nullopt;
  const Locate locate = listing->locate;
  const Bytes snapshot = restore_snapshot(run.get_store(), catalog, selection, get_partition(locate), time);
  ImageBuffer image;
  PartitionNormalizer(selection, false).normalize_chunk(snapshot, image);
  DepthBook book;
  for (const MarketEvent& event : get_instrument_events(image.get_bytes(), locate)) book.apply_event(event);
  return BookSnapshot{symbol, book.get_levels(locate, Side::kBuy, kBookLevelCount),
                      book.get_levels(locate, Side::kSell, kBookLevelCount)};
}

// Returns the symbol of the divergent event or, if it has none, of the last event before it that has one.
Symbol select_symbol(const Difference& difference) {
  std::vector<SessionEvent> events = difference.preceding_events;
  for (const auto& event : difference.events) {
    if (event && event->time == difference.time) events.push_back(*event);
  }
  std::erase_if(events, [](const SessionEvent& event) { return event.get_symbol() == Symbol(); });
  return events.empty() ? Symbol() : events.back().get_symbol();
}

std::vector<Annotation> select_annotations(const SessionPair& sessions, Timestamp time) {
  const auto get_distance = [&](const Annotation& annotation) { return std::abs(annotation.time - time); };
  std::vector<Annotation> nearby;
  for (const SessionScan* session : std::span(sessions).first(sessions[0]->run == sessions[1]->run ? 1 : 2)) {
    std::ranges::copy_if(
        session->run->get_contents().annotations, std::back_inserter(nearby),
        [&](const Annotation& annotation) { return get_distance(annotation) <= kMaxAnnotationDistance; });
  }
  std::ranges::stable_sort(nearby, {}, get_distance);
  nearby.resize(std::min(nearby.size(), kMaxAnnotationCount));
  std::ranges::stable_sort(nearby, {}, &Annotation::time);
  return nearby;
}

// Returns the venue's time of a fill, and the send time of an order message.
Timestamp get_origin_time(const std::optional<SessionEvent>& event) {
  if (!event) return kNever;
  return event->is_fill() ? event->get_report()->report.timestamp : event->time;
}

std::optional<SessionEvent> get_earlier_event(const std::optional<UnequalPair>& pair) {
  return pair ? std::ranges::min(pair->events, {}, get_origin_time) : std::nullopt;
}

// The first divergent event of `environment` is usually only a delivery time, so the context follows the trading.
void add_trading_context(const SessionPair& sessions, Comparison& comparison) {
  TradingDifference& trading = comparison.trading;
  const std::optional<SessionEvent> event = std::ranges::min(
      {get_earlier_event(trading.first_fill), get_earlier_event(trading.first_order)}, {}, get_origin_time);
  if (!event) return;
  trading.is_fill_first = event->is_fill();
  trading.split_time = get_origin_time(event);
  trading.race = find_race(sessions, trading).value_or("");
  comparison.trading_book = read_book(*sessions[0]->run, event->get_symbol(), trading.split_time);
}

}  // namespace

std::optional<BookSnapshot> read_book_at(const RunReader& run, const Difference& position) {
  return read_book(run, select_symbol(position), position.time);
}

void add_divergence_context(const SessionPair& sessions, Comparison& comparison) {
  const Difference& divergence = *comparison.divergence;
  comparison.annotations = select_annotations(sessions, divergence.time);
  if (!sessions[0]->header || !sessions[1]->header) return;
  try {
    comparison.book = read_book_at(*sessions[0]->run, divergence);
    TradingDifference& trading = comparison.trading;
    trading.first_order = find_first_differing_order(sessions);
    trading.first_fill = find_first_differing_fill(sessions);
    trading.split_time = divergence.time;
    if (comparison.verdict == Verdict::kEnvironment) add_trading_context(sessions, comparison);
    for (const std::size_t side : {0, 1}) trading.timelines[side] = read_timeline(*sessions[side], trading.split_time);
  } catch (const Error& error) {
    comparison.context_error = error.what();
    comparison.has_read_error = true;
  }
}

}  // namespace lomond
