#include "parity/compare/divergence_context.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

TEST(DivergenceContextTest, OnlyTheFirstEightAnnotationsOfOneTimeAreSelectable) {
  std::vector<Annotation> annotations;
  for (const Timestamp time : {1, 2}) {
    for (int host = 0; host < 150; ++host) annotations.push_back({time, std::to_string(host)});
  }
  annotations.push_back({3, "host-0 restarted"});
  const std::vector<Annotation> selectable = filter_selectable_annotations(annotations);
  ASSERT_EQ(selectable.size(), 17U);
  EXPECT_EQ(selectable[7].text, "7");
  EXPECT_EQ(selectable[8].text, "0");
  EXPECT_EQ(selectable.back().text, "host-0 restarted");
}

}  // namespace
}  // namespace lomond
