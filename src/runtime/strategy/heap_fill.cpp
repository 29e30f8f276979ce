#include "runtime/strategy/heap_fill.h"

#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "base/next_definition.h"
#include "runtime/strategy/allocation_failure.h"

namespace lomond {
namespace {

// Filling commits memory, so the bytes of a block beyond this size are filled only until the budget is spent.
constexpr std::size_t kAlwaysFilledSize = 64 << 10;
constexpr std::size_t kLargeBlockFillBudget = 16 << 20;

struct FillState {
  const CallMonitor* monitor = nullptr;
  std::uint8_t fill_byte = 0;
  std::size_t remaining_budget = 0;
  BlockSorter* block_sorter = nullptr;
};

constinit thread_local FillState fill_state;

// As an integer or a double, the three values are zero, large and positive, and large and negative.
std::uint8_t get_fill_byte(std::string_view path) {
  if (path == "sim") return 0x00;
  return path == "live" ? 0x5B : 0xC5;
}

[[maybe_unused]] bool is_fill_active() {
  const CallMonitor* monitor = fill_state.monitor;
  return monitor != nullptr && monitor->current_call.load(std::memory_order_relaxed) != CallMonitor::kNoCall;
}

// Fills the bytes from `offset` to `size`, and returns `block`.
[[maybe_unused]] void* fill_block(void* block, std::size_t offset, std::size_t size) {
  if (check_allocation(block, size) == nullptr || !is_fill_active() || size <= offset) return block;
  const std::size_t fill_size = std::min(size - offset, kAlwaysFilledSize + fill_state.remaining_budget);
  if (fill_size > kAlwaysFilledSize) fill_state.remaining_budget -= fill_size - kAlwaysFilledSize;
  std::memset(static_cast<char*>(block) + offset, fill_state.fill_byte, fill_size);
  return block;
}

constinit std::atomic<void* (*)(std::size_t) noexcept> next_malloc = nullptr;

[[maybe_unused, gnu::noinline]] void* allocate_and_fill(std::size_t size) noexcept {
  if (next_malloc == nullptr) next_malloc = LOMOND_NEXT_DEFINITION(malloc);
  BlockSorter* sorter = is_fill_active() ? fill_state.block_sorter : nullptr;
  return fill_block(sorter != nullptr ? sorter->take_block(size, next_malloc) : next_malloc.load()(size), 0, size);
}

// A wrapper's first call uses dlsym, which frees the state of dlerror. That must not happen inside dlerror, which
// allocates.
[[gnu::constructor]] void resolve_allocation_functions() {
  void* volatile block = std::calloc(1, 1);
  block = std::realloc(block, 2);
  std::free(block);
}

}  // namespace

HeapFill::HeapFill(const CallMonitor& monitor, std::string_view path, PathVariations variations)
    : block_sorter_(path == "live") {
  fill_state = {&monitor, get_fill_byte(path), kLargeBlockFillBudget,
                variations.sorts_blocks && path != "sim" ? &block_sorter_ : nullptr};
}

HeapFill::~HeapFill() { fill_state = {}; }

}  // namespace lomond

// These wrap the C library's functions for the whole process. Its own M_PERTURB skips blocks from the thread cache, and
// would also fill the harness's slices; see journal/decisions/strategy-isolation.md.
#ifndef LOMOND_HAS_SANITIZER
extern "C" {

void* malloc(std::size_t size) noexcept {
  // The harness's own allocations pay for three tests and a call.
  const auto allocate = lomond::next_malloc.load(std::memory_order_relaxed);
  return allocate != nullptr && !lomond::is_fill_active() ? lomond::check_allocation(allocate(size), size)
                                                          : lomond::allocate_and_fill(size);
}

void* realloc(void* block, std::size_t size) noexcept {
  const std::size_t old_size = lomond::is_fill_active() ? malloc_usable_size(block) : size;
  return lomond::fill_block(LOMOND_NEXT_DEFINITION(realloc)(block, size), old_size, size);
}

void* aligned_alloc(std::size_t alignment, std::size_t size) noexcept {
  return lomond::fill_block(LOMOND_NEXT_DEFINITION(aligned_alloc)(alignment, size), 0, size);
}

// Its own name would conflict with the declaration in the intrinsics headers of clang.
int allocate_aligned_block(void** block, std::size_t alignment, std::size_t size) noexcept asm("posix_memalign");
int allocate_aligned_block(void** block, std::size_t alignment, std::size_t size) noexcept {
  const int error = LOMOND_NEXT_DEFINITION(posix_memalign)(block, alignment, size);
  if (error == 0) lomond::fill_block(*block, 0, size);
  if (error == ENOMEM) lomond::record_allocation_failure();
  return error;
}

}  // extern "C"
#endif
