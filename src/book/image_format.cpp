#include "book/image_format.h"

#include <bitset>

#include "base/error.h"

namespace lomond {

void erase_superseded_statuses(std::vector<StatusMessage>& statuses) {
  std::bitset<256> has_later_message;
  auto first_kept = statuses.end();
  for (auto status = statuses.rbegin(); status != statuses.rend(); ++status) {
    const auto type = static_cast<std::uint8_t>(status->get_view().get_type());
    if (type == itch::kSystemEvent || !has_later_message[type]) *--first_kept = *status;
    has_later_message[type] = true;
  }
  statuses.erase(statuses.begin(), first_kept);
}

const ImageHeader& get_image_header(ByteSpan image) {
  static constexpr ImageHeader kEmptyHeader{.has_book_index = 1};
  if (image.empty()) return kEmptyHeader;
  const auto& header = *reinterpret_cast<const ImageHeader*>(image.data());
  LOMOND_CHECK(header.version == kImageVersion, "partition image has version={}; expected {}", header.version,
               kImageVersion);
  return header;
}

const InstrumentSections* find_instrument_sections(ByteSpan image, Locate locate) {
  const ImageHeader& header = get_image_header(image);
  const std::span<const Locate> locates = header.locates.get_elements(image);
  const auto position = std::ranges::lower_bound(locates, locate);
  if (position == locates.end() || *position != locate) return nullptr;
  return header.instruments.get_elements(image).data() + (position - locates.begin());
}

std::span<const MarketEvent> get_instrument_events(ByteSpan partition_image, Locate locate) {
  const InstrumentSections* sections = find_instrument_sections(partition_image, locate);
  return sections == nullptr ? std::span<const MarketEvent>() : sections->events.get_elements(partition_image);
}

EventStream get_event_stream(ByteSpan partition_image, Locate locate) {
  const InstrumentSections* sections = find_instrument_sections(partition_image, locate);
  if (sections == nullptr) return {};
  return {sections->keys.get_elements(partition_image), sections->events.get_elements(partition_image).data(),
          get_image_header(partition_image).has_ranks != 0 ? sections->ranks.get_elements(partition_image).data()
                                                           : nullptr};
}

}  // namespace lomond
