#include "portfolio/firm_analysis.h"

#include <atomic>

#include "base/parallel.h"
#include "feed/storage/journal_slice_source.h"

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
constexpr std::size_t kMinImageSizePerThread = 4 << 20;

struct AnalysisOptions {
  std::size_t thread_count = 1;
  bool is_running = false;
};

// Reads the sessions on several threads. Each lane has a store and every n-th session.
class SessionMerger {
 public:
  SessionMerger(const RunReader& run, const std::string& path, AnalysisOptions options)
      : is_running_(options.is_running), readers_(run.get_contents().strategy_names.size()) {
    const std::size_t lane_count =
        std::max(options.thread_count, run.get_location().is_journal_remote && !is_running_ ? kMinRemoteLaneCount : 1);
    stores_.resize(std::min(lane_count, readers_.size()));
    for (std::shared_ptr<JournalStore>& store : stores_) store = run.lease_store();
    visit_lanes([&](JournalStore& store, std::size_t index) {
      readers_[index] = std::make_unique<FirmEventReader>(
          store, get_session_stream(path, run.get_contents().strategy_names[index]), index, is_running_);
    });
  }

  std::span<const std::unique_ptr<FirmEventReader>> get_readers() const { return readers_; }

  // Returns a time up to end_time before which all events are buffered. Each call advances it or finds an event.
  Timestamp fill_buffers(const SharedSymbols& symbols, Timestamp end_time) {
    const std::size_t size =
        std::clamp(kMaxBufferedEventCount / readers_.size(), kMinSessionBufferSize, kMaxSessionBufferSize);
    if (std::ranges::any_of(readers_, [&](const auto& reader) { return reader->needs_events(size / 4, end_time); })) {
      visit_lanes([&](JournalStore&, std::size_t index) {
        readers_[index]->fill_buffer(symbols, size, is_running_ ? end_time : kNever);
      });
    }
    for (const auto& reader : readers_) end_time = std::min(end_time, reader->get_horizon());
    return end_time;
  }

 private:
  void visit_lanes(const auto& visit_session) {
    run_in_parallel(stores_.size(), stores_.size(), [&](std::size_t lane) {
      for (std::size_t index = lane; index < readers_.size(); index += stores_.size())
        visit_session(*stores_[lane], index);
    });
  }

  bool is_running_;
  std::vector<std::shared_ptr<JournalStore>> stores_;
  std::vector<std::unique_ptr<FirmEventReader>> readers_;
};

class FirmAnalysis {
 public:
  FirmAnalysis(const RunReader& run, const std::string& path, const FirmLimits& limits, AnalysisOptions options)
      : run_(run),
        thread_count_(options.thread_count),
        sessions_(run, path, options),
        ledger_(path, list_strategies(), limits) {
    select_shared_symbols();
  }

  FirmPortfolio analyze_portfolio() {
    if (shared_symbols_.is_all || !shared_symbols_.symbol_bits.empty()) {
      read_slices();
    } else {
      apply_events_before(kNever, nullptr);
    }
    std::vector<std::optional<Money>> profits;
    for (const auto& reader : sessions_.get_readers()) profits.push_back(reader->get_profit());
    return ledger_.finish_portfolio(
        profits, [&](Symbol symbol) { return instruments_[indices_.at(symbol.get_bits())].get_valuation_price(); });
  }

 private:
  std::vector<const StrategyConfig*> list_strategies() const {
    std::vector<const StrategyConfig*> strategies;
    for (const auto& reader : sessions_.get_readers()) strategies.push_back(&reader->get_config().strategy);
    return strategies;
  }

  // A session alone never gets more than the tape offers, so the other instruments need no book.
  void select_shared_symbols() {
    std::size_t all_symbol_count = 0;
    boost::unordered_flat_map<std::uint64_t, std::size_t> counts;
    for (const StrategyConfig* strategy : list_strategies()) {
      all_symbol_count += strategy->symbols.is_all;
      if (strategy->symbols.is_all) continue;
      for (const Symbol symbol : strategy->symbols.symbols) ++counts[symbol.get_bits()];
    }
    shared_symbols_.is_all = all_symbol_count > 1;
    for (const auto& [bits, count] : counts) {
      if (all_symbol_count + count > 1) shared_symbols_.symbol_bits.insert(bits);
    }
  }

