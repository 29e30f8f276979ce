#include "runtime/stream/state_store.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "tests/support/memory_store.h"

namespace lomond {
namespace {

Bytes draw_state(std::size_t size) {
  Random random(size);
  Bytes state(size);
  for (std::size_t offset = 0; offset < size; offset += 1000)
    state[offset] = static_cast<std::uint8_t>(random.draw_bits());
  return state;
}

TEST(StateStore, RestartedWorkerReadsStatesOfEachSize) {
  MemoryStore journal;
  for (const std::size_t size : {std::size_t{0}, StateStore::kMaxInlineSize, StateStore::kMaxInlineSize + 1,
                                 StateStore::kPartSize, 2 * StateStore::kPartSize + 1}) {
    const Bytes state = draw_state(size);
    const StoredState stored = StateStore(journal, "sim/a").write_state(state);
    EXPECT_LE(stored.content.size(), StateStore::kMaxInlineSize);
    EXPECT_TRUE(StateStore(journal, "sim/a").read_state(stored) == state) << "size=" << size;
  }
}

TEST(StateStore, RefusesAStateWhosePartsAreMissing) {
  MemoryStore journal;
  EXPECT_FALSE(StateStore(journal, "sim/a").read_state({.size = StateStore::kPartSize}));
}

TEST(StateStore, RefusesAStateWhosePartsWereLostAndReplaced) {
  MemoryStore journal;
  const StoredState stored = StateStore(journal, "sim/a").write_state(draw_state(StateStore::kPartSize));
  journal.truncate_stream("state/sim/a", 0);
  StateStore(journal, "sim/a").write_state(Bytes(StateStore::kPartSize));
  EXPECT_FALSE(StateStore(journal, "sim/a").read_state(stored));
}

}  // namespace
}  // namespace lomond
