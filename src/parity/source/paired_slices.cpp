#include "parity/source/paired_slices.h"

#include <algorithm>

namespace lomond {
namespace {

struct SharedSlices {
  std::unique_ptr<SliceSource> source;
  std::array<SliceIndex, 2> released_indices{};
};

class PairedSlices final : public SliceSource {
 public:
  PairedSlices(std::shared_ptr<SharedSlices> shared, std::size_t side) : shared_(std::move(shared)), side_(side) {}

  const SliceView& get_slice(SliceIndex index) override { return shared_->source->get_slice(index); }
  SliceIndex find_slice(Timestamp time) override { return shared_->source->find_slice(time); }

  void release_slices(SliceIndex index) override {
    shared_->released_indices[side_] = index;
    shared_->source->release_slices(std::ranges::min(shared_->released_indices));
  }

  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override {
    return shared_->source->fetch_snapshot(partition, time);
  }

 private:
  std::shared_ptr<SharedSlices> shared_;
  std::size_t side_;
};

}  // namespace

std::array<std::unique_ptr<SliceSource>, 2> share_slices(std::unique_ptr<SliceSource> slices) {
  const auto shared = std::make_shared<SharedSlices>(SharedSlices{std::move(slices)});
  return {std::make_unique<PairedSlices>(shared, 0), std::make_unique<PairedSlices>(shared, 1)};
}

}  // namespace lomond
