#include "runtime/input.h"

#include <gtest/gtest.h>

#include <set>

namespace lomond {
namespace {

class InputDigestTest : public testing::Test {
 protected:
  static constexpr std::size_t kEventCount = 2;
  static constexpr std::size_t kWordsPerInput = 9;  // The event, then its delivery time.
  using InputWords = std::array<std::uint64_t, kEventCount * kWordsPerInput>;

  FeedRun make_run(const InputWords& words) {
    for (std::size_t index = 0; index < kEventCount; ++index) {
      std::array<std::uint64_t, 8> event_words{};
      std::copy_n(&words[index * kWordsPerInput], event_words.size(), event_words.begin());
      pointers_[index] = &(events_[index] = std::bit_cast<MarketEvent>(event_words));
      times_[index] = static_cast<Timestamp>(words[index * kWordsPerInput + event_words.size()]);
    }
    return {pointers_.data(), times_.data(), kEventCount};
  }

 private:
  std::array<MarketEvent, kEventCount> events_;
  std::array<const MarketEvent*, kEventCount> pointers_{};
  std::array<Timestamp, kEventCount> times_{};
};

TEST_F(InputDigestTest, EveryBitOfAnEventAndOfItsTimeChangesTheBitsThatAFrontierStores) {
  std::set digests{static_cast<std::uint32_t>(extend_digest(0, make_run({})))};
  for (std::size_t bit = 0; bit < 8 * sizeof(InputWords); ++bit) {
    InputWords words{};
    words[bit / 64] = std::uint64_t{1} << bit % 64;
    EXPECT_TRUE(digests.insert(static_cast<std::uint32_t>(extend_digest(0, make_run(words)))).second) << "bit=" << bit;
  }
}

TEST_F(InputDigestTest, RunsSingleInputsAndThePortableCodeAgree) {
  Random random(1);
  for (int trial = 0; trial < 100; ++trial) {
    InputWords words{};
    std::ranges::generate(words, [&] { return random.draw_bits(); });
    const FeedRun run = make_run(words);
    const std::uint64_t expected = extend_digest_portably(trial, run);
    EXPECT_EQ(extend_digest(trial, run), expected);
    EXPECT_EQ(extend_digest(extend_digest(trial, run.get_input(0)), run.get_input(1)), expected);
    EXPECT_NE(extend_digest(extend_digest(trial, run.get_input(1)), run.get_input(0)), expected);
  }
}

}  // namespace
}  // namespace lomond
