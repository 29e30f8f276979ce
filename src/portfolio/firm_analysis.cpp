#include "portfolio/firm_analysis.h"

#include <atomic>
#include <future>

#include "base/parallel.h"
#include "feed/storage/journal_slice_source.h"
#include "runtime/stream/session_reader.h"

namespace lomond {
namespace {

// Of all sessions, and of each one.
constexpr std::size_t kMaxBufferedEventCount = 1 << 20;
constexpr std::size_t kMaxSessionBufferSize = 1 << 13;
constexpr std::size_t kMinSessionBufferSize = 1 << 6;
// A reader of a remote journal mostly waits for round trips.
constexpr std::size_t kMinRemoteLaneCount = 16;
// Less work does not pay for a thread.
constexpr std::size_t kMinEventsPerThread = 4096;

// Reads the sessions on several threads. Each lane has a store and every n-th session.
class SessionMerger {
 public:
  SessionMerger(const RunReader& run, const std::string& path) : readers_(run.get_contents().strategy_names.size()) {
    const std::size_t thread_count =
        run.get_location().is_journal_remote ? std::max(get_core_count(), kMinRemoteLaneCount) : get_core_count();
    stores_.resize(std::min(thread_count, readers_.size()));
    run_in_parallel(stores_.size(), stores_.size(), [&](std::size_t lane) {
      stores_[lane] = run.lease_store();
      for (std::size_t index = lane; index < readers_.size(); index += stores_.size()) {
        readers_[index] = std::make_unique<FirmEventReader>(
            *stores_[lane], get_session_stream(path, run.get_contents().strategy_names[index]), index);
      }
    });
  }

  std::span<const std::unique_ptr<FirmEventReader>> get_readers() const { return readers_; }

  // Returns the time before which all events are buffered. It is later than the first of them.
  Timestamp fill_buffers(const SharedInstruments& instruments) {
    const std::size_t size =
        std::clamp(kMaxBufferedEventCount / readers_.size(), kMinSessionBufferSize, kMaxSessionBufferSize);
    if (std::ranges::any_of(readers_, [&](const auto& reader) { return reader->needs_events(size / 4); })) {
      run_in_parallel(stores_.size(), stores_.size(), [&](std::size_t lane) {
        for (std::size_t index = lane; index < readers_.size(); index += stores_.size())
          readers_[index]->fill_buffer(instruments, size);
      });
    }
    Timestamp horizon = kNever;
    for (const auto& reader : readers_) horizon = std::min(horizon, reader->get_horizon());
    return horizon;
  }

 private:
  std::vector<std::shared_ptr<JournalStore>> stores_;
  std::vector<std::unique_ptr<FirmEventReader>> readers_;
};

class FirmAnalysis {
 public:
  FirmAnalysis(const RunReader& run, const std::string& path, const FirmLimits& limits)
      : run_(run),
        catalog_(read_complete_catalog(run)),
        sessions_(run, path),
        ledger_(path, list_strategies(), limits, catalog_.get_info(catalog_.get_slice_count() - 1).end_time) {
    select_shared_instruments();
  }

  FirmPortfolio analyze_portfolio() {
    if (!instruments_.empty()) read_slices();
    apply_events_before(kNever, nullptr);
    std::vector<std::optional<Money>> profits;
    for (const auto& reader : sessions_.get_readers()) profits.push_back(reader->get_profit());
    return ledger_.finish_portfolio(
        profits, [&](Symbol symbol) { return instruments_[indices_.at(symbol.get_bits())].get_valuation_price(); });
  }

 private:
  static const Catalog& read_complete_catalog(const RunReader& run) {
    run.check_tape_hash();
    if (!run.get_catalog().is_complete()) throw Error("the feed has not ended");
    return run.get_catalog();
  }

  std::vector<const StrategyConfig*> list_strategies() const {
    std::vector<const StrategyConfig*> strategies;
    for (const auto& reader : sessions_.get_readers()) strategies.push_back(&reader->get_config().strategy);
    return strategies;
  }

