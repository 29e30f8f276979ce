#include "runtime/delivery/rank_merger.h"

#include "book/image_format.h"
#include "runtime/delivery/key_merger.h"

namespace lomond {
namespace {

constexpr std::size_t kBitsPerWord = 64;
constexpr std::size_t kRanksPerCacheLine = 16;
// Beyond this, clearing and counting the words costs more than a sort.
constexpr std::size_t kMaxWordsPerEvent = 3;

}  // namespace

void rank_events(const SliceView& slice) {
  std::vector<EventStream> streams;
  std::vector<std::uint32_t*> next_ranks;
  for (const ByteSpan image : slice.partitions) {
    if (image.empty()) continue;
    const std::span writable_image(const_cast<std::uint8_t*>(image.data()), image.size());
    auto& header = const_cast<ImageHeader&>(get_image_header(image));
    header.has_ranks = 1;
    for (const InstrumentSections& sections : header.instruments.get_elements(image)) {
      if (sections.keys.count == 0) continue;
      streams.push_back({sections.keys.get_elements(image)});
      next_ranks.push_back(sections.ranks.get_elements(writable_image).data());
    }
  }
  KeyMerger merger;
  merger.reset_streams(streams);
  std::uint32_t rank = 0;
  for (auto entries = merger.merge_batch(); !entries.empty(); entries = merger.merge_batch()) {
    for (const std::uint64_t entry : entries) *next_ranks[KeyMerger::get_stream_index(entry)]++ = rank++;
  }
}

bool RankMerger::reset_streams(std::span<const EventStream> streams) {
  streams_.clear();
  end_rank_ = remaining_count_ = 0;
  std::size_t word_count = 1;
  for (const auto& [keys, events, ranks] : streams) {
    if (keys.empty()) continue;
    if (ranks == nullptr) return false;
    streams_.push_back({ranks, ranks, events});
    remaining_count_ += keys.size();
    word_count = std::max(word_count, ranks[keys.size() - 1] / kBitsPerWord + 1);
  }
  if (word_count > kMaxWordsPerEvent * remaining_count_ || !__builtin_cpu_supports("bmi2")) return false;
  bitmap_.resize(std::min(word_count, word_count * get_merge_batch_size(streams.size()) / remaining_count_ + 1));
  prefix_counts_.resize(bitmap_.size());
  return true;
}

[[gnu::target("bmi2,popcnt")]] std::size_t RankMerger::select_batch() {
  const std::span bitmap(bitmap_);
  std::uint32_t count = 0;
  while (count == 0 && remaining_count_ > 0) {
    const std::size_t first_rank = first_rank_ = end_rank_;
    const std::size_t end_rank = end_rank_ += bitmap.size() * kBitsPerWord;
    std::ranges::fill(bitmap, 0);
    for (Stream& stream : streams_) {
      const std::uint32_t* rank = stream.ranks;
      for (; *rank < end_rank; ++rank) {
        bitmap[(*rank - first_rank) / kBitsPerWord] |= std::uint64_t{1} << *rank % kBitsPerWord;
      }
      stream.batch_end = rank;
    }
    std::uint32_t* prefix_counts = prefix_counts_.data();
#pragma GCC unroll 4
    for (std::size_t index = 0; index < bitmap.size(); ++index) {
      prefix_counts[index] = count;
      count += __builtin_popcountll(bitmap[index]);
    }
  }
  remaining_count_ -= count;
  return count;
}

// An event's index in the batch is the number of bits below its own.
[[gnu::target("bmi2,popcnt")]] void RankMerger::write_batch(const MarketEvent** events) {
  const std::uint64_t* bitmap = bitmap_.data();
  const std::uint32_t* prefix_counts = prefix_counts_.data();
  const std::size_t first_rank = first_rank_;
  for (Stream& stream : streams_) {
    const MarketEvent* event = stream.events;
    const std::span ranks(stream.ranks, stream.batch_end);
    for (const std::size_t rank : ranks) {
      const std::size_t word = (rank - first_rank) / kBitsPerWord;
      const std::uint64_t lower_bits = bitmap[word] & ((std::uint64_t{1} << rank % kBitsPerWord) - 1);
      events[prefix_counts[word] + __builtin_popcountll(lower_bits)] = event++;
    }
    // The next batch has about as many of this stream's events.
    for (std::size_t offset = 0; offset <= ranks.size(); offset += kRanksPerCacheLine)
      __builtin_prefetch(stream.batch_end + offset + kRanksPerCacheLine);
    stream = {stream.batch_end, stream.batch_end, event};
  }
}

}  // namespace lomond