  void read_slices() {
    SymbolSelection selection{shared_symbols_.is_all};
    for (const std::uint64_t bits : shared_symbols_.symbol_bits)
      selection.symbols.push_back(std::bit_cast<Symbol>(bits));
    const std::shared_ptr<JournalStore> store = run_.lease_store();
    JournalSliceSource slices(*store, ReadMode::kCommitted, selection, true, thread_count_);
    for (const SliceView* next_slice = &slices.get_slice(0); next_slice != nullptr;) {
      const SliceView& slice = *std::exchange(next_slice, nullptr);
      run_in_parallel(slice.info.is_last ? 1 : 2, 2, [&](std::size_t task_index) {
        if (task_index == 0) return apply_slice(slice);
        slices.release_slices(slice.info.index);
        next_slice = &slices.get_slice(slice.info.index + 1);
      });
    }
  }

  void apply_slice(const SliceView& slice) {
    for (const Listing& listing : slice.listings.subspan(std::exchange(listing_count_, slice.listings.size()))) {
      if (shared_symbols_.has_symbol(listing.symbol) &&
          indices_.emplace(listing.symbol.get_bits(), instruments_.size()).second)
        instruments_.emplace_back(listing);
    }
    apply_events_before(slice.info.is_last ? kNever : slice.info.end_time, &slice);
    std::size_t size = 0;
    for (const ByteSpan image : slice.partitions) size += image.size();
    visit_instruments(size / kMinImageSizePerThread,
                      [&](FirmInstrument& instrument, FirmTrades&) { instrument.finish_slice(slice); });
  }

  void apply_events_before(Timestamp end_time, const SliceView* slice) {
    for (Timestamp time = -1; time < end_time;) {
      time = sessions_.fill_buffers(shared_symbols_, end_time);
      std::size_t event_count = 0;
      for (const auto& reader : sessions_.get_readers()) {
        reader->take_events(time, [&](const FirmEvent& event) {
          if (const auto index = indices_.find(event.symbol.get_bits()); index != indices_.end()) {
            instruments_[index->second].add_event(event);
            ++event_count;
          } else if (event.kind == FirmEvent::Kind::kFill) {
            trades_.fills.push_back({event});
          }
        });
      }
      if (event_count > 0) {
        visit_instruments(event_count / kMinEventsPerThread, [&](FirmInstrument& instrument, FirmTrades& trades) {
          if (instrument.has_events()) instrument.apply_events(*slice, trades);
        });
      }
      ledger_.add_trades(trades_);
      trades_.fills.clear();
      trades_.self_crosses.clear();
    }
  }

  // Adds the trades that `visit` finds to trades_.
  void visit_instruments(std::size_t useful_thread_count, const auto& visit) {
    std::vector<FirmTrades> trades(std::clamp<std::size_t>(useful_thread_count, 1, thread_count_));
    std::atomic<std::size_t> next_index = 0;
    run_in_parallel(trades.size(), trades.size(), [&](std::size_t thread_index) {
      for (std::size_t index = next_index++; index < instruments_.size(); index = next_index++)
        visit(instruments_[index], trades[thread_index]);
    });
    for (const auto& [fills, self_crosses] : trades) {
      trades_.fills.insert(trades_.fills.end(), fills.begin(), fills.end());
      trades_.self_crosses.insert(trades_.self_crosses.end(), self_crosses.begin(), self_crosses.end());
    }
  }

  const ThreadPoolScope thread_pool_;
  const RunReader& run_;
  std::size_t thread_count_;
  SessionMerger sessions_;
  FirmLedger ledger_;
  std::size_t listing_count_ = 0;
  SharedSymbols shared_symbols_;
  std::vector<FirmInstrument> instruments_;                        // Those of them that are listed so far.
  boost::unordered_flat_map<std::uint64_t, std::size_t> indices_;  // By Symbol::get_bits.
  FirmTrades trades_;
};

}  // namespace

FirmPortfolio analyze_portfolio(const RunReader& run, const std::string& path, const FirmLimits& limits) {
  run.check_tape_hash();
  return FirmAnalysis(run, path, limits, {get_core_count()}).analyze_portfolio();
}

FirmPortfolio analyze_running_portfolio(const RunReader& run, const std::string& path, const FirmLimits& limits,
                                        std::size_t thread_count) {
  return FirmAnalysis(run, path, limits, {thread_count, true}).analyze_portfolio();
}

}  // namespace lomond