  // A session alone never gets more than the tape offers, so the other instruments need no book.
  void select_shared_instruments() {
    std::size_t all_symbol_count = 0;
    boost::unordered_flat_map<std::uint64_t, std::size_t> counts;
    for (const StrategyConfig* strategy : list_strategies()) {
      all_symbol_count += strategy->symbols.is_all;
      if (strategy->symbols.is_all) continue;
      for (const Symbol symbol : strategy->symbols.symbols) ++counts[symbol.get_bits()];
    }
    for (const Listing& listing : catalog_.get_listings()) {
      if (all_symbol_count + counts[listing.symbol.get_bits()] < 2) continue;
      indices_.emplace(listing.symbol.get_bits(), instruments_.size());
      instruments_.emplace_back(listing);
      selection_.symbols.push_back(listing.symbol);
    }
  }

  void read_slices() {
    const std::shared_ptr<JournalStore> store = run_.lease_store();
    JournalSliceSource slices(*store, ReadMode::kCommitted, selection_, true, get_core_count());
    const auto build_slice = [&](SliceIndex index) {
      slices.release_slices(index - (index > 0));
      return &slices.get_slice(index);
    };
    std::future<const SliceView*> next_slice = std::async(std::launch::deferred, build_slice, 0);
    for (SliceIndex index = 0; index < catalog_.get_slice_count(); ++index) {
      const SliceView& slice = *next_slice.get();
      if (!slice.info.is_last) next_slice = std::async(std::launch::async, build_slice, index + 1);
      while (
          listed_count_ < instruments_.size() &&
          std::ranges::binary_search(slice.listings, instruments_[listed_count_].get_listing().key, {}, &Listing::key))
        ++listed_count_;
      apply_events_before(slice.info.is_last ? kNever : slice.info.end_time, &slice);
      std::size_t event_count = 0;
      for (const ByteSpan image : slice.partitions) event_count += image.size() / sizeof(MarketEvent);
      visit_instruments(event_count / 16,
                        [&](FirmInstrument& instrument, FirmTrades&) { instrument.finish_slice(slice); });
    }
  }

  void apply_events_before(Timestamp end_time, const SliceView* slice) {
    for (Timestamp time = -1; time < end_time;) {
      time = std::min(end_time, sessions_.fill_buffers(indices_));
      std::size_t event_count = 0;
      for (const auto& reader : sessions_.get_readers()) {
        reader->take_events(time, [&](const FirmEvent& event) {
          if (event.instrument_index >= listed_count_) {
            if (event.kind == FirmEvent::Kind::kFill) trades_.fills.push_back({event});
            return;
          }
          instruments_[event.instrument_index].add_event(event);
          ++event_count;
        });
      }
      if (event_count > 0) {
        visit_instruments(event_count, [&](FirmInstrument& instrument, FirmTrades& trades) {
          if (instrument.has_events()) instrument.apply_events(*slice, trades);
        });
      }
      ledger_.add_trades(trades_);
      trades_.fills.clear();
      trades_.self_crosses.clear();
    }
  }

  // Adds the trades that `visit` finds to trades_.
  void visit_instruments(std::size_t event_count, const auto& visit) {
    const std::size_t thread_count = std::clamp<std::size_t>(event_count / kMinEventsPerThread, 1, get_core_count());
    std::vector<FirmTrades> trades(thread_count);
    std::atomic<std::size_t> next_index = 0;
    run_in_parallel(thread_count, thread_count, [&](std::size_t thread_index) {
      for (std::size_t index = next_index++; index < listed_count_; index = next_index++)
        visit(instruments_[index], trades[thread_index]);
    });
    for (const auto& [fills, self_crosses] : trades) {
      trades_.fills.insert(trades_.fills.end(), fills.begin(), fills.end());
      trades_.self_crosses.insert(trades_.self_crosses.end(), self_crosses.begin(), self_crosses.end());
    }
  }

  const RunReader& run_;
  const Catalog& catalog_;
  SessionMerger sessions_;
  FirmLedger ledger_;
  SymbolSelection selection_;
  SharedInstruments indices_;
  std::vector<FirmInstrument> instruments_;  // In the order of their listings.
  std::size_t listed_count_ = 0;             // By the end of the current slice.
  FirmTrades trades_;
};

}  // namespace

FirmPortfolio analyze_portfolio(const RunReader& run, const std::string& path, const FirmLimits& limits) {
  return FirmAnalysis(run, path, limits).analyze_portfolio();
}

}  // namespace lomond
