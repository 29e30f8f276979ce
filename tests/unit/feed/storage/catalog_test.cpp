#include <gtest/gtest.h>

#include "feed/storage/manifest.h"

namespace lomond {
namespace {

TEST(CatalogTest, CopyTakesFurtherListings) {
  Catalog catalog;
  catalog.add_manifest({.info = {.index = 0}, .new_listings = {{1, Symbol("A"), 1}}});
  Catalog copy = catalog;
  copy.add_manifest({.info = {.index = 1}, .new_listings = {{2, Symbol("B"), 2}}});
  EXPECT_EQ(copy.get_listings().size(), 2U);
  EXPECT_EQ(catalog.get_listings().size(), 1U);
}

}  // namespace
}  // namespace lomond
