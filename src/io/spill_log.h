// An append-only array that keeps its newest elements in memory and the others in an unnamed temporary file.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"
#include "io/file.h"

namespace lomond {

template <typename Element>
  requires std::is_trivially_copyable_v<Element>
class SpillLog {
 public:
  explicit SpillLog(Path directory) : directory_(std::move(directory)) {}

  std::uint64_t size() const { return spilled_count_ + tail_.size(); }

  void append_element(const Element& element) {
    if (tail_.size() == 2 * kWriteCount) spill_elements();
    tail_.push_back(element);
  }

  Element read_element(std::uint64_t index) const {
    if (index >= spilled_count_) return tail_.at(index - spilled_count_);
    if (block_.empty() || block_index_ != index / kReadCount) read_block(index / kReadCount);
    return block_[index % kReadCount];
  }

 private:
  static constexpr std::size_t kReadCount = 64;
  static constexpr std::size_t kWriteCount = 16 * kReadCount;

  // A failure stops the process: an Error would only close a connection, and leave the owner half updated.
  void spill_elements() {
    if (!file_.is_open()) {
      std::string path = directory_ / "spill-XXXXXX";
      file_ = FileDescriptor(mkostemp(path.data(), O_CLOEXEC));
      LOMOND_CHECK(file_.is_open(), "cannot create {}: errno={}", path, errno);
      unlink(path.c_str());
    }
    check_transfer(write(file_.get(), tail_.data(), kWriteCount * sizeof(Element)), kWriteCount);
    tail_.erase(tail_.begin(), tail_.begin() + kWriteCount);
    spilled_count_ += kWriteCount;
  }

  void read_block(std::uint64_t block_index) const {
    constexpr std::size_t kBlockSize = kReadCount * sizeof(Element);
    block_.resize(kReadCount);
    block_index_ = block_index;
    check_transfer(pread(file_.get(), block_.data(), kBlockSize, static_cast<off_t>(block_index * kBlockSize)),
                   kReadCount);
  }

  void check_transfer(ssize_t size, std::size_t element_count) const {
    LOMOND_CHECK(std::cmp_equal(size, element_count * sizeof(Element)),
                 "a temporary file in {} transferred {} of {} bytes; the disk may be full", directory_.string(), size,
                 element_count * sizeof(Element));
  }

  Path directory_;
  FileDescriptor file_;
  std::uint64_t spilled_count_ = 0;
  std::vector<Element> tail_;
  mutable std::vector<Element> block_;
  mutable std::uint64_t block_index_ = 0;
};

}  // namespace lomond
