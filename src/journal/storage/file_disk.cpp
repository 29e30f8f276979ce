#include "journal/storage/file_disk.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <boost/align/aligned_allocator.hpp>

#include "base/error.h"
#include "base/hash.h"
#include "io/directory_guard.h"
#include "io/event_loop.h"
#include "io/injected_faults.h"
#include "io/process.h"

#include "base/experiment.h"
namespace lomond::journal {
namespace {

constexpr std::size_t kDeviceReadSize = 1 << 20;

// Returns false if the file system refuses O_DIRECT, or needs a larger alignment than kLogAlignment.
bool try_direct_io(const FileDescriptor& file) {
  struct statx status{};
  statx(file.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status);
  return std::max(status.stx_dio_mem_align, status.stx_dio_offset_align) <= kLogAlignment &&
         fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
}

void evict_clean_pages(const FileDescriptor& file) { posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED); }

// Linux marks the pages of a failed writeback clean, so without the eviction every reader would see them as stored.
void flush_data(const FileDescriptor& file, const Path& path) {
  if (fdatasync(file.get()) == 0) return;
  const std::string reason = std::generic_category().message(errno);
  evict_clean_pages(file);
  throw Error("cannot flush {}: {}", path.string(), reason);
}

// SquashFS, for example. A file system that an error has made read-only answers EROFS instead, and has lost writes.
bool is_on_immutable_file_system(const FileDescriptor& file) {
  struct statvfs status{};
  return fstatvfs(file.get(), &status) == 0 && (status.f_flag & ST_RDONLY) != 0 && fdatasync(file.get()) < 0 &&
         errno == EINVAL;
}

// Reads into `target`, which has room up to the next multiple of kLogAlignment. The result ends at the end of the file,
// or at the first unreadable sector.
ByteSpan read_sectors(const FileDescriptor& file, const Path& path, std::uint64_t offset,
                      std::span<std::uint8_t> target) {
  std::size_t size = 0;
  for (std::size_t max_request_size = kDeviceReadSize; size < target.size();) {
    const std::size_t request_size = std::min(align_log_size(target.size()) - size, max_request_size);
    const ssize_t result = pread(file.get(), &target[size], request_size, static_cast<off_t>(offset + size));
    if (result < 0 && errno != EIO) throw_system_error("cannot read " + path.string());
    // One unreadable sector fails a whole direct read.
    if (result < 0 && std::exchange(max_request_size, kLogAlignment) > kLogAlignment) continue;
    if (result <= 0) break;
    size += result;
  }
  return target.first(std::min(size, target.size()));
}

dev_t get_device(const Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) < 0) throw_system_error("cannot stat " + path.string());
  return status.st_dev;
}

}  // namespace

std::vector<std::string> list_identity_files(const Path& directory) {
  std::error_code error;
  const std::filesystem::directory_iterator entries(directory, error);
  if (error && error != std::errc::no_such_file_or_directory)
    throw Error("cannot list {}: {}", directory.string(), error.message());
  std::vector<std::string> names;
  for (const auto& entry : entries) {
    const std::string name = entry.path().stem();
    if (name.starts_with(kIdentityPrefix) || name.starts_with(kVersion1IdentityPrefix)) names.push_back(name);
  }
  return names;
}

void flush_ancestors(const Path& path) {
  const dev_t device = get_device(path);
  for (Path directory = std::filesystem::canonical(path); directory.has_relative_path();) {
    directory = directory.parent_path();
    if (get_device(directory) != device || access(directory.c_str(), R_OK | W_OK) < 0) return;
    flush_directory(directory);
  }
}

void write_at_offset(const FileDescriptor& file, const Path& path, std::uint64_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (size < 0) throw_system_error("cannot write " + path.string());
    bytes = bytes.subspan(size);
    offset += size;
  }
}

FileDisk::FileDisk(const Path& directory) : directory_(directory) {
  for (const FileId file : kAllFiles) {
    paths_[file] = directory / kFileNames[file];
    open_for_reading(file);
  }
  // The identity file is created before the others, so it is read after them.
  for (const std::string& name : list_identity_files(directory)) {
    if (name.starts_with(kIdentityPrefix)) identity_ = hash_bytes(to_bytes(name));
  }
}

