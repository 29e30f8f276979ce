// A sequence of values in a temporary file, which is written once and then read any number of times.
#pragma once

#include <fcntl.h>

#include <fstream>

#include "base/codec.h"
#include "io/file.h"

namespace lomond {

// The file is a series of blocks, each of which follows its size. No descriptor stays open between two of them.
template <typename Value>
class SpoolWriter {
 public:
  explicit SpoolWriter(Path path) : path_(std::move(path)) {}

  const Path& get_path() const { return path_; }

  void append_value(const Value& value) {
    Encoder(block_).write(value);
    if (block_.size() >= kBlockSize) flush_block();
  }

  // Required after the last value.
  void flush_block() {
    const FileDescriptor file = open_file(path_, O_WRONLY | O_CREAT | O_APPEND, 0600);
    write_all(file.get(), std::bit_cast<std::array<std::uint8_t, sizeof(std::size_t)>>(block_.size()));
    write_all(file.get(), block_);
    block_.clear();
  }

 private:
  static constexpr std::size_t kBlockSize = 64 << 10;

  Path path_;
  Bytes block_;
};

template <typename Value>
class SpoolReader {
 public:
  explicit SpoolReader(const Path& path) : path_(path), file_(path, std::ios::binary) { advance_value(); }

  // Returns nullptr at the end. The value, and any ByteSpan in it, is valid until advance_value.
  const Value* get_value() const { return is_at_end_ ? nullptr : &value_; }

  void advance_value() {
    while (decoder_.is_at_end()) {
      std::size_t size = 0;
      is_at_end_ = !file_.read(reinterpret_cast<char*>(&size), sizeof(size));
      if (is_at_end_ && file_.eof()) return;
      block_.resize(size);
      if (!file_.read(reinterpret_cast<char*>(block_.data()), static_cast<std::streamsize>(size)))
        throw Error("cannot read the temporary file {}", path_.string());
      decoder_ = Decoder(block_);
    }
    decoder_.read_into(value_);
  }

 private:
  Path path_;
  std::ifstream file_;
  Bytes block_;
  Decoder decoder_;
  Value value_;
  bool is_at_end_ = false;
};

}  // namespace lomond
