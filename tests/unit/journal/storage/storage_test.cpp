#include "journal/storage/storage.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "io/temporary_directory.h"
#include "journal/storage/disk_scanner.h"
#include "journal/storage/file_disk.h"
#include "journal/storage/thread_task_runner.h"

namespace lomond::journal {
namespace {

// Stores `records` in one write, reads them back, and returns the size of the segment file.
std::uint64_t measure_stored_size(const RecordBatch& records, StorageLimits limits) {
  const TemporaryDirectory directory;
  FileDisk disk(directory.get_path());
  disk.open_for_writing(false);
  EventLoop loop;
  ThreadTaskRunner tasks(loop, [] {});
  Storage storage(disk, tasks, limits);
  StoredStream& stream = storage.add_stream(StreamLog("a"));
  Storage::write_batch(stream, records);
  storage.save_stream(stream);
  storage.flush_changes();
  storage.shut_down();
  const RecordBuffer stored = read_blocks(disk, "a", stream.log.get_blocks(), 0, records.end_index);
  EXPECT_TRUE(to_text(stored.get_batch().records) == to_text(records.records));
  return disk.get_size(kSegmentFile);
}

TEST(StorageTest, CompressesLessWhenSegmentWritesLag) {
  Random random(1);
  RecordBuffer records;
  for (int count = 0; count < 5000; ++count)
    records.append_record(to_bytes(std::to_string(mix_bits(random.draw_below(500)))));
  EXPECT_LT(measure_stored_size(records.get_batch(), {}),
            measure_stored_size(records.get_batch(), {.segment_write_size = 1000}));
}

TEST(StorageTest, ReadersFindStreamsAfterAShutdownWithoutAny) {
  const TemporaryDirectory directory;
  EventLoop loop;
  ThreadTaskRunner tasks(loop, [] {});
  FileDisk first_disk(directory.get_path());
  first_disk.open_for_writing(false);
  Storage(first_disk, tasks, {}).shut_down();

  FileDisk disk(directory.get_path());
  disk.open_for_writing(false);
  Storage storage(disk, tasks, {});
  storage.save_stream(storage.add_stream(StreamLog("a")));
  storage.flush_changes();
  DiskScanner scanner(PayloadVerification::kAfterManifest);
  scanner.scan_files(disk);
  EXPECT_EQ(scanner.list_streams(), std::vector<std::string>{"a"});
}

}  // namespace
}  // namespace lomond::journal