void FileDisk::open_for_reading(FileId file) {
  const int descriptor = open(paths_[file].c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno != ENOENT) throw_system_error("cannot open " + get_path(file));
  read_descriptors_[file] = FileDescriptor(descriptor);
}

// Must precede each change by path, which may lead to another run's files after a rename.
void FileDisk::check_directory_path() const {
  const FileDescriptor& file = write_descriptors_[kSegmentFile];
  if (file.is_open() && !is_same_file(file, paths_[kSegmentFile]))
    throw Error("{} was moved or deleted while its replica ran", get_path(kSegmentFile));
}

ScopedWait FileDisk::report_wait(FileId file) {
  if (!wait_monitors_[file]) wait_monitors_[file].emplace(WaitKind::kDisk, directory_.string());
  return ScopedWait(*wait_monitors_[file]);
}

void FileDisk::evict_cached_logs() const {
  for (const FileId file : kLogFiles) {
    if (read_descriptors_[file].is_open()) evict_clean_pages(read_descriptors_[file]);
  }
}

void FileDisk::open_for_writing(bool drop_unflushed_writes) {
  const ScopedWait wait = report_wait(kSegmentFile);
  drop_unflushed_writes_ = drop_unflushed_writes;
  std::filesystem::create_directories(directory_);
  for (const FileId file : {kSegmentFile, kEvenLogFile, kOddLogFile}) {
    write_descriptors_[file] = open_file(paths_[file], O_WRONLY | O_CREAT | (file == kSegmentFile ? 0 : O_DSYNC));
    if (file != kSegmentFile) try_direct_io(write_descriptors_[file]);
    if (!read_descriptors_[file].is_open()) open_for_reading(file);  // Another thread may be using an open one.
  }
  log_sizes_.emplace(directory_);
  // Storage truncates only a log that is not empty.
  if (get_size(kEvenLogFile) + get_size(kOddLogFile) == 0) log_sizes_->clear_sizes();
  flush_ancestors(paths_[kSegmentFile]);
}

void FileDisk::flush_segments() const { flush_data(read_descriptors_[kSegmentFile], paths_[kSegmentFile]); }

std::uint64_t FileDisk::find_durable_end(std::uint64_t offset) const {
  const std::uint64_t size = get_size(kSegmentFile);
  const FileDescriptor& cached_file = read_descriptors_[kSegmentFile];
  if (offset >= size || is_on_immutable_file_system(cached_file)) return size;
  flush_segments();
  const FileDescriptor device_file = open_file(fmt::format("/proc/self/fd/{}", cached_file.get()), O_RDONLY);
  if (!try_direct_io(device_file)) evict_clean_pages(device_file);
  std::vector<std::uint8_t, boost::alignment::aligned_allocator<std::uint8_t, kLogAlignment>> buffer(kDeviceReadSize);
  for (std::uint64_t start = offset / kLogAlignment * kLogAlignment; start < size; start += buffer.size()) {
    const Bytes cached = read_bytes(kSegmentFile, start, std::min(buffer.size(), size - start));
    const ByteSpan stored = read_sectors(device_file, paths_[kSegmentFile], start, {buffer.data(), cached.size()});
    if (to_text(stored) == to_text(cached)) continue;
    evict_clean_pages(device_file);
    return std::max(offset, start + (std::ranges::mismatch(stored, cached).in1 - stored.begin()));
  }
  return size;
}

std::uint64_t FileDisk::get_size(FileId file) const {
  struct stat status{};
  if (read_descriptors_[file].is_open() && fstat(read_descriptors_[file].get(), &status) < 0) {
    throw_system_error("cannot stat " + get_path(file));
  }
  return status.st_size;
}

Bytes FileDisk::read_bytes(FileId file, std::uint64_t offset, std::size_t size) const {
  if (!read_descriptors_[file].is_open()) return {};
  Bytes bytes(size);
  std::size_t read_size = 0;
  while (read_size < size) {
    const ssize_t result = TEMP_FAILURE_RETRY(pread(read_descriptors_[file].get(), &bytes[read_size], size - read_size,
                                                    static_cast<off_t>(offset + read_size)));
    if (result < 0) throw_system_error("cannot read " + get_path(file));
    if (result == 0) break;
    read_size += result;
  }
  bytes.resize(read_size);
  return bytes;
}

