// Compiled with -mavx2, so it must not use an inline function that other files share.
#include "base/hash_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace lomond {

std::uint64_t hash_bytes_with_avx2(const void* data, std::size_t size, std::uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace lomond
