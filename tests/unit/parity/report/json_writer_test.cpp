#include "parity/report/json_writer.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(JsonWriter, SeparatesNestedValues) {
  std::string text;
  JsonWriter json(text);
  json.write_object({}, [&] {
    json.write_object("empty", [] {});
    json.write_objects("rows", std::array{true, false}, [&](bool value) { json.write_value("value", value); });
    json.write_dollars("pnl", std::nullopt);
  });
  EXPECT_EQ(text, R"({"empty":{},"rows":[{"value":true},{"value":false}],"pnl":null})");
}

}  // namespace
}  // namespace lomond
