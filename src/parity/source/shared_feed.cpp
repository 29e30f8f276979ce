#include "parity/source/shared_feed.h"

#include <condition_variable>
#include <future>
#include <set>

#include "base/parallel.h"
#include "book/selection_union.h"
#include "feed/storage/journal_slice_source.h"
#include "parity/stored_run/earlier_rules.h"
#include "parity/stored_run/store_pool.h"
#include "runtime/delivery/rank_merger.h"

namespace lomond {
namespace {

constexpr std::size_t kMaxSessionsPerPass = 512;

// The slices from the slowest consumer's on. It waits only for the slice that it needs, so there is no deadlock.
class SliceWindow {
 public:
  // Each consumer starts at slice 0.
  SliceWindow(JournalStore& store, SymbolSelection selection, std::size_t consumer_count)
      : chunks_(store, ReadMode::kCommitted, 0, get_core_count()),
        builder_(store, chunks_, {.selection = std::move(selection), .thread_count = get_core_count()}),
        ranks_events_(consumer_count >= kMinRankingSessionCount) {
    while (positions_.size() < consumer_count) positions_.insert(0);
  }

  // Returns when every consumer has ended, or the next slice cannot be built.
  void build_slices() {
    try {
      const ThreadPoolScope thread_pool;
      while (wait_for_free_slot()) build_next_slice();
    } catch (...) {
      const std::scoped_lock lock(mutex_);
      error_ = std::current_exception();
      slice_built_.notify_all();
    }
  }

  const SliceView& wait_for_slice(SliceIndex index) {
    std::unique_lock lock(mutex_);
    slice_built_.wait(lock, [&] { return index < built_count_ || error_; });
    if (index >= built_count_) std::rethrow_exception(error_);
    return slots_[index % slots_.size()].view;
  }

  // Without new_position, the consumer ends.
  void move_consumer(SliceIndex position, std::optional<SliceIndex> new_position) {
    const std::scoped_lock lock(mutex_);
    positions_.erase(positions_.find(position));
    if (new_position) positions_.insert(*new_position);
    if (!positions_.contains(position)) slice_released_.notify_one();
  }

 private:
  struct Slot {
    SliceView view;
    ImageMemory memory;
  };

  static constexpr std::size_t kSlotCount = 4;

  bool wait_for_free_slot() {
    std::unique_lock lock(mutex_);
    slice_released_.wait(lock,
                         [this] { return positions_.empty() || built_count_ < *positions_.begin() + slots_.size(); });
    return !positions_.empty();
  }

  void build_next_slice() {
    Slot& slot = slots_[built_count_ % slots_.size()];
    const std::optional<BuiltSlice> slice = builder_.build_slice(slot.memory.get_allocator());
    if (!slice) throw Error("the journalled feed ends before slice {}", built_count_);
    if (ranks_events_) rank_events(slice->view);
    slot.view = slice->view;
    std::unique_lock lock(mutex_);
    ++built_count_;
    lock.unlock();
    slice_built_.notify_all();
  }

  JournalChunkSource chunks_;
  SliceBuilder builder_;
  const bool ranks_events_;
  std::vector<Slot> slots_ = std::vector<Slot>(kSlotCount);
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable slice_built_;
  std::condition_variable slice_released_;
  std::multiset<SliceIndex> positions_;  // The first unreleased slice of each consumer.
  SliceIndex built_count_ = 0;
  std::exception_ptr error_;
};

class WindowConsumer final : public SliceSource {
 public:
  WindowConsumer(SliceWindow& window, std::unique_ptr<SliceSource> journal)
      : window_(window), journal_(std::move(journal)) {}
  ~WindowConsumer() override { window_.move_consumer(position_, std::nullopt); }

  const SliceView& get_slice(SliceIndex index) override { return window_.wait_for_slice(index); }
  void release_slices(SliceIndex index) override {
    if (index > position_) window_.move_consumer(std::exchange(position_, index), index);
  }
  SliceIndex find_slice(Timestamp time) override { return journal_->find_slice(time); }
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override {
    return journal_->fetch_snapshot(partition, time);
  }

 private:
  SliceWindow& window_;
  std::unique_ptr<SliceSource> journal_;
  SliceIndex position_ = 0;
};

}  // namespace

void visit_sessions(const RunReader& run, std::span<const SessionScan* const> sessions, const SessionVisitor& visitor) {
  StorePool pool(std::min(get_core_count(), sessions.size()), [&] { return run.open_store(); });
  const RunReader pooled_run(run.get_contents(), run.get_location(), [&] { return pool.open_store(); });
  for (std::size_t first_index = 0; first_index < sessions.size(); first_index += kMaxSessionsPerPass) {
    const auto batch = sessions.subspan(first_index, std::min(kMaxSessionsPerPass, sessions.size() - first_index));
    const auto get_selection = [](const SessionScan* session) { return session->get_config().strategy.symbols; };
    SliceWindow window(run.get_store(), unite_selections(batch, get_selection), batch.size());
    std::vector<std::future<void>> tasks;
    // If a thread cannot start, the remaining consumers must end before `tasks` waits for the others.
    std::vector<std::unique_ptr<SliceSource>> consumers;
    consumers.reserve(batch.size());
    for (const SessionScan* session : batch)
      consumers.push_back(
          convert_slices(std::make_unique<WindowConsumer>(window, pooled_run.open_slices(get_selection(session))),
                         run.get_contents().rules));
    const auto visit_session = [&](std::size_t index, std::unique_ptr<SliceSource> slices) {
      SessionScan session = *sessions[index];
      session.run = &pooled_run;
      visitor(index, session, std::move(slices));
    };
    tasks.push_back(std::async(std::launch::async, [&] { window.build_slices(); }));
    for (std::size_t index = 0; index < batch.size(); ++index)
      tasks.push_back(std::async(std::launch::async, visit_session, first_index + index, std::move(consumers[index])));
    for (std::future<void>& task : tasks) task.get();
  }
}

}  // namespace lomond
