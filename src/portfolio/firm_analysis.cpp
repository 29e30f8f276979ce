#include "portfolio/firm_analysis.h"

#include <atomic>

#include "base/log.h"
#include "base/parallel.h"
#include "feed/storage/journal_slice_source.h"
#include "portfolio/session_merger.h"

namespace lomond {
namespace {

// Less work does not pay for a thread.
constexpr std::size_t kMinEventsPerThread = 4096;
constexpr std::size_t kMinImageSizePerThread = 4 << 20;

class FirmAnalysis {
 public:
  FirmAnalysis(const RunReader& run, const std::string& path, const FirmLimits& limits, std::size_t thread_count,
               JournalFollower* follower)
      : run_(run),
        thread_count_(thread_count),
        sessions_(run, path, thread_count, follower),
        ledger_(path, sessions_.list_strategies(), limits) {
    select_shared_symbols();
  }

  FirmPortfolio analyze_portfolio() {
    if (shared_symbols_.is_all || !shared_symbols_.symbol_bits.empty()) {
      read_slices();
    } else {
      apply_events_before(kNever, nullptr);
    }
    return ledger_.finish_portfolio(sessions_.read_profits(shared_symbols_), [&](Symbol symbol) {
      return instruments_[indices_.at(symbol.get_bits())].get_valuation_price();
    });
  }

 private:
  // A session alone never gets more than the tape offers, so the other instruments need no book.
  void select_shared_symbols() {
    std::size_t all_symbol_count = 0;
    boost::unordered_flat_map<std::uint64_t, std::size_t> counts;
    for (const StrategyConfig* strategy : sessions_.list_strategies()) {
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
      sessions_.take_events(time, [&](const FirmEvent& event) {
        if (const auto index = indices_.find(event.symbol.get_bits()); index != indices_.end()) {
          instruments_[index->second].add_event(event);
          ++event_count;
        } else if (event.kind == FirmEvent::Kind::kFill) {
          trades_.fills.push_back({event});
        }
      });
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
  return FirmAnalysis(run, path, limits, get_core_count(), nullptr).analyze_portfolio();
}

FirmPortfolio analyze_running_portfolio(const RunReader& run, const std::string& path, const FirmLimits& limits,
                                        std::size_t thread_count, JournalFollower& follower) {
  for (;;) {
    const std::size_t rebuild_count = follower.get_rebuild_count();
    try {
      return FirmAnalysis(run, path, limits, thread_count, &follower).analyze_portfolio();
    } catch (const std::exception& error) {
      // A reader can meet the records of a rebuild before the launcher has learned of it.
      if (!follower.wait_for_rebuild(rebuild_count)) throw;
      log_info("the portfolio's analysis starts again: {}", error.what());
    }
  }
}

}  // namespace lomond
