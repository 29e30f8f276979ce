// Assembles a snapshot chunk from the states of a partition's instruments.
#pragma once

#include "book/image_format.h"

namespace lomond {

class SnapshotWriter {
 public:
  // Starts an instrument. `statuses` is a prefix of InstrumentSections::statuses; superseded ones are left out.
  void add_statuses(std::span<const StatusMessage> statuses);
  // Adds a live order of the instrument that the last add_statuses() listed.
  void add_order(Side side, const BookOrder& order);
  // Returns the added messages in key order.
  Bytes write_chunk() const;

 private:
  Bytes messages_;
  Locate locate_ = 0;
  Symbol symbol_;
};

}  // namespace lomond
