// An atomic 32-bit value in memory that a strategy can overwrite, with a checksum in the same 64-bit word.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/hash.h"

namespace lomond {

class CheckedWord {
 public:
  static constexpr std::uint64_t kInvalid = UINT32_MAX;

  explicit CheckedWord(std::uint64_t value) : word_(encode_word(value)) {}
  CheckedWord() : CheckedWord(0) {}

  CheckedWord& operator=(std::uint64_t value) {
    word_ = encode_word(std::min(value, kInvalid));
    return *this;
  }
  // Returns kInvalid after a stray write.
  std::uint64_t load() const {
    const std::uint64_t word = word_;
    return word == encode_word(word & kInvalid) ? word & kInvalid : kInvalid;
  }
  operator std::uint64_t() const { return load(); }

 private:
  static constexpr std::uintptr_t kMinPageSize = 4096;

  // The offset is equal in all mappings, and makes the copy of another word invalid. No checksum is 0.
  std::uint64_t encode_word(std::uint64_t value) const {
    const std::uint64_t offset = reinterpret_cast<std::uintptr_t>(this) % kMinPageSize;
    return (mix_bits(offset << 32 | value) | 1) << 32 | value;
  }

  std::atomic<std::uint64_t> word_;
};

}  // namespace lomond
