#include "roles/host/slice_sharing.h"

#include <gtest/gtest.h>

#include <thread>

namespace lomond {
namespace {

class SliceSharingTest : public testing::Test {
 protected:
  static constexpr std::size_t kImageSize = 1 << 20;
  static constexpr SliceIndex kFittingSliceCount = 8;

  // Exports slices up to `end`, and imports none.
  void export_slices(SliceIndex end, bool has_book_index = true) {
    for (; end_ < end; ++end_) {
      BuiltSlice slice{{.info = {.index = end_}, .has_book_index = has_book_index}};
      slice.view.partitions[1] = assembler_.allocate_memory(0, kImageSize);
      exporter_.add_slice(assembler_.add_part(0, slice).value(), slice);
      loop_.run_once(0);
    }
  }

  bool import_slice(SliceIndex index, bool needs_book_index = true) {
    std::atomic<bool> is_done = false;
    const std::jthread thread([&] {
      while (!is_done) loop_.run_once(kMillisecond);
    });
    const bool has_slice = importer_.import_slice(index, false, needs_book_index, memory_.get_allocator()).has_value();
    is_done = true;
    return has_slice;
  }

  bool is_exporter_waiting() {
    bool is_waiting = false;
    exporter_.wait_for_importer([&] { return !(is_waiting = true); }, kSecond);
    return is_waiting;
  }

  const SecretKey key_ = generate_key();
  const std::string name_ = get_sharing_socket_name(key_, {});
  EventLoop loop_;
  RingWriter ring_{[] { return 64 * kImageSize; }};
  SliceAssembler assembler_{ring_, 1};
  SliceExporter exporter_{loop_, name_, key_, ring_, kFittingSliceCount* kImageSize + kImageSize / 2};
  SliceImporter importer_{name_, key_, 30 * kSecond};
  ImageMemory memory_;
  SliceIndex end_ = 0;
};

TEST_F(SliceSharingTest, ExporterWaitsOnlyForAnImporterThatItCanStillServe) {
  export_slices(2);
  ASSERT_TRUE(import_slice(0));
  EXPECT_FALSE(is_exporter_waiting());
  export_slices(kFittingSliceCount - 1);
  EXPECT_TRUE(is_exporter_waiting());
  ASSERT_TRUE(import_slice(3));
  EXPECT_FALSE(is_exporter_waiting());
  export_slices(4 + kFittingSliceCount);
  EXPECT_FALSE(is_exporter_waiting());
  EXPECT_FALSE(import_slice(3));
}

TEST_F(SliceSharingTest, ExporterWaitsOnceForAStalledImporter) {
  export_slices(kFittingSliceCount - 1);
  ASSERT_TRUE(import_slice(0));
  ASSERT_TRUE(is_exporter_waiting());
  exporter_.wait_for_importer([] { return true; }, kMillisecond);
  EXPECT_FALSE(is_exporter_waiting());
}

TEST_F(SliceSharingTest, SliceWithoutBookIndexServesOnlyAnImporterThatNeedsNone) {
  export_slices(1, false);
  EXPECT_FALSE(import_slice(0, true));
  EXPECT_TRUE(import_slice(0, false));
}

}  // namespace
}  // namespace lomond
