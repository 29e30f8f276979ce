// The binary encoding of internal messages and stored records.
//
// Integers and enums are LEB128 (zigzag if signed), and one-byte types and doubles are verbatim. Strings, vectors
// and ByteSpans have a count prefix, optionals a presence byte and variants an index. An aggregate is the members that
// the Layout visits: all of them here, and those of a schema in format/schema.h. A class takes part by defining
// `auto get_fields() { return std::tie(...); }`, or has its own encoding by defining append_encoding(Bytes&) and
// read_encoding(ByteSpan), which returns the unread bytes.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "lomond/types.h"

namespace lomond {

template <typename Type, template <typename...> typename Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename Type>
concept EncodedVerbatim =
    (std::is_scalar_v<Type> && sizeof(Type) == 1) || std::is_same_v<Type, double> || std::is_same_v<Type, Symbol>;

template <typename Type>
concept ByteString = std::is_same_v<Type, Bytes> || std::is_same_v<Type, ByteSpan> || std::is_same_v<Type, std::string>;

// Every member of an aggregate, in the order of declaration.
struct ReflectedLayout {
  template <typename Type, typename Visitor>
  [[gnu::always_inline]] static void visit_members(Type& value, const Visitor& visit) {
    visit_indices(value, visit, std::make_index_sequence<boost::pfr::tuple_size_v<std::remove_const_t<Type>>>());
  }

  static void check_value(const auto&) {}

 private:
  template <typename Type, typename Visitor, std::size_t... kIndices>
  [[gnu::always_inline]] static void visit_indices(Type& value, const Visitor& visit,
                                                   std::index_sequence<kIndices...>) {
    (visit(boost::pfr::get<kIndices>(value)), ...);
  }
};

// Appends to a buffer that outlives it.
template <typename Layout>
class BasicEncoder {
 public:
  explicit BasicEncoder(Bytes& output) : output_(output) {}

  template <typename... Types>
  void write(const Types&... values) {
    flush_buffer(write_values(buffer_.data(), values...));
  }

 private:
  // The end of the bytes in buffer_. Functions take and return it, because every byte store could alias a member.
  using Cursor = std::uint8_t*;

  static constexpr std::size_t kFlushSize = 256;
  static constexpr std::size_t kMaxScalarSize = 10;

  [[gnu::noinline]] Cursor flush_buffer(Cursor cursor) {
    append_bytes(output_, {buffer_.data(), cursor});
    return buffer_.data();
  }

  Cursor reserve_scalar(Cursor cursor) { return cursor < &buffer_[kFlushSize] ? cursor : flush_buffer(cursor); }

  [[gnu::always_inline]] Cursor write_varint(Cursor cursor, std::uint64_t value) {
    if (value >= 0x80 || cursor >= &buffer_[kFlushSize]) return write_any_varint(cursor, value);
    *cursor = static_cast<std::uint8_t>(value);
    return cursor + 1;
  }

  // Builds the last eight bytes as one word, because the length of a loop over them would be unpredictable.
  [[gnu::noinline]] Cursor write_any_varint(Cursor cursor, std::uint64_t value) {
    static_assert(std::endian::native == std::endian::little);
    cursor = reserve_scalar(cursor);
    for (; value >> 56 != 0; value >>= 7) *cursor++ = static_cast<std::uint8_t>(value | 0x80);
    const unsigned last_index = static_cast<unsigned>(std::bit_width(value | 1) - 1) / 7;
    value = (value & 0x0000'0000'0FFF'FFFF) | (value & 0x00FF'FFFF'F000'0000) << 4;
    value = (value & 0x0000'3FFF'0000'3FFF) | (value & 0x0FFF'C000'0FFF'C000) << 2;
    value = (value & 0x007F'007F'007F'007F) | (value & 0x3F80'3F80'3F80'3F80) << 1;
    value |= 0x8080'8080'8080'8080 & ((std::uint64_t{1} << 8 * last_index) - 1);
    std::memcpy(cursor, &value, sizeof(value));
    return cursor + last_index + 1;
  }

  template <typename... Types>
  Cursor write_values(Cursor cursor, const Types&... values) {
    ((cursor = write_value(cursor, values)), ...);
    return cursor;
  }

