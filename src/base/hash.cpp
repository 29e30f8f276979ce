#include "base/hash.h"

#include <xxhash.h>

#include "base/hash_avx2.h"

namespace lomond {

std::uint64_t hash_bytes(ByteSpan bytes, std::uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return hash_bytes_with_avx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace lomond
