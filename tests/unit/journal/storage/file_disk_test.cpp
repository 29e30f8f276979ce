// Short transfers, failed flushes, directory flushes and large blocks. The linker routes the system calls through the
// wrappers at the end of this file.
#include "journal/storage/file_disk.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <set>

#include "io/temporary_directory.h"
#include "journal/directory/directory_store.h"
#include "journal/storage/storage.h"
#include "journal/storage/thread_task_runner.h"

namespace lomond::journal {
namespace {

using FileNames = std::set<std::string>;

struct FileSystemModel {
  std::size_t max_transfer_size = SIZE_MAX;
  std::uint32_t direct_alignment = 512;
  std::size_t unaligned_write_count = 0;
  int last_write_flags = 0;
  std::set<int> unflushed_descriptors;
  int next_flush_error = 0;
  std::optional<std::size_t> reads_until_error;  // That one pread fails with EIO.
  // In every file, the device lacks this byte although the page cache has it.
  std::optional<off_t> unwritten_offset;
  bool is_unwritten_sector_unreadable = false;
  std::map<Path, FileNames> durable_entries;  // Of each directory, as of its last fsync.
};

// The wrappers change nothing while this is null.
FileSystemModel* active_model = nullptr;

std::size_t limit_transfer_size(std::size_t size) {
  return active_model == nullptr ? size : std::min(size, active_model->max_transfer_size);
}

class FileDiskTest : public testing::Test {
 protected:
  FileDiskTest() { active_model = &model_; }
  ~FileDiskTest() override { active_model = nullptr; }

  void expect_durable_path(Path path) {
    for (; path != root_; path = path.parent_path()) {
      EXPECT_TRUE(model_.durable_entries[path.parent_path()].contains(path.filename())) << path;
    }
  }

  void write_log_frames() const {
    FileDisk disk(root_);
    disk.open_for_writing(false);
    EventLoop loop;
    ThreadTaskRunner tasks(loop, [] {});
    WriteAheadLog log(disk, tasks, SIZE_MAX, [](auto) {});
    for (int count = 0; count < 3; ++count) {
      log.add_update(0, StreamLog("a"), 0);
      log.submit_updates(LogWrite::kBySize);
    }
  }

  Path get_replica_directory() const { return root_ / "journal-0"; }

  // Starts a replica, appends `count` committed records with a flush each, and stops it without a shutdown. Returns the
  // number of records that it found at its start.
  std::uint64_t restart_and_append(int count, bool is_bulk = true) const {
    FileDisk disk(get_replica_directory());
    disk.open_for_writing(false);
    EventLoop loop;
    ThreadTaskRunner tasks(loop, [] {});
    Storage storage(disk, tasks, {});
    StoredStream& stream =
        storage.get_streams().empty() ? storage.add_stream(StreamLog("a")) : storage.get_streams()[0];
    StreamState& state = stream.log.state;
    const std::uint64_t initial_count = state.record_count;
    state.is_bulk = is_bulk;
    state.fence_epoch = {1, 1};
    state.history = {{state.fence_epoch, 0}};
    for (; count > 0; --count) {
      RecordBuffer records(state.record_count, state.digest);
      records.append_record(Bytes(kRecordSize, 1));
      Storage::write_batch(stream, records.get_batch());
      state.commit_length = state.record_count;
      storage.save_stream(stream);
      storage.flush_changes();
      tasks.finish_tasks();
    }
    return initial_count;
  }

  std::uint64_t count_readable_records() const {
    const auto store = open_journal_directory(root_);
    std::uint64_t count = 0;
    for (const auto source = store->open_source("a", 0, ReadMode::kCommitted); source->read_record();) ++count;
    return count;
  }

  static constexpr off_t kRecordSize = 20'000;

