// A disk in memory that can lose power in the middle of a change.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "journal/storage/disk.h"

namespace lomond::journal {

struct PowerLoss {};

class SimulatedDisk final : public Disk {
 public:
  using Files = std::array<Bytes, kFileNames.size()>;

  explicit SimulatedDisk(std::uint64_t seed) : random_(seed) {}

  std::string get_path(FileId file) const override { return kFileNames[file]; }
  std::uint64_t get_size(FileId file) const override { return files[file].size(); }

  Bytes read_bytes(FileId file, std::uint64_t offset, std::size_t size) const override {
    const ByteSpan remainder = ByteSpan(files[file]).subspan(std::min(offset, get_size(file)));
    return {remainder.data(), remainder.data() + std::min(size, remainder.size())};
  }

  std::uint64_t find_durable_end(std::uint64_t /*offset*/) const override { return get_size(kSegmentFile); }

  void start_writeback(std::uint64_t offset, ByteSpan bytes) override {
    const std::uint64_t end_offset = get_size(kSegmentFile) + unflushed_segments_.size();
    LOMOND_CHECK(offset == end_offset, "offset={} is not the end of the segment file, {}", offset, end_offset);
    append_bytes(unflushed_segments_, bytes);
  }

  // An interrupted write keeps any subset of its sectors, and of the unflushed ones before it.
  void write_bytes(FileId file, std::uint64_t offset, ByteSpan bytes) override {
    constexpr std::size_t kSectorSize = 128;
    Bytes segments;
    if (file == kSegmentFile && !unflushed_segments_.empty()) {
      start_writeback(offset, bytes);
      bytes = segments = std::exchange(unflushed_segments_, {});
      offset = get_size(file);
    }
    const bool is_interrupted = count_change();
    const double survival_probability = is_interrupted ? 1.5 * random_.draw_fraction() : 1;
    const std::size_t step = is_interrupted ? kSectorSize : bytes.size();
    for (std::size_t start = 0; start < bytes.size(); start += step) {
      if (!random_.draw_boolean(survival_probability)) continue;
      const std::size_t size = std::min(step, bytes.size() - start);
      files[file].resize(std::max(get_size(file), offset + start + size));
      std::copy_n(&bytes[start], size, &files[file][offset + start]);
    }
    if (is_interrupted) throw PowerLoss{};
  }

  void truncate_file(FileId file, std::uint64_t size) override { replace_content(file, read_bytes(file, 0, size)); }
  void replace_manifest(ByteSpan content) override { replace_content(kManifestFile, {content.begin(), content.end()}); }
  void remove_file(FileId file) override { replace_content(file, {}); }

  Files files;
  std::optional<std::uint64_t> changes_until_power_loss;

 private:
  // Returns true if the power fails during this change.
  bool count_change() {
    if (!changes_until_power_loss || (*changes_until_power_loss)-- > 0) return false;
    changes_until_power_loss.reset();
    return true;
  }

  void replace_content(FileId file, Bytes content) {
    const bool is_interrupted = count_change();
    if (!is_interrupted || random_.draw_boolean(0.5)) files[file] = std::move(content);
    if (is_interrupted) throw PowerLoss{};
  }

  Random random_;
  Bytes unflushed_segments_;
};

}  // namespace lomond::journal
