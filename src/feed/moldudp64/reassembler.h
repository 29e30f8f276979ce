// Orders and deduplicates the messages of one MoldUDP64 session.
#pragma once

#include <map>

#include "feed/storage/manifest.h"

namespace lomond {

struct SequenceRange {
  FeedSequence first = 0;
  FeedSequence end = 0;
};

class Reassembler {
 public:
  explicit Reassembler(FeedSequence first_sequence) : contiguous_end_(first_sequence) {}

  // Stores those of the messages that are neither held nor taken.
  void add_messages(FeedSequence first_sequence, std::uint16_t message_count, ByteSpan blocks);
  // Returns the first run of messages in `range` that are neither held nor taken.
  std::optional<SequenceRange> find_missing(SequenceRange range) const;
  // Removes the messages before end_sequence and appends them. Requires end_sequence <= get_contiguous_end().
  void take_messages(FeedSequence end_sequence, Bytes& output);
  // Makes the taken messages from first_sequence missing again.
  void rewind_to(FeedSequence first_sequence) { contiguous_end_ = first_sequence; }

  // Returns the first missing sequence.
  FeedSequence get_contiguous_end() const { return contiguous_end_; }
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct Fragment {
    FeedSequence end_sequence = 0;
    Bytes blocks;
  };

  void add_fragment(SequenceRange range, ByteSpan blocks);

  std::map<FeedSequence, Fragment> fragments_;  // Disjoint, by first sequence.
  FeedSequence contiguous_end_;
  std::size_t byte_count_ = 0;
};

}  // namespace lomond
