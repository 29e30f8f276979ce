#include "spec/tape_identity.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/codec.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "io/network/wait_monitor.h"
#include "tape/tape_digest.h"

namespace lomond {
namespace {

// A task reads consecutive blocks, so that the kernel reads ahead.
constexpr std::size_t kTapeBlocksPerTask = 32;

ByteSpan read_tape_block(const FileDescriptor& file, std::size_t block_index, Bytes& buffer) {
  WaitMonitor disk_wait(WaitKind::kDisk, "tape");
  const ScopedWait wait(disk_wait);
  std::size_t size = 0;
  while (size < buffer.size()) {
    const auto offset = static_cast<off_t>(block_index * kTapeBlockSize + size);
    const ssize_t count = TEMP_FAILURE_RETRY(pread(file.get(), &buffer[size], buffer.size() - size, offset));
    if (check_system_call(count, "cannot read the tape") == 0) break;
    size += count;
  }
  return ByteSpan(buffer).first(size);
}

RunRecord read_run_record(const Path& directory) {
  return decode_run_record(to_bytes(read_file(directory / kRunRecordFile)), directory / kRunRecordFile);
}

}  // namespace

std::optional<std::uint64_t> TapeFile::read_fingerprint() const {
  if (is_run_directory(path_)) return read_run_record(path_).tape_fingerprint;
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return hash_bytes(encode_value(status.st_ino, status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                                 status.st_ctim.tv_sec, status.st_ctim.tv_nsec));
}

std::optional<std::uint64_t> TapeFile::compute_hash(std::size_t thread_count, const std::stop_token& stop_token) const {
  if (is_run_directory(path_)) return read_run_record(path_).tape_hash;
  const FileDescriptor file = open_file(path_, O_RDONLY);
  std::vector<std::uint64_t> hashes((std::filesystem::file_size(path_) + kTapeBlockSize - 1) / kTapeBlockSize);
  const std::size_t task_count = (hashes.size() + kTapeBlocksPerTask - 1) / kTapeBlocksPerTask;
  run_in_parallel(task_count, thread_count, [&](std::size_t task_index) {
    if (stop_token.stop_requested()) return;
    Bytes buffer(kTapeBlockSize);
    const std::size_t end_index = std::min(hashes.size(), (task_index + 1) * kTapeBlocksPerTask);
    for (std::size_t index = task_index * kTapeBlocksPerTask; index < end_index; ++index) {
      hashes[index] = hash_bytes(read_tape_block(file, index, buffer));
    }
  });
  if (stop_token.stop_requested()) return std::nullopt;
  return combine_block_hashes(hashes);
}

TapeMatch TapeFile::compare_with_run(const RunRecord& record) const {
  const std::optional<std::uint64_t> fingerprint = read_fingerprint();
  if (!fingerprint) return TapeMatch::kUnavailable;
  if (fingerprint == record.tape_fingerprint) return TapeMatch::kSame;
  if (!record.tape_hash) return TapeMatch::kUnhashed;
  const std::optional<std::uint64_t> hash = compute_hash(get_core_count(), {});
  if (!hash) return TapeMatch::kUnavailable;
  return hash == record.tape_hash ? TapeMatch::kSame : TapeMatch::kDifferent;
}

}  // namespace lomond