  template <typename Type>
  Cursor write_value(Cursor cursor, const Type& value) {
    [[maybe_unused]] const auto write_fields = [this, cursor](const auto&... fields) {
      return this->write_values(cursor, fields...);
    };
    if constexpr (EncodedVerbatim<Type>) {
      cursor = reserve_scalar(cursor);
      std::memcpy(cursor, &value, sizeof(Type));
      return cursor + sizeof(Type);
    } else if constexpr (std::is_enum_v<Type> || std::is_unsigned_v<Type>) {
      return write_varint(cursor, static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_integral_v<Type>) {
      const auto sign_mask = static_cast<std::uint64_t>(std::int64_t{value} >> 63);
      return write_varint(cursor, static_cast<std::uint64_t>(value) << 1 ^ sign_mask);
    } else if constexpr (ByteString<Type>) {
      cursor = flush_buffer(write_varint(cursor, value.size()));
      append_bytes(output_, {reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
      return cursor;
    } else if constexpr (requires { value.begin(); }) {
      if constexpr (requires(Type sequence) { sequence.clear(); }) cursor = write_varint(cursor, value.size());
      for (const auto& element : value) cursor = write_value(cursor, element);
      return cursor;
    } else if constexpr (kIsInstanceOf<Type, std::optional>) {
      return value ? write_fields(true, *value) : write_fields(false);
    } else if constexpr (kIsInstanceOf<Type, std::variant>) {
      return std::visit([&](const auto& alternative) { return write_fields(value.index(), alternative); }, value);
    } else if constexpr (requires { value.append_encoding(output_); }) {
      cursor = flush_buffer(cursor);
      value.append_encoding(output_);
      return cursor;
    } else if constexpr (requires(Type object) { object.get_fields(); }) {
      return std::apply(write_fields, const_cast<Type&>(value).get_fields());
    } else {
      Layout::visit_members(value, [&](const auto& member)
                                       __attribute__((always_inline)) { cursor = this->write_value(cursor, member); });
      return cursor;
    }
  }

  Bytes& output_;
  std::array<std::uint8_t, kFlushSize + kMaxScalarSize> buffer_;  // Collects scalars during one write().
};

// Reads untrusted bytes; throws Error if they are truncated or malformed. A decoded ByteSpan points into the input.
template <typename Layout>
class BasicDecoder {
 public:
  explicit BasicDecoder(ByteSpan input = {}) : next_(input.data()), end_(input.data() + input.size()) {}

  bool is_at_end() const { return next_ == end_; }
  ByteSpan get_remainder() const { return {next_, end_}; }

  template <typename Type>
  Type read() {
    Type value{};
    read_into(value);
    return value;
  }

  // Throws Error if any input follows the value.
  template <typename Type>
  Type read_last() {
    Type value = read<Type>();
    if (!is_at_end()) throw Error("malformed message: {} trailing bytes", end_ - next_);
    return value;
  }

  template <typename... Types>
  void read_into(Types&... values) {
    next_ = read_values(next_, values...);
  }

  ByteSpan read_bytes(std::size_t size) { return {std::exchange(next_, skip_bytes(next_, size)), size}; }

 private:
  // The next byte. Functions take and return it, because every store of a field could alias a member.
  using Cursor = const std::uint8_t*;

  struct Varint {
    std::uint64_t value;
    Cursor end;
  };

  [[noreturn, gnu::noinline]] void throw_truncation_error(Cursor cursor, std::size_t size) const {
    throw Error("truncated message: a field needs {} bytes and {} remain", size, end_ - cursor);
  }

  [[noreturn, gnu::noinline]] static void throw_range_error(std::uint64_t value, std::uint64_t maximum) {
    throw Error("malformed message: encoded value {} exceeds the maximum {} of its field", value, maximum);
  }

  [[gnu::always_inline]] static std::uint64_t check_range(std::uint64_t value, std::uint64_t maximum) {
    if (value > maximum) [[unlikely]] {
      throw_range_error(value, maximum);
    }
    return value;
  }

  [[gnu::always_inline]] Cursor skip_bytes(Cursor cursor, std::size_t size) const {
    if (size > static_cast<std::size_t>(end_ - cursor)) [[unlikely]] {
      throw_truncation_error(cursor, size);
    }
    return cursor + size;
  }

  [[gnu::always_inline]] Varint read_varint(Cursor cursor) const {
    return cursor != end_ && *cursor < 0x80 ? Varint{*cursor, cursor + 1} : read_any_varint(cursor);
  }

  // Takes up to eight bytes as one word, because the length of a loop over them would be unpredictable.
  [[gnu::noinline]] Varint read_any_varint(Cursor cursor) const {
    std::uint64_t word = UINT64_MAX;
    if (end_ - cursor >= 8) std::memcpy(&word, cursor, sizeof(word));
    if (const std::uint64_t last_bytes = ~word & 0x8080'8080'8080'8080; last_bytes != 0) [[likely]] {
      word &= last_bytes ^ (last_bytes - 1);
      word = (word & 0x007F'007F'007F'007F) | (word & 0x7F00'7F00'7F00'7F00) >> 1;
      word = (word & 0x0000'3FFF'0000'3FFF) | (word & 0x3FFF'0000'3FFF'0000) >> 2;
      word = (word & 0x0000'0000'0FFF'FFFF) | (word & 0x0FFF'FFFF'0000'0000) >> 4;
      return {word, cursor + std::countr_zero(last_bytes) / 8 + 1};
    }
    std::uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      const std::uint8_t byte = *std::exchange(cursor, skip_bytes(cursor, 1));
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (shift == 63) check_range(byte, 1);
      if (byte < 0x80) return {value, cursor};
    }
  }

  template <std::size_t kIndex = 0, typename Variant>
  Cursor read_alternative(Cursor cursor, Variant& value, std::uint64_t index) const {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      throw Error("malformed message: type index {} is not below {}", index, kIndex);
    } else if (index == kIndex) {
      return read_value(cursor, value.template emplace<kIndex>());
    } else {
      return read_alternative<kIndex + 1>(cursor, value, index);
    }
  }

  template <typename... Types>
  Cursor read_values(Cursor cursor, Types&... values) const {
    ((cursor = read_value(cursor, values)), ...);
    return cursor;
  }

  template <typename Type>
  [[gnu::always_inline]] Cursor read_value(Cursor cursor, Type& value) const {
    if constexpr (EncodedVerbatim<Type>) {
      const Cursor end = skip_bytes(cursor, sizeof(Type));
      if constexpr (std::is_same_v<Type, bool>) check_range(*cursor, 1);
      std::memcpy(reinterpret_cast<std::uint8_t*>(&value), cursor, sizeof(Type));
      if constexpr (std::is_enum_v<Type>) Layout::check_value(value);
      return end;
    } else if constexpr (std::is_scalar_v<Type>) {
      const auto [bits, end] = read_varint(cursor);
      check_range(bits, std::numeric_limits<std::make_unsigned_t<Type>>::max());
      value = static_cast<Type>(std::is_signed_v<Type> ? bits >> 1 ^ (0 - (bits & 1)) : bits);
      if constexpr (std::is_enum_v<Type>) Layout::check_value(value);
      return end;
    } else {
      return read_compound(cursor, value);
    }
  }

  template <typename Type>
  Cursor read_compound(Cursor cursor, Type& value) const {
    if constexpr (ByteString<Type>) {
      const auto [size, begin] = read_varint(cursor);
      cursor = skip_bytes(begin, size);
      value = Type(begin, cursor);
    } else if constexpr (requires { value.emplace_back(); }) {
      auto [count, begin] = read_varint(cursor);
      value.clear();
      // The count is untrusted until the elements have been read.
      constexpr std::uint64_t kMaxReservedCount = 64;
      if constexpr (requires { value.reserve(0); }) value.reserve(std::min(count, kMaxReservedCount));
      for (cursor = begin; count > 0; --count) cursor = read_value(cursor, value.emplace_back());
    } else if constexpr (requires { value.begin(); }) {
      for (auto& element : value) cursor = read_value(cursor, element);
    } else if constexpr (kIsInstanceOf<Type, std::optional>) {
      bool is_present = false;
      cursor = read_value(cursor, is_present);
      value.reset();
      if (is_present) cursor = read_value(cursor, value.emplace());
    } else if constexpr (kIsInstanceOf<Type, std::variant>) {
      const auto [index, begin] = read_varint(cursor);
      cursor = read_alternative(begin, value, index);
    } else if constexpr (requires { value.read_encoding(ByteSpan()); }) {
      cursor = end_ - value.read_encoding(ByteSpan(cursor, end_)).size();
    } else if constexpr (requires { value.get_fields(); }) {
      cursor = std::apply([&](auto&... fields) { return this->read_values(cursor, fields...); }, value.get_fields());
    } else {
      Layout::visit_members(
          value, [&](auto& member) __attribute__((always_inline)) { cursor = this->read_value(cursor, member); });
      Layout::check_value(value);
    }
    return cursor;
  }

  Cursor next_;
  Cursor end_;
};

using Encoder = BasicEncoder<ReflectedLayout>;
using Decoder = BasicDecoder<ReflectedLayout>;

template <typename... Types>
Bytes encode_value(const Types&... values) {
  Bytes output;
  Encoder(output).write(values...);
  return output;
}

// Decodes the start of `input`.
template <typename Type>
Type decode_value(ByteSpan input) {
  return Decoder(input).read<Type>();
}

// Builds a std::visit visitor from lambdas.
template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};

}  // namespace lomond
