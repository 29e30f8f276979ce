#include "adapters/paced_source.h"

#include "io/event_loop.h"

namespace lomond {
namespace {

// Hundreds of followers of every batch would keep the replicas busy. The pause grows with the run, so that it delays
// the last verdict by 5% at most.
constexpr Duration kCaughtUpWait = 15 * kMillisecond;
constexpr Duration kMaxPause = kSecond;

class PacedSource final : public RecordSource {
 public:
  explicit PacedSource(std::unique_ptr<RecordSource> source) : source_(std::move(source)) {}

  std::optional<ByteSpan> read_record() override {
    const Timestamp read_time = get_monotonic_time();
    const auto record = source_->read_record();
    if (get_monotonic_time() - read_time > kCaughtUpWait && !source_->is_sealed())
      sleep_for(std::min(kMaxPause, (read_time - start_time_) / 20));
    return record;
  }

  bool is_sealed() const override { return source_->is_sealed(); }

 private:
  std::unique_ptr<RecordSource> source_;
  const Timestamp start_time_ = get_monotonic_time();
};

}  // namespace

std::unique_ptr<RecordSource> open_paced_source(JournalStore& store, const std::string& stream,
                                                std::uint64_t first_index, ReadMode mode) {
  auto source = store.open_source(stream, first_index, mode);
  if (mode != ReadMode::kFollow) return source;
  return std::make_unique<PacedSource>(std::move(source));
}

}  // namespace lomond
