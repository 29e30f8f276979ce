#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"
#include "base/text/csv.h"
#include "base/text/suggestion.h"
#include "base/text/units.h"

namespace lomond {
namespace {

TEST(Units, ParsesDurationsExactly) {
  EXPECT_EQ(parse_duration("25us"), 25'000);
  EXPECT_EQ(parse_duration(" 1.5 MS "), 1'500'000);
  EXPECT_EQ(parse_duration("-0.000000001s"), -1);
  EXPECT_EQ(parse_duration("3\u00B5s"), 3'000);
  EXPECT_EQ(parse_duration("6.5h"), 23'400 * kSecond);
  for (const char* text : {"", "25", "ms", "0.5ns", "1,5ms", "1.2.3s", "25h", "1e3us", "999999999999999999999999h"}) {
    EXPECT_THROW(parse_duration(text), InputError) << text;
  }
}

TEST(Units, ParsesTimesOfDay) {
  EXPECT_EQ(parse_time_of_day("9:30"), 34'200 * kSecond);
  EXPECT_EQ(parse_time_of_day("12:00:01.000000001"), 43'201 * kSecond + 1);
  EXPECT_EQ(parse_time_of_day("4:00:00 PM"), 57'600 * kSecond);
  EXPECT_EQ(parse_time_of_day("12:00:01 am"), kSecond);
  for (const char* text :
       {"", "930", "9:", "9:60", "25:00", "00:01.3", "1:2:3:4", "-1:00", "13:00 PM", "1:00:00.0000000001"}) {
    EXPECT_THROW(parse_time_of_day(text), InputError) << text;
  }
}

TEST(Units, ParsesPricesExactly) {
  EXPECT_EQ(parse_price("291.10"), 2'911'000);
  EXPECT_EQ(parse_price("$.000100"), 1);
  for (const char* text : {"", ".", "-1", "0.00001", "291,10", "nan"})
    EXPECT_THROW(parse_price(text), InputError) << text;
}

TEST(Units, FormatsValuesThatParseBack) {
  EXPECT_EQ(format_duration(-4'100'000), "-4.1ms");
  EXPECT_EQ(format_time_of_day(34'200 * kSecond + 5), "09:30:00.000000005");
  EXPECT_EQ(format_price(-5'000), "-0.50");
  Random random(1);
  for (int index = 0; index < 1'000; ++index) {
    const auto value = static_cast<std::int64_t>(random.draw_below(86'400 * kSecond) >> random.draw_below(48));
    EXPECT_EQ(parse_duration(format_duration(value)), value);
    EXPECT_EQ(parse_time_of_day(format_time_of_day(value)), value);
    EXPECT_EQ(parse_price(format_price(value)), value);
  }
}

TEST(Suggestion, SuggestsOnlySimilarNames) {
  const std::vector<std::string> names = {"type", "order_delay", "report_delay"};
  EXPECT_EQ(suggest_name("tpye", names), "; did you mean 'type'?");
  EXPECT_EQ(suggest_name("Report-Delay", names), "; did you mean 'report_delay'?");
  EXPECT_EQ(suggest_name("venue", names), "");
  EXPECT_EQ(suggest_or_list_names("venue", names), "; expected one of: type, order_delay, report_delay");
}

// Returns "order_id=note;" for each row, or the error message.
std::string summarize_csv(std::string_view content) {
  std::string summary;
  try {
    read_csv(content, "file.csv", [&](CsvReader& reader) {
      reader.read_header("order_id");
      while (reader.read_row())
        summary += fmt::format("{}={};", reader.get_field("order_id"), reader.get_field("note"));
    });
  } catch (const InputError& error) {
    return error.what();
  }
  return summary;
}

TEST(Csv, ReadsDialectsAlike) {
  const std::string plain = "order_id,note\n1,a\n2,b\n";
  std::string little_endian = "\xFF\xFE";
  std::string big_endian = "\xFE\xFF";
  for (const char character : plain) {
    little_endian += {character, '\0'};
    big_endian += {'\0', character};
  }
  for (const std::string& content : std::vector<std::string>{
           plain, little_endian, big_endian, "\xEF\xBB\xBForder_id,note\r\n1,a\r\n2,b", "order_id,note\r1,a\r2,b\r",
           "sep=;\nOrders, Monday\n\nNote;Order ID\na;1\n;\nb;2\n", "orderId\tNOTE\t\n 1 \ta\t\n# comment\n2\tb\t\n",
           "\"order_id\", \"note\"\n\"1\", \"a\"\n\"2\",\"b\"\n"}) {
    EXPECT_EQ(summarize_csv(content), "1=a;2=b;") << content;
  }
}

TEST(Csv, ReadsQuotedFields) {
  EXPECT_EQ(summarize_csv("order_id,note\n1,\"a,\"\"b\"\"\nc\"\n2,\"\""), "1=a,\"b\"\nc;2=;");
}

TEST(Csv, NamesTheLineOfAnError) {
  EXPECT_EQ(summarize_csv("order_id,note\n1,\"a\nb\"\n2,\"c\n"), "file.csv:4: a quoted field has no closing quote");
  EXPECT_EQ(summarize_csv("order_id,note,Note\n"), "file.csv:1: the header has more than one column 'note'");
  EXPECT_TRUE(summarize_csv("order_id,note\n\n1,2,5\n").starts_with("file.csv:3: the row has 3 fields"));
  EXPECT_TRUE(summarize_csv("").starts_with("file.csv:1: found no header row"));
  EXPECT_TRUE(summarize_csv(std::string(100'000, ',')).starts_with("file.csv:1: the row has more than"));
}

}  // namespace
}  // namespace lomond
