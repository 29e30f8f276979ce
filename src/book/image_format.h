// The layout of a partition image, in host byte order: an ImageHeader, then sections at multiples of kImageAlignment.
#pragma once

#include <compare>

#include "book/matching_notes.h"
#include "book/price_ladder.h"
#include "book/slice.h"
#include "protocol/itch.h"

namespace lomond {

inline constexpr std::uint32_t kImageVersion = 6;

// An array at a byte offset from the start of the image.
template <typename Element>
struct Section {
  static_assert(std::has_unique_object_representations_v<Element>, "padding would make images nondeterministic");

  std::uint64_t offset = 0;
  std::uint64_t count = 0;

  std::span<const Element> get_elements(ByteSpan image) const {
    return {reinterpret_cast<const Element*>(image.data() + offset), count};
  }
  std::span<Element> get_elements(std::span<std::uint8_t> image) const {
    return {reinterpret_cast<Element*>(image.data() + offset), count};
  }
};

// A copy of a framed S, R, H, h, V, W or Y message.
struct StatusMessage {
  std::array<std::uint8_t, 48> frame{};

  itch::MessageView get_view() const { return *itch::MessageRange(frame).begin(); }
  bool is_halt() const {
    const itch::MessageView message = get_view();
    if (message.get_type() == itch::kOperationalHalt) return message.get_halt_action() != itch::kTrading;
    return message.get_type() == itch::kTradingAction && message.get_trading_state() != itch::kTrading;
  }
  bool is_short_sale_restriction() const {
    return get_view().get_type() == itch::kShortSaleRestriction && get_view().get_short_sale_action() != '0';
  }
};

// Keeps every system event, and the last message of each other type.
void erase_superseded_statuses(std::vector<StatusMessage>& statuses);

// A position in the queue of one side. Greater is nearer to the front.
struct Priority {
  std::uint64_t price_rank = 0;
  Timestamp negated_time = 0;

  auto operator<=>(const Priority&) const = default;
};

using SideThresholds = std::array<Priority, 2>;          // Indexed by Side.
using SideChangeIndices = std::array<std::uint32_t, 2>;  // Indexed by Side.

// In an image without a book index, only `events`, `keys` and `ranks` have elements.
struct InstrumentSections {
  Section<MarketEvent> events;
  Section<TapeKey> keys;         // Of the events.
  Section<std::uint32_t> ranks;  // Of the events if has_ranks, and then UINT32_MAX. Empty without events.
  // In key order. Locate 0: every S. Others: the first R, the last H and h before the slice, and every H and h in it.
  Section<StatusMessage> statuses;
  Section<BookOrder> orders;                 // By OrderIndex, as of the start of the slice or as added.
  Section<std::uint32_t> change_offsets;     // The changes of order n are [change_offsets[n], change_offsets[n + 1]).
  Section<OrderChange> changes;              // By order, then event index.
  Section<OrderReduction> reductions;        // By event index. Unused entries at the end have the default value.
  Section<std::uint32_t> cross_indices;      // Of the kAuctionTrade events, ascending.
  Section<SideThresholds> threshold_tree;    // See BookHistory.
  Section<SideChangeIndices> front_changes;  // See BookHistory.
  Section<CrossExecution> cross_executions;  // MatchingNotes, as of the start of the slice.
  Section<TapeKey> half_cent_key;            // One element: MatchingNotes, as of the end of the slice.
  // Derived from `statuses`, so that matching rarely loads them.
  Symbol symbol;
  std::uint32_t has_halt = 0;
  std::uint32_t has_short_sale_restriction = 0;
};

struct ImageHeader {
  std::uint32_t version = kImageVersion;
  std::uint16_t has_book_index = 0;
  std::uint16_t has_ranks = 0;
  Section<Locate> locates;                  // Ascending.
  Section<InstrumentSections> instruments;  // Parallel to `locates`.
};

// Returns a header without instruments if `image` is empty.
const ImageHeader& get_image_header(ByteSpan image);
// Returns nullptr if `image` lacks `locate`.
const InstrumentSections* find_instrument_sections(ByteSpan image, Locate locate);

}  // namespace lomond
