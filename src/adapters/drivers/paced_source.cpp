#include "adapters/drivers/paced_source.h"

#include "io/event_loop.h"

namespace lomond {
namespace {

// Hundreds of followers of every batch would keep the replicas busy. The pause grows with the run, so that it delays
// the last verdict by 5% at most.
constexpr Duration kCaughtUpWait = 15 * kMillisecond;
constexpr Duration kMaxPause = kSecond;
// A follower that gets this much between two waits is reading a backlog.
constexpr std::size_t kBacklogSize = 256 << 10;

class PacedSource final : public RecordSource {
 public:
  explicit PacedSource(std::unique_ptr<RecordSource> source) : source_(std::move(source)) {}

  std::optional<ByteSpan> read_record() override {
    const Timestamp read_time = get_monotonic_time();
    const auto record = source_->read_record();
    const Duration wait_duration = get_monotonic_time() - read_time;
    if (wait_duration > kCaughtUpWait) pause_if_caught_up(read_time, wait_duration);
    size_since_wait_ += record ? record->size() : 0;
    return record;
  }

  bool is_sealed() const override { return source_->is_sealed(); }

 private:
  // One slow read can also be a wait for a core, and a pause would then hold the window of a host that is behind.
  void pause_if_caught_up(Timestamp read_time, Duration wait_duration) {
    const bool is_caught_up = read_time - last_wait_end_time_ < wait_duration && size_since_wait_ < kBacklogSize;
    last_wait_end_time_ = read_time + wait_duration;
    size_since_wait_ = 0;
    if (is_caught_up && !source_->is_sealed()) sleep_for(std::min(kMaxPause, (read_time - start_time_) / 20));
  }

  std::unique_ptr<RecordSource> source_;
  const Timestamp start_time_ = get_monotonic_time();
  Timestamp last_wait_end_time_ = 0;
  std::size_t size_since_wait_ = 0;
};

}  // namespace

std::unique_ptr<RecordSource> open_paced_source(JournalStore& store, const std::string& stream,
                                                std::uint64_t first_index, ReadMode mode) {
  auto source = store.open_source(stream, first_index, mode);
  if (mode != ReadMode::kFollow) return source;
  return std::make_unique<PacedSource>(std::move(source));
}

}  // namespace lomond
