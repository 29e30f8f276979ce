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
  explicit BasicDecoder(ByteSpan input = {}) : input_(input) {}

  bool is_at_end() const { return input_.empty(); }
  ByteSpan get_remainder() const { return input_; }

  template <typename Type>
  Type read() {
    Type value{};
    read_value(value);
    return value;
  }

  // Throws Error if any input follows the value.
  template <typename Type>
  Type read_last() {
    Type value = read<Type>();
    if (!is_at_end()) throw Error("malformed message: {} trailing bytes", input_.size());
    return value;
  }

  template <typename... Types>
  void read_into(Types&... values) {
    (read_value(values), ...);
  }

  ByteSpan read_bytes(std::size_t size) {
    if (size > input_.size()) [[unlikely]] {
      throw_truncation_error(size);
    }
    const ByteSpan bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

 private:
  [[noreturn, gnu::noinline]] void throw_truncation_error(std::size_t size) const {
    throw Error("truncated message: a field needs {} bytes and {} remain", size, input_.size());
  }

  [[noreturn, gnu::noinline]] static void throw_range_error(std::uint64_t value, std::uint64_t maximum) {
    throw Error("malformed message: encoded value {} exceeds the maximum {} of its field", value, maximum);
  }

  static std::uint64_t check_range(std::uint64_t value, std::uint64_t maximum) {
    if (value > maximum) [[unlikely]] {
      throw_range_error(value, maximum);
    }
    return value;
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      const std::uint8_t byte = read_bytes(1)[0];
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (shift == 63) check_range(byte, 1);
      if (byte < 0x80) return value;
    }
  }

  template <std::size_t kIndex = 0, typename Variant>
  void read_alternative(Variant& value, std::uint64_t index) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      throw Error("malformed message: type index {} is not below {}", index, kIndex);
    } else if (index == kIndex) {
      read_value(value.template emplace<kIndex>());
    } else {
      read_alternative<kIndex + 1>(value, index);
    }
  }

  template <typename Type>
  void read_value(Type& value) {
    if constexpr (std::is_same_v<Type, bool>) {
      value = check_range(read_bytes(1)[0], 1) != 0;
    } else if constexpr (std::is_enum_v<Type>) {
      value = static_cast<Type>(read<std::make_unsigned_t<Type>>());
      Layout::check_value(value);
    } else if constexpr (EncodedVerbatim<Type>) {
      std::copy_n(read_bytes(sizeof(Type)).data(), sizeof(Type), reinterpret_cast<std::uint8_t*>(&value));
    } else if constexpr (std::is_unsigned_v<Type>) {
      value = static_cast<Type>(check_range(read_varint(), std::numeric_limits<Type>::max()));
    } else if constexpr (std::is_integral_v<Type>) {
      const std::uint64_t bits = check_range(read_varint(), std::numeric_limits<std::make_unsigned_t<Type>>::max());
      value = static_cast<Type>(bits >> 1 ^ (0 - (bits & 1)));
    } else if constexpr (ByteString<Type>) {
      const ByteSpan bytes = read_bytes(read_varint());
      value = Type(bytes.begin(), bytes.end());
    } else if constexpr (requires { value.emplace_back(); }) {
      value.clear();
      for (std::uint64_t count = read_varint(); count > 0; --count) read_value(value.emplace_back());
    } else if constexpr (requires { value.begin(); }) {
      for (auto& element : value) read_value(element);
    } else if constexpr (kIsInstanceOf<Type, std::optional>) {
      value.reset();
      if (read<bool>()) read_value(value.emplace());
    } else if constexpr (kIsInstanceOf<Type, std::variant>) {
      read_alternative(value, read_varint());
    } else if constexpr (requires { value.read_encoding(input_); }) {
      input_ = value.read_encoding(input_);
    } else if constexpr (requires { value.get_fields(); }) {
      std::apply([this](auto&... fields) { this->read_into(fields...); }, value.get_fields());
    } else {
      Layout::visit_members(value, [this](auto& member) { this->read_value(member); });
      Layout::check_value(value);
    }
  }

  ByteSpan input_;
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
