#include "feed/glimpse/snapshot_details.h"

#include "feed/storage/journal_chunk_source.h"

namespace lomond {
namespace {

std::pair<Locate, std::uint64_t> get_attribution_key(itch::MessageView message) {
  return {message.get_stock_locate(), message.get_order_reference()};
}

}  // namespace

Bytes SnapshotDetails::complete_snapshot(JournalStore& store, PartitionId partition, Timestamp time,
                                         ByteSpan snapshot) {
  if (next_key_ > get_last_key_at(time)) *this = {};
  read_journal(store, partition, time);

  std::map<TapeKey, Bytes> frames;
  for (const auto& entry : statuses_)
    wire::append_frame(frames[itch::MessageView(entry.second).get_key()], entry.second);
  decltype(attributions_) live_attributions;
  for (const itch::MessageView message : itch::MessageRange(snapshot)) {
    Bytes& frame = frames[message.get_key()];
    frame.clear();
    if (message.get_type() != itch::kAddOrder || !attributions_.contains(get_attribution_key(message))) {
      append_bytes(frame, message.get_frame());
      continue;
    }
    const std::string& mpid = live_attributions[get_attribution_key(message)] =
        attributions_.at(get_attribution_key(message));
    itch::append_attributed_add_order(frame, message.get_key(), message.get_stock_locate(),
                                      message.get_order_reference(), message.get_side(), message.get_shares(),
                                      message.get_symbol(), message.get_price(), mpid);
  }
  attributions_ = std::move(live_attributions);  // A fully executed order has no delete message.

  Bytes chunk;
  for (const auto& entry : frames) append_bytes(chunk, entry.second);
  return chunk;
}

void SnapshotDetails::read_journal(JournalStore& store, PartitionId partition, Timestamp time) {
  for (JournalChunkSource source(store, ReadMode::kCommitted, slice_);; ++slice_) {
    const SliceInfo info = source.require_manifest().info;
    const SliceChunks slice = source.read_chunks(PartitionSet().set(partition));
    for (const itch::MessageView message : itch::MessageRange(slice.chunks[partition])) {
      if (message.get_timestamp() > time) return;
      if (message.get_key() < next_key_) continue;
      apply_message(message);
      next_key_ = message.get_key() + 1;
    }
    if (info.is_last || time < info.end_time) return;
  }
}

void SnapshotDetails::apply_message(itch::MessageView message) {
  constexpr char kRetailInterest = 'N';
  constexpr std::size_t kMpidSize = 4;
  const ByteSpan bytes = message.get_bytes();
  const char type = message.get_type();
  if (type == itch::kShortSaleRestriction || type == kRetailInterest || type == itch::kOperationalHalt) {
    const char market_code = type == itch::kOperationalHalt ? message.get_market_code() : ' ';
    statuses_[{message.get_stock_locate(), type, market_code}].assign(bytes.begin(), bytes.end());
  } else if (type == itch::kAttributedAddOrder) {
    attributions_[get_attribution_key(message)] = to_text(bytes.last(kMpidSize));
  } else if (type == itch::kAddOrder || type == itch::kOrderDelete) {
    attributions_.erase(get_attribution_key(message));
  } else if (type == itch::kOrderReplace) {
    const auto attribution = attributions_.extract(get_attribution_key(message));
    const std::pair new_key(message.get_stock_locate(), message.get_new_order_reference());
    attributions_.erase(new_key);
    if (attribution) attributions_[new_key] = attribution.mapped();
  }
}

}  // namespace lomond
