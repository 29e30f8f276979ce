// Which markers of a replica's directory a restore ends.
#include "journal/directory/replica_markers.h"

#include <gtest/gtest.h>

#include "io/temporary_directory.h"
#include "journal/directory/journal_identity.h"

namespace lomond {
namespace {

TEST(ReplicaMarkersTest, RestoredIdentityFileDoesNotEndTheLossOfAnInterruptedRecovery) {
  const TemporaryDirectory root;
  const Path& directory = root.get_path();
  const Path identity_file = directory / "identity-v2-run-0000000000000001-group-0";
  replace_file(identity_file, kIdentityFileText);
  mark_replica_unrecovered(directory, true);
  create_empty_replica(directory);

  replace_file(identity_file, kIdentityFileText);
  EXPECT_TRUE(has_replica_lost_files(directory));
  EXPECT_TRUE(has_replica_damaged_log(directory));
  mark_replica_recovered(directory);
  EXPECT_FALSE(is_replica_unrecovered(directory));
}

}  // namespace
}  // namespace lomond
