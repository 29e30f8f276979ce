#include "book/snapshot_writer.h"

#include "book/book_history.h"
#include "book/partition_normalizer.h"

namespace lomond {

void SnapshotWriter::add_statuses(std::span<const StatusMessage> statuses) {
  std::vector<StatusMessage> current_statuses(statuses.begin(), statuses.end());
  erase_superseded_statuses(current_statuses);
  for (const StatusMessage& status : current_statuses) {
    const itch::MessageView message = status.get_view();
    if (message.get_type() == itch::kStockDirectory) {
      locate_ = message.get_stock_locate();
      symbol_ = message.get_symbol();
    }
    append_bytes(messages_, message.get_frame());
  }
}

void SnapshotWriter::add_order(Side side, const BookOrder& order) {
  itch::append_add_order(messages_, order.key, locate_, order.reference, side, order.shares, symbol_, order.price);
}

Bytes SnapshotWriter::write_chunk() const {
  struct KeyedFrame {
    TapeKey key;
    ByteSpan frame;
  };
  std::vector<KeyedFrame> frames;
  for (const itch::MessageView message : itch::MessageRange(messages_)) {
    frames.push_back({message.get_key(), message.get_frame()});
  }
  std::ranges::sort(frames, {}, &KeyedFrame::key);
  Bytes chunk;
  chunk.reserve(messages_.size());
  for (const KeyedFrame& keyed_frame : frames) append_bytes(chunk, keyed_frame.frame);
  return chunk;
}

Bytes write_snapshot_at(ByteSpan indexed_image, Timestamp time) {
  const ImageHeader& header = get_image_header(indexed_image);
  LOMOND_CHECK(header.has_book_index != 0, "a snapshot at time={} needs an image with a book index", time);
  if (time < 0) return {};
  const TapeKey last_key = get_last_key_at(time);
  SnapshotWriter writer;
  for (const Locate locate : header.locates.get_elements(indexed_image)) {
    const BookHistory history(indexed_image, locate);
    writer.add_statuses(history.get_statuses(last_key));
    for (const Side side : {Side::kBuy, Side::kSell}) {
      history.visit_orders(side, history.find_version(last_key), [&](const BookOrder& order) {
        writer.add_order(side, order);
        return true;
      });
    }
  }
  return writer.write_chunk();
}

}  // namespace lomond
