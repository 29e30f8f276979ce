// Schemas define what is stored of a type, independently of the order of its members in memory.
//
// To store a new member, add one Field with the next unused tag and leave the positional count as it is. Older records
// lack the field and decode to the member's default, so that default must mean the earlier behaviour. Never renumber or
// reuse a tag.
#pragma once

#include "base/codec.h"
#include "format/rule_versions.h"

namespace lomond {

// A specialization derives from StructSchema or EnumSchema. It may define `static void check_value(const Type&)`, which
// throws Error if a decoded value is out of range.
template <typename Type>
struct Schema;

template <std::uint32_t kFieldTag, auto kFieldMember>
struct Field {
  static constexpr std::uint32_t kTag = kFieldTag;
  static constexpr auto kMember = kFieldMember;
};

// The positional encoding consists of the fields with tags up to `count`. It is frozen once a release has written it.
struct Positional {
  std::uint32_t count = 0;
};

template <Positional kPositional, typename... Fields>
struct StructSchema {
  static constexpr std::array<std::uint32_t, sizeof...(Fields)> kTags{Fields::kTag...};
  static_assert(std::adjacent_find(kTags.begin(), kTags.end(), std::greater_equal()) == kTags.end(),
                "tags must increase");
  static constexpr bool kIsFullyPositional = kTags.back() <= kPositional.count;

  // Calls visit(tag, member) for each field.
  template <typename Type, typename Visitor>
  static void visit_fields(Type& value, const Visitor& visit) {
    static_assert(boost::pfr::tuple_size_v<std::remove_const_t<Type>> == sizeof...(Fields),
                  "each member of a stored struct needs a Field in its Schema; see format/schema.h");
    (visit(Fields::kTag, value.*Fields::kMember), ...);
  }

  // Calls visit(member) for each field of the positional encoding.
  template <typename Type, typename Visitor>
  [[gnu::always_inline]] static void visit_positional_fields(Type& value, const Visitor& visit) {
    (visit_if_positional<Fields>(value, visit), ...);
  }

  static void check_value(const auto&) {}

 private:
  template <typename Candidate, typename Type, typename Visitor>
  [[gnu::always_inline]] static void visit_if_positional(Type& value, const Visitor& visit) {
    if constexpr (Candidate::kTag <= kPositional.count) visit(value.*Candidate::kMember);
  }
};

// Lists every enumerator. Its index in the list is its stored value, so new ones go at the end.
template <auto... kValues>
struct EnumSchema {
  static_assert(
      [] {
        std::size_t index = 0;
        return ((static_cast<std::size_t>(kValues) == index++) && ...);
      }(),
      "a stored enumerator must keep its value");

  static void check_value(auto value) {
    if (static_cast<std::size_t>(value) >= sizeof...(kValues)) [[unlikely]] {
      throw Error("malformed record: enum value {} is not among the {} of its schema", static_cast<std::size_t>(value),
                  sizeof...(kValues));
    }
  }
};

// The positional encoding: that of base/codec.h, with the fields that the schemas list.
struct SchemaLayout {
  template <typename Type, typename Visitor>
  [[gnu::always_inline]] static void visit_members(Type& value, const Visitor& visit) {
    using TypeSchema = Schema<std::remove_const_t<Type>>;
    static_assert(!std::is_const_v<Type> || TypeSchema::kIsFullyPositional, "encoding would omit a field");
    TypeSchema::visit_positional_fields(value, visit);
  }

  template <typename Type>
  static void check_value(const Type& value) {
    Schema<Type>::check_value(value);
  }
};

using PositionalEncoder = BasicEncoder<SchemaLayout>;
using PositionalDecoder = BasicDecoder<SchemaLayout>;

// Throws Error unless `input` is exactly one valid value.
template <typename Type>
Type decode_positional(ByteSpan input) {
  return PositionalDecoder(input).read_last<Type>();
}

// clang-format off
template <> struct Schema<RuleVersions> : StructSchema<Positional{0},
    Field<1, &RuleVersions::matching>,
    Field<2, &RuleVersions::normalization>,
    Field<3, &RuleVersions::delay>,
    Field<4, &RuleVersions::digest>,
    Field<5, &RuleVersions::valuation>,
    Field<6, &RuleVersions::allocation>,
    Field<7, &RuleVersions::files>> {};
// clang-format on

}  // namespace lomond
