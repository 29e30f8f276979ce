#include "roles/gateway/serve/seal_policy.h"

#include <gtest/gtest.h>

namespace lomond {
namespace {

constexpr SealPolicy::ClientState kDisconnectedClient;
constexpr SealPolicy::ClientState kIdleClient{.is_connected = true};

// Returns the time until the input closes, or more than a minute if it stays open.
Duration measure_seal_delay(SealPolicy policy, const SealPolicy::ClientState& client) {
  Duration delay = kSealDelay;
  while (!policy.check_input(client) && delay <= 60 * kSecond) delay += kSealDelay;
  return delay;
}

TEST(SealPolicy, WaitsForTheOrdersInFlightOfAConnectedClient) {
  EXPECT_EQ(measure_seal_delay(SealPolicy(), kIdleClient), 250 * kMillisecond);
}

TEST(SealPolicy, WaitsTwoSecondsForADisconnectedClient) {
  EXPECT_EQ(measure_seal_delay(SealPolicy(), kDisconnectedClient), 2 * kSecond);
}

TEST(SealPolicy, LoginAtTheEndOfTheWindowLeavesTimeToResend) {
  SealPolicy policy;
  for (Duration time = kSealDelay; time < 2 * kSecond; time += kSealDelay)
    ASSERT_FALSE(policy.check_input(kDisconnectedClient));
  policy.record_login();
  EXPECT_EQ(measure_seal_delay(policy, kIdleClient), 2 * kSealDelay);
}

TEST(SealPolicy, WaitsThirtySecondsForPendingInput) {
  for (const bool is_connected : {false, true})
    EXPECT_EQ(measure_seal_delay(SealPolicy(), {is_connected, true}), 30 * kSecond);
}

}  // namespace
}  // namespace lomond
