#include "parity/source/cell.h"

#include <gtest/gtest.h>

#include <cmath>

namespace lomond {
namespace {

std::string format_json(const Cell& cell) {
  std::string text;
  append_json_cell(text, cell);
  return text;
}

std::string format_csv(const Cell& cell) {
  std::string text;
  append_csv_cell(text, cell);
  return text;
}

TEST(Cell, EscapesJsonTextForScriptElements) {
  EXPECT_EQ(format_json("</script>\"\\\n"), R"("\u003c/script>\"\\\u000a")");
}

TEST(Cell, ReplacesMalformedUtf8) {
  EXPECT_EQ(format_json("é€😀"), "\"é€😀\"");
  EXPECT_EQ(format_json("\xC0\x80|\xED\xA0\x80|\xE2\x82"), "\"\uFFFD\uFFFD|\uFFFD\uFFFD\uFFFD|\uFFFD\uFFFD\"");
}

TEST(Cell, WritesNumbersExactly) {
  EXPECT_EQ(format_json(Dollars{2'911'000}), "291.10");
  EXPECT_EQ(format_csv(Dollars{-1}), "-0.0001");
  EXPECT_EQ(format_json(UINT64_MAX), "18446744073709551615");
  EXPECT_EQ(format_json(std::bit_cast<DoubleBits>(0.1)), "0.1");
  EXPECT_EQ(format_json(std::bit_cast<DoubleBits>(HUGE_VAL)), "\"inf\"");
}

TEST(Cell, KeepsCsvTextFromBecomingAFormula) {
  EXPECT_EQ(format_csv("BRK-B"), "BRK-B");
  EXPECT_EQ(format_csv("@SUM(A1)"), "'@SUM(A1)");
  EXPECT_EQ(format_csv(" -1+2"), "' -1+2");
  EXPECT_EQ(format_csv("=F(\"a\",1)"), "\"'=F(\"\"a\"\",1)\"");
}

}  // namespace
}  // namespace lomond
