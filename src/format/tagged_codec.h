// The tagged encoding of stored records: the Protocol Buffers wire format, with the tags of each type's Schema.
//
// Every field is written, even if it has its default value. A vector is a repeated field, an empty optional is absent,
// and a variant is a message whose only tag is the alternative's index + 1.
#pragma once

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "format/schema.h"

namespace lomond {
namespace tagged {

template <typename Type>
concept Repeated = kIsInstanceOf<Type, std::vector> && !ByteString<Type>;

template <typename Type>
concept Singular = !Repeated<Type> && !kIsInstanceOf<Type, std::optional>;

template <typename Type>
std::string encode_message(const Type& value);
template <typename Type>
void decode_message(protozero::pbf_reader reader, Type& value);

template <typename Type>
void write_field(protozero::pbf_writer& writer, std::uint32_t tag, const Type& value) {
  if constexpr (std::is_enum_v<Type>) {
    Schema<Type>::check_value(value);
    writer.add_uint64(tag, static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_unsigned_v<Type>) {
    writer.add_uint64(tag, value);
  } else if constexpr (std::is_same_v<Type, char>) {
    writer.add_uint64(tag, static_cast<std::uint8_t>(value));
  } else if constexpr (std::is_same_v<Type, std::int64_t>) {
    writer.add_sint64(tag, value);
  } else if constexpr (std::is_same_v<Type, double>) {
    writer.add_double(tag, value);
  } else if constexpr (std::is_same_v<Type, Symbol>) {
    writer.add_bytes(tag, value.characters.data(), value.characters.size());
  } else if constexpr (ByteString<Type>) {
    writer.add_bytes(tag, reinterpret_cast<const char*>(value.data()), value.size());
  } else if constexpr (Repeated<Type>) {
    static_assert(Singular<typename Type::value_type>);
    for (const auto& element : value) write_field(writer, tag, element);
  } else if constexpr (kIsInstanceOf<Type, std::optional>) {
    static_assert(Singular<typename Type::value_type>);
    if (value) write_field(writer, tag, *value);
  } else {
    writer.add_message(tag, tagged::encode_message(value));
  }
}

template <typename Type>
std::string encode_message(const Type& value) {
  std::string message;
  protozero::pbf_writer writer(message);
  if constexpr (kIsInstanceOf<Type, std::variant>) {
    std::visit([&](const auto& alternative) { write_field(writer, value.index() + 1, alternative); }, value);
  } else {
    Schema<Type>::visit_fields(value, [&](std::uint32_t tag, const auto& field) { write_field(writer, tag, field); });
  }
  return message;
}

// These read the current field. They throw Error if it has another wire type or is out of range.
std::uint64_t read_unsigned(protozero::pbf_reader& reader, std::uint64_t maximum);
std::int64_t read_signed(protozero::pbf_reader& reader);
double read_double(protozero::pbf_reader& reader);
protozero::data_view read_view(protozero::pbf_reader& reader);
Symbol read_symbol(protozero::pbf_reader& reader);

// A reader never skips a field, because it could be a setting that changes results.
[[noreturn]] void throw_unknown_tag(std::uint32_t tag);

template <typename Type>
void read_field(protozero::pbf_reader& reader, Type& value) {
  if constexpr (std::is_enum_v<Type>) {
    value = static_cast<Type>(read_unsigned(reader, std::numeric_limits<std::underlying_type_t<Type>>::max()));
    Schema<Type>::check_value(value);
  } else if constexpr (std::is_unsigned_v<Type>) {
    value = static_cast<Type>(read_unsigned(reader, std::numeric_limits<Type>::max()));
  } else if constexpr (std::is_same_v<Type, char>) {
    value = static_cast<char>(read_unsigned(reader, UINT8_MAX));
  } else if constexpr (std::is_same_v<Type, std::int64_t>) {
    value = read_signed(reader);
  } else if constexpr (std::is_same_v<Type, double>) {
    value = read_double(reader);
  } else if constexpr (std::is_same_v<Type, Symbol>) {
    value = read_symbol(reader);
  } else if constexpr (ByteString<Type>) {
    const protozero::data_view view = read_view(reader);
    value.assign(view.data(), view.data() + view.size());
  } else if constexpr (Repeated<Type>) {
    read_field(reader, value.emplace_back());
  } else if constexpr (kIsInstanceOf<Type, std::optional>) {
    read_field(reader, value.emplace());
  } else {
    tagged::decode_message(protozero::pbf_reader(read_view(reader)), value);
  }
}

template <std::size_t kIndex = 0, typename Variant>
void read_alternative(protozero::pbf_reader& reader, Variant& value) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    throw_unknown_tag(reader.tag());
  } else if (reader.tag() == kIndex + 1) {
    read_field(reader, value.template emplace<kIndex>());
  } else {
    read_alternative<kIndex + 1>(reader, value);
  }
}

template <typename Type>
void decode_message(protozero::pbf_reader reader, Type& value) {
  value = Type{};
  if constexpr (kIsInstanceOf<Type, std::variant>) {
    if (!reader.next()) throw Error("malformed record: a variant has no alternative");
    read_alternative(reader, value);
    if (reader.next()) throw Error("malformed record: a variant has a second alternative with tag {}", reader.tag());
  } else {
    Schema<Type>::visit_fields(value, []<typename Member>(std::uint32_t, Member& field) {
      if constexpr (!Singular<Member>) field = Member();
    });
    while (reader.next()) {
      const std::uint32_t stored_tag = reader.tag();
      if (!std::ranges::binary_search(Schema<Type>::kTags, stored_tag)) throw_unknown_tag(stored_tag);
      Schema<Type>::visit_fields(value, [&](std::uint32_t tag, auto& field) {
        if (tag == stored_tag) read_field(reader, field);
      });
    }
    Schema<Type>::check_value(value);
  }
}

}  // namespace tagged

template <typename Type>
Bytes encode_tagged(const Type& value) {
  const std::string message = tagged::encode_message(value);
  return {message.begin(), message.end()};
}

// Throws Error unless `input` is exactly one valid message.
template <typename Type>
Type decode_tagged(ByteSpan input) {
  try {
    Type value;
    tagged::decode_message({reinterpret_cast<const char*>(input.data()), input.size()}, value);
    return value;
  } catch (const protozero::exception& error) {
    throw Error("malformed record: {}", error.what());
  }
}

}  // namespace lomond
