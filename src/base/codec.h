// The binary encoding of internal messages and stored records.
//
// Integers and enums are LEB128 (zigzag if signed), and one-byte types and doubles are verbatim. Strings, vectors
// and ByteSpans have a count prefix, optionals a presence byte and variants an index. An aggregate is its fields in
// order, so changing a stored struct changes the stored format. A class takes part by defining
// `auto get_fields() { return std::tie(...); }`.
#pragma once

#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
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

// Appends to a buffer that outlives it.
class Encoder {
 public:
  explicit Encoder(Bytes& output) : output_(output) {}

  template <typename... Types>
  void write(const Types&... values) {
    (write_value(values), ...);
  }

 private:
  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<std::uint8_t>(value | 0x80));
    output_.push_back(static_cast<std::uint8_t>(value));
  }

  template <typename Type>
  void write_value(const Type& value) {
    if constexpr (EncodedVerbatim<Type>) {
      for (const auto byte : std::bit_cast<std::array<std::uint8_t, sizeof(Type)>>(value)) output_.push_back(byte);
    } else if constexpr (std::is_enum_v<Type> || std::is_unsigned_v<Type>) {
      write_varint(static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_integral_v<Type>) {
      write_varint(static_cast<std::uint64_t>(value) << 1 ^ static_cast<std::uint64_t>(std::int64_t{value} >> 63));
    } else if constexpr (ByteString<Type>) {
      write_varint(value.size());
      append_bytes(output_, {reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
    } else if constexpr (requires { value.begin(); }) {
      if constexpr (requires(Type sequence) { sequence.clear(); }) write_varint(value.size());
      for (const auto& element : value) write_value(element);
    } else if constexpr (kIsInstanceOf<Type, std::optional>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (kIsInstanceOf<Type, std::variant>) {
      write_varint(value.index());
      std::visit([this](const auto& alternative) { this->write_value(alternative); }, value);
    } else if constexpr (requires(Type object) { object.get_fields(); }) {
      std::apply([this](const auto&... fields) { this->write(fields...); }, const_cast<Type&>(value).get_fields());
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write_value(field); });
    }
  }

  Bytes& output_;
};

// Reads untrusted bytes; throws Error if they are truncated or malformed. A decoded ByteSpan points into the input.
class Decoder {
 public:
  explicit Decoder(ByteSpan input = {}) : input_(input) {}

  bool is_at_end() const { return input_.empty(); }
  ByteSpan get_remainder() const { return input_; }

  template <typename Type>
  Type read() {
    Type value{};
    read_value(value);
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

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      const std::uint8_t byte = read_bytes(1)[0];
      value |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80 || shift == 63) return value;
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
      value = read_bytes(1)[0] != 0;
    } else if constexpr (EncodedVerbatim<Type>) {
      std::copy_n(read_bytes(sizeof(Type)).data(), sizeof(Type), reinterpret_cast<std::uint8_t*>(&value));
    } else if constexpr (std::is_enum_v<Type> || std::is_unsigned_v<Type>) {
      value = static_cast<Type>(read_varint());
    } else if constexpr (std::is_integral_v<Type>) {
      const std::uint64_t bits = read_varint();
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
    } else if constexpr (requires { value.get_fields(); }) {
      std::apply([this](auto&... fields) { this->read_into(fields...); }, value.get_fields());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read_value(field); });
    }
  }

  ByteSpan input_;
};

template <typename... Types>
Bytes encode_value(const Types&... values) {
  Bytes output;
  Encoder(output).write(values...);
  return output;
}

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
