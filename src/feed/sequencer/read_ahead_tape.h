// Reads and decompresses a tape on another thread than the one that cuts it.
#pragma once

#include <future>
#include <utility>

#include "base/error.h"
#include "tape/tape_reader.h"

namespace lomond {

class ReadAheadTape {
 public:
  // It joins the blocks of `reader` until they have block_size bytes. Nothing else may use `reader` before the end.
  ReadAheadTape(TapeReader& reader, std::size_t block_size) : reader_(reader), block_size_(block_size) {}

  // As TapeReader::read_block, but it returns no bytes at the end.
  ByteSpan read_block() {
    if (!next_block_.valid() && !current_block_.is_last) start_reading({});
    if (next_block_.valid()) {
      Bytes spare_bytes = std::exchange(current_block_, next_block_.get()).bytes;
      if (!current_block_.is_last) start_reading(std::move(spare_bytes));
      if (!current_block_.bytes.empty()) return current_block_.bytes;
    }
    if (current_block_.error) std::rethrow_exception(current_block_.error);
    return {};
  }

 private:
  struct Block {
    Bytes bytes;
    bool is_last = false;
    std::exception_ptr error;  // It follows the bytes.
  };

  void start_reading(Bytes bytes) {
    next_block_ = std::async(std::launch::async, &ReadAheadTape::join_blocks, this, std::move(bytes));
  }

  Block join_blocks(Bytes bytes) {
    Block result{std::move(bytes)};
    result.bytes.clear();
    try {
      while (!result.is_last && result.bytes.size() < block_size_) {
        const std::optional<TapeBlock> block = reader_.read_block();
        result.is_last = !block;
        if (block) append_bytes(result.bytes, block->bytes);
      }
    } catch (const Error&) {
      result.is_last = true;
      result.error = std::current_exception();
    }
    return result;
  }

  TapeReader& reader_;
  const std::size_t block_size_;
  Block current_block_;
  std::future<Block> next_block_;
};

}  // namespace lomond
