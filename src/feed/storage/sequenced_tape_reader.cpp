#include "feed/storage/sequenced_tape_reader.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/error.h"
#include "protocol/itch.h"

namespace lomond {

Bytes merge_chunks(const ChunkArray& chunks) {
  std::vector<std::pair<TapeKey, itch::MessageRange::Iterator>> messages;
  std::size_t byte_count = 0;
  for (const Bytes& chunk : chunks) {
    const itch::MessageRange range(chunk);
    for (auto position = range.begin(); position != range.end(); ++position) {
      messages.emplace_back((*position).get_key(), position);
    }
    byte_count += chunk.size();
  }
  boost::sort::pdqsort_branchless(messages.begin(), messages.end(),
                                  [](const auto& left, const auto& right) { return left.first < right.first; });
  Bytes output;
  output.reserve(byte_count);
  for (const auto& [key, position] : messages) append_bytes(output, (*position).get_frame());
  return output;
}

std::optional<Bytes> read_sequenced_slice(ChunkSource& source) {
  if (source.read_manifest() == nullptr) return std::nullopt;
  const SliceChunks slice = source.read_chunks(PartitionSet().set());
  if (!slice.failures.empty()) throw Error("{}", slice.failures.front().message);
  return merge_chunks(slice.chunks);
}

}  // namespace lomond