  TemporaryDirectory directory_;
  Path root_ = std::filesystem::canonical(directory_.get_path());
  FileSystemModel model_;
};

TEST_F(FileDiskTest, ContinuesShortReadsAndWrites) {
  constexpr std::string_view kContent = "abcdefghijklmnopqrstuvwxyz";
  model_.max_transfer_size = 7;
  FileDisk disk(root_);
  disk.open_for_writing(false);
  disk.write_bytes(kSegmentFile, 0, to_bytes(kContent));
  disk.replace_manifest(to_bytes(kContent));
  for (const FileId file : {kSegmentFile, kManifestFile}) {
    EXPECT_EQ(read_file(disk.get_path(file)), kContent);
    EXPECT_EQ(to_text(disk.read_bytes(file, 3, 20)), kContent.substr(3, 20));
    EXPECT_EQ(to_text(disk.read_bytes(file, 3, 100)), kContent.substr(3));
  }
}

TEST_F(FileDiskTest, FlushesWritebackWithNextWrite) {
  FileDisk disk(root_);
  disk.open_for_writing(false);
  disk.start_writeback(0, to_bytes("abc"));
  disk.write_bytes(kSegmentFile, 3, to_bytes("def"));
  EXPECT_EQ(model_.unflushed_descriptors.size(), 0);
  EXPECT_EQ(read_file(disk.get_path(kSegmentFile)), "abcdef");
}

TEST_F(FileDiskTest, FlushesEntriesOfNewFilesAndDirectories) {
  FileDisk disk(root_ / "run/journal/journal-0");
  disk.open_for_writing(false);
  for (const FileId file : {kSegmentFile, kEvenLogFile, kOddLogFile}) expect_durable_path(disk.get_path(file));
  create_local_journal(root_ / "backtest/journal")->open_sink("a", StreamClass::kBulk)->seal_stream();
  expect_durable_path(root_ / "backtest/journal/local/segments");
}

TEST_F(FileDiskTest, FlushesDirectoryAfterRenamingManifest) {
  FileDisk(root_).replace_manifest(to_bytes("content"));
  EXPECT_EQ(model_.durable_entries[root_], FileNames{"manifest"});
}

TEST_F(FileDiskTest, TrustsOnlyWhatTheDeviceReturns) {
  for (const bool is_unreadable : {false, true}) {
    std::filesystem::remove_all(get_replica_directory());
    model_ = {.is_unwritten_sector_unreadable = is_unreadable};
    restart_and_append(3);
    EXPECT_EQ(count_readable_records(), 3);
    model_.unwritten_offset = 3 * kRecordSize / 2;
    EXPECT_EQ(count_readable_records(), 1);
    const std::vector<std::string> errors = verify_journal(root_).errors;
    ASSERT_FALSE(errors.empty());
    EXPECT_NE(errors[0].find("differs from what its device holds"), std::string::npos) << errors[0];
    EXPECT_EQ(restart_and_append(0), 1);
  }
}

TEST_F(FileDiskTest, LosesNoRecordToATransientReadError) {
  for (std::size_t read_index = 0; !model_.reads_until_error; ++read_index) {
    std::filesystem::remove_all(get_replica_directory());
    restart_and_append(2, false);
    model_.reads_until_error = read_index;
    try {
      restart_and_append(0, false);
    } catch (const Error& error) {
      EXPECT_TRUE(std::string_view(error.what()).starts_with("cannot read")) << error.what();
    }
    if (!model_.reads_until_error) {
      ASSERT_EQ(restart_and_append(0, false), 2) << "read_index=" << read_index;
    }
  }
}

TEST_F(FileDiskTest, RefusesEachFileOfAnotherRun) {
  const auto write_replica = [this](std::uint64_t run_id) {
    ReplicaIdentity{{.run_id = run_id, .is_stored = true}}.claim_directory(get_replica_directory());
    for (int start_index = 0; start_index < 2; ++start_index) restart_and_append(1, false);
  };
  write_replica(1);
  std::filesystem::rename(get_replica_directory(), root_ / "other");
  write_replica(2);
  for (const char* name : {"segments", "wal-0", "manifest"}) {
    SCOPED_TRACE(name);
    const Path path = get_replica_directory() / name;
    const std::string content = read_file(path);
    replace_file(path, read_file(root_ / "other" / name));
    EXPECT_THROW(count_readable_records(), Error);
    EXPECT_THROW(restart_and_append(0, false), ForeignFileError);
    replace_file(path, content);
    EXPECT_EQ(count_readable_records(), 2);
  }
}

TEST_F(FileDiskTest, TakesNoErrorForAFlush) {
  restart_and_append(1);
  for (const int error : {EIO, ENOSPC, EROFS, EINVAL}) {
    model_.next_flush_error = error;
    EXPECT_THROW(restart_and_append(0), Error) << error;
    model_.next_flush_error = error;
    EXPECT_THROW(count_readable_records(), Error) << error;
  }
}

TEST_F(FileDiskTest, SealsNoLocalStreamAfterAFailedFlush) {
  const auto store = create_local_journal(root_);
  const auto first_sink = store->open_sink("a", StreamClass::kDependent);
  const auto second_sink = store->open_sink("b", StreamClass::kDependent);
  model_.next_flush_error = EIO;
  EXPECT_THROW(first_sink->seal_stream(), Error);
  EXPECT_THROW(second_sink->seal_stream(), Error);
}

TEST_F(FileDiskTest, RecordedSizeAppliesOnlyToTheSameLog) {
  write_log_frames();
  EXPECT_FALSE(is_log_shorter_than_recorded(root_));
  for (const std::size_t size : {kLogAlignment, std::size_t{0}}) {
    std::filesystem::resize_file(root_ / "wal-0", size);
    EXPECT_TRUE(is_log_shorter_than_recorded(root_)) << "size=" << size;
  }
  replace_file(root_ / "wal-0", std::string(kLogAlignment, 'x'));
  EXPECT_FALSE(is_log_shorter_than_recorded(root_));
}

TEST_F(FileDiskTest, AlignsLogWritesTo4096Bytes) {
  model_.direct_alignment = 4096;
  write_log_frames();
  EXPECT_EQ(model_.unaligned_write_count, 0);
  EXPECT_EQ(model_.last_write_flags & O_DSYNC, O_DSYNC);
}

TEST_F(FileDiskTest, AvoidsDirectWritesThatNeedLargerAlignment) {
  model_.direct_alignment = 16384;
  write_log_frames();
  EXPECT_EQ(model_.last_write_flags & (O_DIRECT | O_DSYNC), O_DSYNC);
}

}  // namespace

extern "C" {
decltype(read) __real_read;
decltype(write) __real_write;
decltype(pread) __real_pread;
decltype(pwrite) __real_pwrite;
decltype(fsync) __real_fsync;
decltype(fdatasync) __real_fdatasync;
decltype(statx) __real_statx;

ssize_t __wrap_read(int descriptor, void* data, std::size_t size) {
  return __real_read(descriptor, data, limit_transfer_size(size));
}

ssize_t __wrap_write(int descriptor, const void* data, std::size_t size) {
  return __real_write(descriptor, data, limit_transfer_size(size));
}

ssize_t __wrap_pread(int descriptor, void* data, std::size_t size, off_t offset) {
  if (active_model != nullptr && active_model->reads_until_error && (*active_model->reads_until_error)-- == 0) {
    active_model->reads_until_error.reset();
    errno = EIO;
    return -1;
  }
  const ssize_t result = __real_pread(descriptor, data, limit_transfer_size(size), offset);
  if (active_model == nullptr || (fcntl(descriptor, F_GETFL) & O_DIRECT) == 0) return result;
  const off_t index = active_model->unwritten_offset.value_or(-1) - offset;
  if (index < 0 || index >= result) return result;
  ++static_cast<std::uint8_t*>(data)[index];
  errno = EIO;
  return active_model->is_unwritten_sector_unreadable ? -1 : result;
}

ssize_t __wrap_pwrite(int descriptor, const void* data, std::size_t size, off_t offset) {
  if (active_model != nullptr) {
    const int flags = fcntl(descriptor, F_GETFL);
    if ((flags & O_DSYNC) == 0) active_model->unflushed_descriptors.insert(descriptor);
    // That file is never written directly.
    if (std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)).filename() != "log-sizes") {
      const std::uint64_t bits = reinterpret_cast<std::uintptr_t>(data) | size | offset;
      active_model->unaligned_write_count += bits % active_model->direct_alignment == 0 ? 0 : 1;
      active_model->last_write_flags = flags;
    }
  }
  return __real_pwrite(descriptor, data, limit_transfer_size(size), offset);
}

int __wrap_fsync(int descriptor) {
  const Path link = "/proc/self/fd/" + std::to_string(descriptor);
  if (active_model != nullptr && std::filesystem::is_directory(link)) {
    FileNames names;
    for (const auto& entry : std::filesystem::directory_iterator(link)) names.insert(entry.path().filename());
    active_model->durable_entries[std::filesystem::canonical(link)] = names;
  }
  return __real_fsync(descriptor);
}

int __wrap_fdatasync(int descriptor) {
  if (active_model == nullptr) return __real_fdatasync(descriptor);
  active_model->unflushed_descriptors.erase(descriptor);
  errno = std::exchange(active_model->next_flush_error, 0);
  return errno != 0 ? -1 : __real_fdatasync(descriptor);
}

int __wrap_statx(int descriptor, const char* path, int flags, unsigned mask, struct statx* status) {
  const int result = __real_statx(descriptor, path, flags, mask, status);
  if (active_model != nullptr) status->stx_dio_offset_align = active_model->direct_alignment;
  return result;
}
}

}  // namespace lomond::journal
