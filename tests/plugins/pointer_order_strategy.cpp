// Records a value that depends on the order of its blocks' addresses.
#include <memory>
#include <vector>

#include "lomond/strategy.h"

namespace {

class PointerOrderStrategy final : public lomond::Strategy {
 public:
  explicit PointerOrderStrategy(const lomond::Parameters& parameters) : blocks_(12) {
    const auto block_size = static_cast<std::size_t>(parameters.get_integer("block_size", 1));
    for (std::vector<char>& block : blocks_) block.resize(block_size);
  }

  void on_start(lomond::StrategyContext& context) override {
    for (std::size_t index = 1; index < blocks_.size(); ++index)
      context.record_signal("is_ascending", std::less()(blocks_[index - 1].data(), blocks_[index].data()) ? 1 : 0);
  }

 private:
  std::vector<std::vector<char>> blocks_;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(PointerOrderStrategy)
