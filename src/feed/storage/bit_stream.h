// Numbers as sequences of bits, the least significant first. Both classes access whole words, so their buffers need
// kBitStreamPadding bytes after the last bit. The codes need no table, and a common value takes no branch.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

namespace lomond {

inline constexpr std::size_t kBitStreamPadding = 8;

// A *sized* number n has the width of n + 1 in this many bits, and then the bits below its leading one.
inline constexpr int kWidthBitCount = 5;
inline constexpr int kEscapeWidth = (1 << kWidthBitCount) - 1;
// An exponential Golomb code has this many leading zeros only as an escape.
inline constexpr int kEscapeZeroCount = 20;
// After either escape, a number has its length in this many bits, and then all its bits.
inline constexpr int kLengthBitCount = 6;

constexpr std::uint64_t get_low_bits(std::uint64_t value, int count) {
  return value & ((std::uint64_t{1} << count) - 1);
}

class BitWriter {
 public:
  explicit BitWriter(std::uint8_t* output) : output_(output) {}

  // Requires count <= 56, and no higher bit in `bits`.
  void write_bits(std::uint64_t bits, int count) {
    word_ |= bits << bit_count_;
    std::memcpy(output_, &word_, sizeof(word_));
    bit_count_ += count;
    output_ += bit_count_ / 8;
    word_ >>= bit_count_ & ~7U;
    bit_count_ %= 8;
  }

  void write_sized(std::uint64_t value) {
    if (value >= (std::uint64_t{1} << kEscapeWidth) - 1) [[unlikely]] {
      write_bits(kEscapeWidth, kWidthBitCount);
      return write_escaped(value);
    }
    const int width = static_cast<int>(std::bit_width(value + 1)) - 1;
    write_bits(get_low_bits(value + 1, width) << kWidthBitCount | width, kWidthBitCount + width);
  }

  // Values below 2^order take order + 1 bits, and each doubling two more. Requires order <= 8.
  void write_golomb(std::uint64_t value, int order) {
    if (value >> order >= (std::uint64_t{1} << kEscapeZeroCount) - 1) [[unlikely]] {
      write_bits(0, kEscapeZeroCount);
      return write_escaped(value);
    }
    value += std::uint64_t{1} << order;
    const int width = static_cast<int>(std::bit_width(value)) - 1;
    const int zero_count = width - order;
    write_bits((get_low_bits(value, width) << 1 | 1) << zero_count, zero_count + 1 + width);
  }

  // Fills the current byte with zeros, and returns the next one.
  std::uint8_t* finish_byte() const { return output_ + (bit_count_ == 0 ? 0 : 1); }

 private:
  void write_escaped(std::uint64_t value) {
    const int length = static_cast<int>(std::bit_width(value));
    write_bits(length - 1, kLengthBitCount);
    write_bits(get_low_bits(value, 32), std::min(length, 32));
    write_bits(value >> 32, std::max(length - 32, 0));
  }

  std::uint8_t* output_;
  std::uint64_t word_ = 0;  // The bits of the current byte.
  unsigned bit_count_ = 0;
};

class BitReader {
 public:
  explicit BitReader(const std::uint8_t* input) : input_(input) {}

  // The reads up to the next call may take 57 bits in all. A number takes at most 36 or 40 + order of them.
  void load_word() {
    std::memcpy(&word_, input_ + position_ / 8, sizeof(word_));
    word_ >>= position_ % 8;
  }

  std::uint64_t read_bits(int count) {
    position_ += count;
    return get_low_bits(std::exchange(word_, word_ >> count), count);
  }

  std::uint64_t read_sized() {
    const auto width = static_cast<int>(read_bits(kWidthBitCount));
    if (width == kEscapeWidth) [[unlikely]] {
      return read_escaped();
    }
    return read_bits(width) + (std::uint64_t{1} << width) - 1;
  }

  std::uint64_t read_golomb(int order) {
    if (get_low_bits(word_, kEscapeZeroCount) == 0) [[unlikely]] {
      position_ += kEscapeZeroCount;
      return read_escaped();
    }
    const int zero_count = std::countr_zero(word_);
    read_bits(zero_count + 1);
    const int width = zero_count + order;
    return read_bits(width) + (std::uint64_t{1} << width) - (std::uint64_t{1} << order);
  }

  // Returns the first byte of which no bit has been read.
  const std::uint8_t* finish_byte() const { return input_ + (position_ + 7) / 8; }

 private:
  std::uint64_t read_escaped() {
    load_word();
    const int length = static_cast<int>(read_bits(kLengthBitCount)) + 1;
    const std::uint64_t low_bits = read_bits(std::min(length, 32));
    load_word();
    return read_bits(std::max(length - 32, 0)) << 32 | low_bits;
  }

  const std::uint8_t* input_;
  std::size_t position_ = 0;
  std::uint64_t word_ = 0;
};

}  // namespace lomond
