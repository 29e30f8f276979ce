#include "parity/compare/divergence_context.h"

#include "book/partition_normalizer.h"
#include "feed/storage/book_restore.h"
#include "parity/difference/race.h"
#include "runtime/strategy/depth_book.h"

namespace lomond {
namespace {

constexpr std::size_t kBookLevelCount = 5;
constexpr std::size_t kMaxAnnotationCount = 8;
// In tape time. A fault that is further from a divergence is not shown with it.
constexpr Duration kMaxAnnotationDistance = 60 * kSecond;

std::optional<BookSnapshot> read_book(const RunReader& run, Symbol symbol, Timestamp time) {
  if (symbol == Symbol()) return std::nullopt;
  const SymbolSelection selection{.symbols = {symbol}};
  const auto catalog = run.read_catalog_until(time);
  const std::span listings = catalog->get_listings();
  const auto listing = std::ranges::find(listings, symbol, &Listing::symbol);
  if (listing == listings.end()) return std::nullopt;
  const Locate locate = listing->locate;
  const Bytes snapshot = restore_snapshot(run.get_store(), *catalog, selection, get_partition(locate), time);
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

std::optional<UnequalPair> remove_unrelated_event(std::optional<UnequalPair> pair) {
  if (pair && pair->extra_side) pair->events[1 - *pair->extra_side].reset();
  return pair;
}

// The first divergent event of `environment` is usually only a delivery time, so the context follows the trading.
void add_trading_context(const SessionPair& sessions, Comparison& comparison) {
  TradingDifference& trading = comparison.trading;
  const auto get_time = [](const auto& pair) { return pair ? get_origin_time(pair->get_earlier_event()) : kNever; };
  trading.is_fill_first = get_time(trading.first_fill) <= get_time(trading.first_order);
  if (!trading.get_leading_pair()) return;
  trading.split_time = get_time(trading.get_leading_pair());
  describe_races(sessions, trading);
  comparison.trading_book =
      read_book(*sessions[0]->run, trading.get_leading_pair()->get_earlier_event().get_symbol(), trading.split_time);
}

}  // namespace

std::vector<Annotation> filter_selectable_annotations(std::span<const Annotation> annotations) {
  std::vector<Annotation> selectable;
  for (std::size_t index = 0; index < annotations.size(); ++index) {
    if (index < kMaxAnnotationCount || annotations[index - kMaxAnnotationCount].time != annotations[index].time)
      selectable.push_back(annotations[index]);
  }
  return selectable;
}

std::optional<BookSnapshot> read_book_at(const RunReader& run, const Difference& position) {
  return read_book(run, select_symbol(position), position.time);
}

void add_divergence_context(const SessionPair& sessions, Comparison& comparison) {
  const Difference& divergence = *comparison.divergence;
  comparison.annotations = select_annotations(sessions, divergence.time);
  if (!sessions[0]->header || !sessions[1]->header) return;
  comparison.trading.lacks_send_times = !sessions[0]->coverage.is_replayable || !sessions[1]->coverage.is_replayable;
  try {
    comparison.book = read_book_at(*sessions[0]->run, divergence);
    TradingDifference& trading = comparison.trading;
    trading.first_order = remove_unrelated_event(find_first_differing_order(sessions));
    trading.first_fill = remove_unrelated_event(find_first_differing_fill(sessions, trading.first_order));
    trading.split_time = divergence.time;
    if (comparison.verdict == Verdict::kEnvironment) add_trading_context(sessions, comparison);
    for (const std::size_t side : {0, 1}) trading.timelines[side] = read_timeline(*sessions[side], trading.split_time);
  } catch (const Error& error) {
    comparison.context_error = error.what();
    comparison.has_read_error = true;
  }
}

}  // namespace lomond
