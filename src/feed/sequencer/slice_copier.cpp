#include "feed/sequencer/slice_copier.h"

#include "feed/sequencer/feed_writer.h"
#include "protocol/itch.h"

namespace lomond {
namespace {

bool has_message(ByteSpan chunk, TapeKey key) {
  for (const itch::MessageView message : itch::MessageRange(chunk)) {
    if (message.get_key() == key) return true;
  }
  return false;
}

}  // namespace

CutSlice SliceCopier::cut_slice() {
  if (!feed_.read_slice()) throw Error("the feed of the earlier run ends before its last slice");
  CutSlice slice{feed_.get_manifest(), feed_.take_chunks()};
  for (const Listing& listing : slice.manifest.new_listings) {
    if (!feed_.is_selected(listing.locate) || has_message(slice.chunks[get_partition(listing.locate)], listing.key))
      continue;
    throw InputError("--feed-from names a run that lacks the symbol '{}', because it was started with --feed-from too",
                     listing.symbol.get_text());
  }
  return slice;
}

std::uint64_t SliceCopier::finish_tape() {
  const std::optional<std::uint64_t> hash = read_journalled_tape_hash(earlier_store_);
  if (!hash) throw Error("the journal of the earlier run lacks the hash of its tape");
  return *hash;
}

}  // namespace lomond
