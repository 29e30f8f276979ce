// Reads a stream across its extents.
#pragma once

#include <functional>

#include "journal/batch_source.h"
#include "journal/stream_state.h"

namespace lomond::journal {

// Reads one extent.
class ExtentSource : public BatchSource {
 public:
  // After read_record returned nullopt: the extent's seal and, if it has one, its record count.
  virtual CommittedPrefix get_prefix() const = 0;
  bool is_sealed() const final { return get_prefix().seal == kFinalSeal; }
};

using ExtentOpener = std::function<std::unique_ptr<ExtentSource>(const std::string& extent, std::uint64_t first_index)>;

// Opens the first extent at once, and each further one when the reader reaches it.
std::unique_ptr<RecordSource> open_chain(const std::string& stream, std::uint64_t first_index,
                                         ExtentOpener open_extent);

}  // namespace lomond::journal
