// Records a heap byte that it has not written, from the allocation that `source` names.
#include <cstdlib>

#include "lomond/strategy.h"

namespace {

constexpr std::size_t kSmallSize = 256;
constexpr std::size_t kLargeSize = 4 << 20;

// The volatile pointer keeps the compiler from removing the allocation.
double read_last_byte_and_free(void* block, std::size_t size) {
  const std::uint8_t* volatile bytes = static_cast<std::uint8_t*>(block);
  const std::uint8_t byte = bytes[size - 1];
  std::free(block);
  return byte;
}

class UninitializedStrategy final : public lomond::Strategy {
 public:
  explicit UninitializedStrategy(const lomond::Parameters& parameters) : source_(parameters.get_string("source", "")) {}

  void on_stop(lomond::StrategyContext& context) override { context.record_signal("byte", read_byte()); }

 private:
  double read_byte() const {
    if (source_ == "member") return member_;
    if (source_ == "large_block") return read_last_byte_and_free(std::malloc(kLargeSize), kLargeSize);
    if (source_ == "realloc") return read_last_byte_and_free(std::realloc(std::calloc(1, 8), kSmallSize), kSmallSize);
    if (source_ == "aligned_alloc") return read_last_byte_and_free(std::aligned_alloc(64, kSmallSize), kSmallSize);
    const double zero = read_last_byte_and_free(std::calloc(1, kSmallSize), kSmallSize);
    return source_ == "reused_block" ? read_last_byte_and_free(std::malloc(kSmallSize), kSmallSize) : zero;
  }

  std::string source_;
  volatile std::uint8_t member_;
};

}  // namespace

LOMOND_EXPORT_STRATEGY(UninitializedStrategy)
