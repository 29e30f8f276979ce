#include "format/tagged_codec.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

enum class SampleKind : std::uint8_t { kFirst, kSecond };

struct FirstVersion {
  std::uint32_t count = 0;
  SampleKind kind = SampleKind::kFirst;
};

// Has more members than FirstVersion, in another order.
struct SecondVersion {
  std::vector<std::int64_t> offsets{7};
  SampleKind kind = SampleKind::kFirst;
  std::optional<Symbol> symbol;
  std::uint32_t count = 0;
  std::variant<bool, double, std::string> value = true;

  bool operator==(const SecondVersion&) const = default;
};

}  // namespace

// clang-format off
template <> struct Schema<SampleKind> : EnumSchema<SampleKind::kFirst, SampleKind::kSecond> {};

template <> struct Schema<FirstVersion> : StructSchema<Positional{2},
    Field<1, &FirstVersion::count>,
    Field<2, &FirstVersion::kind>> {};

template <> struct Schema<SecondVersion> : StructSchema<Positional{2},
    Field<1, &SecondVersion::count>,
    Field<2, &SecondVersion::kind>,
    Field<3, &SecondVersion::offsets>,
    Field<4, &SecondVersion::symbol>,
    Field<5, &SecondVersion::value>> {};
// clang-format on

namespace {

TEST(TaggedCodecTest, UsesTheProtocolBuffersWireFormat) {
  const SecondVersion value{{-1, 1}, SampleKind::kSecond, Symbol("A"), 300, std::string("x")};
  const std::string expected = "\x08\xAC\x02\x10\x01\x18\x01\x18\x02\x22\x08\x41       \x2A\x03\x1A\x01x";
  EXPECT_EQ(to_text(encode_tagged(value)), expected);
  EXPECT_EQ(decode_tagged<SecondVersion>(to_bytes(expected)), value);
}

TEST(TaggedCodecTest, KeepsEmptyValuesWhoseDefaultsAreNotEmpty) {
  const SecondVersion value{.offsets = {}, .value = std::string()};
  EXPECT_EQ(decode_tagged<SecondVersion>(encode_tagged(value)), value);
}

TEST(TaggedCodecTest, ReadsOlderRecordsAfterMembersAreAddedAndReordered) {
  const FirstVersion stored{5, SampleKind::kSecond};
  for (const SecondVersion& value :
       {decode_tagged<SecondVersion>(encode_tagged(stored)), decode_positional<SecondVersion>(encode_value(stored))}) {
    EXPECT_EQ(value.count, 5U);
    EXPECT_EQ(value.kind, SampleKind::kSecond);
    EXPECT_EQ(value.value, SecondVersion().value);
  }
}

TEST(TaggedCodecTest, RejectsMalformedAndNewerRecords) {
  const std::vector<std::pair<Bytes, std::string>> cases{
      {{0x30, 0}, "unknown tag 6"},
      {{0x08, 0x80, 0x80, 0x80, 0x80, 0x10}, "value 4294967296, above 4294967295"},
      {{0x10, 2}, "enum value 2"},
      {{0x0A, 0}, "wire type 2"},
      {{0x22, 1, 'A'}, "has 1 bytes"},
      {{0x22, 8, 'A'}, "end of buffer"},
      {{0x08, 1, 0x10}, "end of buffer"},
      {{0x08, 1, 0}, "invalid tag"},
      {{0x2A, 0}, "no alternative"},
      {{0x2A, 2, 0x20, 0}, "unknown tag 4"},
      {{0x2A, 2, 0x08, 2}, "value 2, above 1"},
      {{0x2A, 4, 0x08, 1, 0x08, 0}, "second alternative"},
  };
  for (const auto& [input, expected] : cases) {
    try {
      decode_tagged<SecondVersion>(input);
      ADD_FAILURE() << "expected an error with: " << expected;
    } catch (const Error& error) {
      EXPECT_PRED_FORMAT2(testing::IsSubstring, expected, error.what());
    }
  }
}

TEST(PositionalCodecTest, RejectsUnknownEnumValuesTruncationAndTrailingBytes) {
  EXPECT_EQ(decode_positional<FirstVersion>(Bytes{5, 1}).count, 5U);
  for (const Bytes& input : {Bytes{5, 2}, Bytes{5}, Bytes{5, 1, 0}})
    EXPECT_THROW(decode_positional<FirstVersion>(input), Error);
}

TEST(RuleVersionsTest, NamesTheSelectedRulesThatDiffer) {
  const RuleVersions changed{.matching = 2, .valuation = 3};
  EXPECT_EQ(describe_rule_differences({}, changed), "matching (version 1 and 2), valuation (version 1 and 3)");
  EXPECT_EQ(describe_rule_differences(changed, {}, {Rule::kDelay, Rule::kMatching}), "matching (version 2 and 1)");
  EXPECT_EQ(describe_rule_differences(changed, changed), "");
}

}  // namespace
}  // namespace lomond
