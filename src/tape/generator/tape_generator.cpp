// A batch of segments passes three parallel stages: scheduling by segment, book simulation by shard of instruments,
// and merging by segment. Every random stream belongs to one segment or one instrument, so neither the batch size
// nor the sharding affects the bytes.
#include "tape/generator/tape_generator.h"

#include <fcntl.h>
#include <unistd.h>

#include <future>

#include "base/error.h"
#include "base/parallel.h"
#include "tape/generator/instrument_model.h"
#include "tape/generator/segment_compression.h"

namespace lomond {
namespace {

constexpr std::size_t kShardCount = 128;
constexpr std::size_t kSegmentsPerThread = 8;
constexpr std::size_t kMaxBatchSize = 256;

// Aligned because adjacent shards are written by different threads.
struct alignas(64) ShardBuffers {
  std::vector<generator::Slot> slots;
  Bytes messages;
};

struct SegmentBuffers {
  std::array<ShardBuffers, kShardCount> shards;
  std::vector<std::uint8_t> shard_indexes;  // Of each message, in tape order.
};

void distribute_slots(std::span<const generator::Slot> slots, SegmentBuffers& buffers) {
  buffers.shard_indexes.clear();
  for (ShardBuffers& shard : buffers.shards) {
    shard.slots.clear();
    shard.messages.clear();
  }
  for (const generator::Slot& slot : slots) {
    const auto shard_index = static_cast<std::uint8_t>(slot.instruction.rank % kShardCount);
    buffers.shard_indexes.push_back(shard_index);
    buffers.shards[shard_index].slots.push_back(slot);
  }
}

void merge_messages(const SegmentBuffers& buffers, Bytes& output) {
  std::array<ByteSpan, kShardCount> remainders;
  std::ranges::transform(buffers.shards, remainders.begin(), &ShardBuffers::messages);
  output.clear();
  for (const std::uint8_t shard_index : buffers.shard_indexes) {
    ByteSpan& remainder = remainders[shard_index];
    const std::size_t frame_size = wire::get_frame_size(remainder);
    append_bytes(output, remainder.first(frame_size));
    remainder = remainder.subspan(frame_size);
  }
}

void generate_planned_tape(const generator::DayPlan& plan, TapeCompression compression, std::size_t thread_count,
                           const std::function<void(ByteSpan)>& write_bytes) {
  std::vector<generator::InstrumentModel> models(plan.instruments.begin(), plan.instruments.end());
  std::vector<SegmentBuffers> batch(std::min(kSegmentsPerThread * thread_count, kMaxBatchSize));
  std::vector<Bytes> outputs;
  std::vector<Bytes> previous_outputs;
  std::future<void> previous_write;  // Overlaps with the next batch. Its destructor waits for it.
  for (std::size_t first_index = 0; first_index < plan.segments.size(); first_index += batch.size()) {
    batch.resize(std::min(batch.size(), plan.segments.size() - first_index));
    outputs.resize(batch.size());
    run_in_parallel(batch.size(), thread_count, [&](std::size_t index) {
      distribute_slots(generator::schedule_segment(plan, plan.segments[first_index + index]), batch[index]);
    });
    run_in_parallel(kShardCount, thread_count, [&](std::size_t shard_index) {
      for (SegmentBuffers& buffers : batch) {
        ShardBuffers& shard = buffers.shards[shard_index];
        for (const generator::Slot& slot : shard.slots)
          models[slot.instruction.rank].emit_message(slot, shard.messages);
      }
    });
    run_in_parallel(batch.size(), thread_count, [&](std::size_t index) {
      merge_messages(batch[index], outputs[index]);
      generator::compress_segment(compression, outputs[index]);
    });
    if (previous_write.valid()) previous_write.get();
    outputs.swap(previous_outputs);
    previous_write = std::async(std::launch::async, [&] {
      for (const Bytes& output : previous_outputs) write_bytes(output);
    });
  }
  previous_write.get();
}

TapeCompression select_compression(const Path& path) {
  if (path.extension() == ".gz") return TapeCompression::kGzip;
  return path.extension() == ".zst" ? TapeCompression::kZstd : TapeCompression::kNone;
}

FileDescriptor open_output_file(const Path& path) {
  try {
    return open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  } catch (const Error& error) {
    throw InputError("{}", error.what());
  }
}

}  // namespace

void generate_tape(const TapeOptions& options, TapeCompression compression, std::size_t thread_count,
                   const std::function<void(ByteSpan)>& write_bytes) {
  generate_planned_tape(generator::plan_day(options), compression, thread_count, write_bytes);
}

void generate_tape_file(const TapeOptions& options, const Path& path, std::size_t thread_count) {
  const generator::DayPlan plan = generator::plan_day(options);
  // Renaming would replace a pipe, a device or a symbolic link such as /dev/stdout.
  const std::filesystem::file_status status = std::filesystem::symlink_status(path);
  const bool is_renamed = !std::filesystem::exists(status) || std::filesystem::is_regular_file(status);
  const Path written_path = is_renamed ? Path(path.string() + ".tmp") : path;
  const FileDescriptor file = open_output_file(written_path);
  try {
    generate_planned_tape(plan, select_compression(path), thread_count,
                          [&](ByteSpan bytes) { write_all(file.get(), bytes); });
    if (is_renamed) check_system_call(fdatasync(file.get()), "fdatasync");
  } catch (const std::exception& error) {
    if (is_renamed) std::filesystem::remove(written_path);
    throw Error("{}: {}", path.string(), error.what());
  }
  if (!is_renamed) return;
  std::filesystem::rename(written_path, path);
  flush_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace lomond