// A huge page is physically contiguous, so the device gets one descriptor for it instead of one per 4 KiB.
ByteSpan FileDisk::copy_to_direct_buffer(ByteSpan bytes) {
  if (bytes.size() > direct_buffer_size_) {
    direct_buffer_size_ = (bytes.size() + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
    direct_buffer_.reset(static_cast<std::uint8_t*>(std::aligned_alloc(kHugePageSize, direct_buffer_size_)));
    if (!direct_buffer_) throw std::bad_alloc();
    madvise(direct_buffer_.get(), direct_buffer_size_, MADV_HUGEPAGE);
  }
  std::copy(bytes.begin(), bytes.end(), direct_buffer_.get());
  return {direct_buffer_.get(), bytes.size()};
}

void FileDisk::write_bytes(FileId file, std::uint64_t offset, ByteSpan bytes) {
  const ScopedWait wait = report_wait(file);
  { XBusy busy{8}; if (!is_log_file(file) || XVAL("GUARD", 1) > 0) check_guarded_directory(); }
  if (file == kSalvageFile && !write_descriptors_[file].is_open()) {
    check_directory_path();
    write_descriptors_[file] = open_file(paths_[file], O_WRONLY | O_CREAT);
    open_for_reading(file);
    flush_directory(directory_);
  }
  if (is_log_file(file)) bytes = copy_to_direct_buffer(bytes);
  const Duration flush_delay = get_injected_faults().flush_delay_ns;
  if (drop_unflushed_writes_) sleep_for(flush_delay);
  if (!is_log_file(file)) trace(kXSeg, x_replica, bytes.size()); else trace(kXWrite, x_replica, bytes.size(), is_relay_thread);
  if (x_async) {
    XBusy busy{9};
    iocb b{}; b.aio_lio_opcode = IOCB_CMD_PWRITE; b.aio_fildes = write_descriptors_[file].get(); b.aio_buf = (unsigned long)bytes.data(); b.aio_nbytes = x_size = bytes.size(); b.aio_offset = offset; b.aio_flags = IOCB_FLAG_RESFD; b.aio_resfd = x_eventfd;
    iocb* list = &b; if (syscall(SYS_io_submit, x_context, 1, &list) != 1) throw_system_error("io_submit");
    x_submitted = true; return;
  }
  { XBusy busy{9}; write_at_offset(write_descriptors_[file], paths_[file], offset, bytes); }
  if (is_log_file(file)) trace(kXWritten, x_replica, bytes.size(), is_relay_thread);
  if (is_log_file(file)) {
    log_sizes_->record_write(file, offset, bytes);
  } else {
    flush_data(write_descriptors_[file], paths_[file]);
    trace(kXSegEnd, x_replica);
  }
  if (!drop_unflushed_writes_) sleep_for(flush_delay);
}

void FileDisk::start_writeback(std::uint64_t offset, ByteSpan bytes) {
  const ScopedWait wait = report_wait(kSegmentFile);
  check_guarded_directory();
  const FileDescriptor& file = write_descriptors_[kSegmentFile];
  write_at_offset(file, paths_[kSegmentFile], offset, bytes);
  trace(kXSeg, x_replica, bytes.size(), 1);
  // The next fdatasync reports a failure.
  sync_file_range(file.get(), static_cast<off_t>(offset), std::ssize(bytes), SYNC_FILE_RANGE_WRITE);
}

void FileDisk::truncate_file(FileId file, std::uint64_t size) {
  const ScopedWait wait = report_wait(file);
  if (is_log_file(file)) log_sizes_->clear_sizes();
  const int descriptor = write_descriptors_[file].get();
  if (ftruncate(descriptor, static_cast<off_t>(size)) < 0 || fdatasync(descriptor) < 0) {
    throw_system_error("cannot truncate " + get_path(file));
  }
}

void FileDisk::replace_manifest(ByteSpan content) {
  const ScopedWait wait = report_wait(kManifestFile);
  check_directory_path();
  replace_file_durably(paths_[kManifestFile], to_text(content));
  open_for_reading(kManifestFile);
}

void FileDisk::remove_file(FileId file) {
  const ScopedWait wait = report_wait(file);
  check_directory_path();
  if (is_log_file(file)) log_sizes_->clear_sizes();
  if (unlink(paths_[file].c_str()) < 0) throw_system_error("cannot remove " + get_path(file));
}

}  // namespace lomond::journal
