#include "base/parallel.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace lomond {
namespace {

TEST(ParallelTest, RunsEachTaskOnceAndRethrowsTheErrorOfTheLowestIndex) {
  for (const std::size_t thread_count : {1, 4}) {
    std::vector<int> call_counts(1000);
    std::string message;
    try {
      run_in_parallel(call_counts.size(), thread_count, [&](std::size_t index) {
        ++call_counts[index];
        if (index % 10 == 7) throw Error("index={}", index);
      });
    } catch (const Error& error) {
      message = error.what();
    }
    EXPECT_EQ(message, "index=7");
    EXPECT_EQ(call_counts, std::vector<int>(call_counts.size(), 1));
  }
}

}  // namespace
}  // namespace lomond
