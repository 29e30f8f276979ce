// Tapes for the feed's tests.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"
#include "feed/sequencer/slice_cutter.h"
#include "tape/generator/tape_generator.h"

namespace lomond {

// An anonymous file, which leaves nothing behind.
class TapeFile {
 public:
  explicit TapeFile(ByteSpan content) { write_all(file_.get(), content); }
  Path get_path() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

 private:
  FileDescriptor file_{check_system_call(memfd_create("tape", MFD_CLOEXEC), "memfd_create")};
};

inline Bytes generate_test_tape(std::uint64_t message_count, std::uint16_t instrument_count) {
  Bytes tape;
  generate_tape({.message_count = message_count, .instrument_count = instrument_count, .seed = 1},
                TapeCompression::kNone, 1, [&](ByteSpan bytes) { append_bytes(tape, bytes); });
  return tape;
}

struct TestSlice {
  SliceManifest manifest;
  std::shared_ptr<const ChunkArray> chunks;
};

inline std::vector<TestSlice> cut_tape(ByteSpan tape, CutterConfig config) {
  const TapeFile file(tape);
  config.tape_path = file.get_path();
  SliceCutter cutter(config);
  std::vector<TestSlice> slices;
  while (slices.empty() || !slices.back().manifest.info.is_last) {
    CutSlice slice = cutter.cut_slice();
    slices.push_back({slice.manifest, std::make_shared<ChunkArray>(std::move(slice.chunks))});
  }
  return slices;
}

inline Catalog make_catalog(const std::vector<TestSlice>& slices, SliceIndex slice_count) {
  Catalog catalog;
  for (SliceIndex index = 0; index < slice_count; ++index) catalog.add_manifest(slices[index].manifest);
  return catalog;
}

}  // namespace lomond
