// Measures the CPU time per message of the stages between a tape file and the journal, on one thread.
// Usage: feed_stages TAPE. The first two rows add up to book building from a file.
#include <ctime>

#include "base/allocator.h"
#include "base/compression.h"
#include "book/partition_normalizer.h"
#include "feed/sequencer/slice_cutter.h"
#include "feed/storage/chunk_codec.h"

namespace lomond {
namespace {

class Stage {
 public:
  explicit Stage(const char* name) : name_(name) {}

  void measure_call(const std::function<void()>& function) {
    const std::clock_t start_time = std::clock();
    function();
    cpu_time_ += std::clock() - start_time;
  }

  ChunkArray convert_chunks(const ChunkArray& inputs, const std::function<void(ByteSpan, Bytes&)>& convert_chunk) {
    ChunkArray outputs;
    measure_call([&] {
      for (PartitionId partition = 0; partition < kPartitionCount; ++partition) {
        if (!inputs[partition].empty()) convert_chunk(inputs[partition], outputs[partition]);
        output_size_ += outputs[partition].size();
      }
    });
    return outputs;
  }

  void print_row(double message_count) const {
    fmt::print("{:20}{:7.1f} ns", name_, 1e9 * static_cast<double>(cpu_time_) / CLOCKS_PER_SEC / message_count);
    if (output_size_ != 0) fmt::print("{:7.2f} bytes", static_cast<double>(output_size_) / message_count);
    fmt::print("\n");
  }

 private:
  const char* name_;
  std::clock_t cpu_time_ = 0;
  std::size_t output_size_ = 0;
};

void measure_tape(const Path& path) {
  SliceCutter cutter({.tape_path = path});
  std::vector<PartitionNormalizer> normalizers;
  while (normalizers.size() < kPartitionCount) normalizers.emplace_back(SymbolSelection{.is_all = true}, false);
  Stage cutting("read and cut"), books("build books"), encoding("encode"), decoding("decode in key order"),
      section_decoding("decode by instrument"), compression("zstd alone, encode"), decompression("zstd alone, decode");
  CutSlice slice;
  ChunkSelection all_instruments;
  while (!slice.manifest.info.is_last) {
    cutting.measure_call([&] {
      slice = {};
      slice = cutter.cut_slice();
    });
    books.measure_call([&] {
      for (const ChunkInfo& info : slice.manifest.chunks)
        normalizers[info.partition].apply_chunk(slice.chunks[info.partition]);
    });
    const ChunkArray records =
        encoding.convert_chunks(slice.chunks, [](ByteSpan chunk, Bytes& record) { record = encode_chunk(chunk); });
    const ChunkArray chunks =
        decoding.convert_chunks(records, [](ByteSpan record, Bytes& chunk) { chunk = decode_chunk(record); });
    LOMOND_CHECK(chunks == slice.chunks, "slice {} decodes to other bytes", slice.manifest.info.index);
    for (const Listing& listing : slice.manifest.new_listings) all_instruments.add_locate(listing.locate);
    section_decoding.measure_call([&] {
      for (const ChunkInfo& info : slice.manifest.chunks)
        decode_selected_messages(records[info.partition], info.partition, info.hash, all_instruments);
    });
    const ChunkArray frames =
        compression.convert_chunks(slice.chunks, [](ByteSpan chunk, Bytes& frame) { compress_bytes(chunk, 1, frame); });
    decompression.convert_chunks(frames,
                                 [](ByteSpan frame, Bytes& chunk) { decompress_bytes(frame, UINT32_MAX, chunk); });
  }
  for (const Stage& stage : {cutting, books, encoding, decoding, section_decoding, compression, decompression}) {
    stage.print_row(static_cast<double>(slice.manifest.message_count));
  }
}

}  // namespace
}  // namespace lomond

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "Usage: feed_stages TAPE\n");
    return 2;
  }
  lomond::retain_freed_memory();
  lomond::measure_tape(arguments[1]);
}
