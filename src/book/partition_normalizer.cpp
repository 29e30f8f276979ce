#include "book/partition_normalizer.h"

#include <optional>

#include "book/book_history.h"
#include "book/history_writer.h"
#include "book/market_notices.h"
#include "book/snapshot_writer.h"

namespace lomond {
namespace {

constexpr std::size_t kScanPrefetchDistance = 2048;  // Bytes.

// What messages add to the book index. Only order messages have changes.
struct IndexGrowth {
  std::uint32_t add_count = 0;
  std::uint32_t change_count = 0;
  std::uint32_t max_reduction_count = 0;
};

constexpr std::array<IndexGrowth, 256> kIndexGrowthByType = [] {
  std::array<IndexGrowth, 256> growth{};
  growth[itch::kAddOrder] = growth[itch::kAttributedAddOrder] = {1, 1};
  growth[itch::kOrderExecuted] = growth[itch::kOrderExecutedWithPrice] = growth[itch::kOrderCancel] = {0, 1, 1};
  growth[itch::kOrderDelete] = {0, 1};
  growth[itch::kOrderReplace] = {1, 2};
  return growth;
}();

IndexGrowth get_index_growth(itch::MessageView message) { return kIndexGrowthByType[message.get_bytes()[0]]; }
bool is_order_message(itch::MessageView message) { return get_index_growth(message).change_count != 0; }

struct Instrument {
  std::vector<std::uint32_t> frame_offsets;  // Of its messages in the current chunk.
  IndexGrowth growth;                        // Of those messages.
  std::vector<std::uint32_t> cross_indices;  // Among those messages.
  Locate locate = 0;
  std::vector<StatusMessage> statuses;
  OrderBook book;
  HistoryWriter history;
  InstrumentSections sections;
};

// Assigns the offsets of an image's sections.
class ImageLayout {
 public:
  ImageLayout() { add_section<ImageHeader>(1); }

  template <typename Element>
  Section<Element> add_section(std::size_t count) {
    const Section<Element> section{size_, count};
    const std::size_t end = size_ + count * sizeof(Element);
    size_ = align_offset(end);
    if (size_ != end) padding_offsets_.push_back(end);
    return section;
  }

  std::size_t get_size() const { return size_; }

  void clear_padding(std::span<std::uint8_t> image) const {
    for (const std::size_t offset : padding_offsets_) {
      std::ranges::fill(image.first(align_offset(offset)).subspan(offset), 0);
    }
  }

 private:
  static std::size_t align_offset(std::size_t offset) { return (offset + kImageAlignment - 1) & -kImageAlignment; }

  std::size_t size_ = 0;
  std::vector<std::size_t> padding_offsets_;
};

// Requires that the image already holds its header.
void write_indexed_sections(Instrument& instrument, MessageBatch messages, std::span<std::uint8_t> image) {
  const InstrumentSections& sections = instrument.sections;
  std::ranges::copy(instrument.statuses, sections.statuses.get_elements(image).begin());
  std::ranges::copy(instrument.cross_indices, sections.cross_indices.get_elements(image).begin());
  const MatchingNotes& notes = instrument.book.get_notes();
  std::ranges::copy(notes.cross_executions, sections.cross_executions.get_elements(image).begin());
  instrument.history.write_history(instrument.book, messages, sections, image);
  sections.half_cent_key.get_elements(image)[0] = notes.half_cent_key;
  const BookHistory history(image, instrument.locate);
  history.write_front_changes(sections.front_changes.get_elements(image));
  history.write_threshold_tree(sections.threshold_tree.get_elements(image));
}

}  // namespace

// A chunk takes two passes. The first groups its messages by instrument, which gives the exact size of the image. The
// second takes one instrument at a time, so that its book stays in the cache, and writes events at their final address.
class PartitionNormalizer::Implementation {
 public:
  Implementation(const SymbolSelection& selection, bool build_book_index)
      : selection_(selection), build_book_index_(build_book_index) {
    add_instrument(0);
  }

  // Requires an unlisted locate. The caller must append to instruments_.
  void add_directory_entry(Locate locate) {
    if (locate >= directory_.size()) directory_.resize(locate + 1);
    directory_[locate] = static_cast<std::uint16_t>(instruments_.size());
  }

  void set_book_index(bool build_book_index) { build_book_index_ = build_book_index; }

  void ignore_locate(Locate locate) {
    if (locate < directory_.size() && directory_[locate] != 0) {
      std::erase(selected_instruments_, instruments_[directory_[locate]].get());
      return instruments_[directory_[locate]].reset();
    }
    add_directory_entry(locate);
    instruments_.emplace_back();
  }

  void normalize_chunk(ByteSpan chunk, const ImageAllocator& allocate_image) {
    scan_chunk(chunk);
    const std::span<std::uint8_t> image = create_image(allocate_image);
    apply_batches(chunk, [&](Instrument& instrument, MessageBatch messages) {
      const std::span<MarketEvent> events = instrument.sections.events.get_elements(image);
      if (build_book_index_) {
        write_indexed_sections(instrument, messages, image);
      } else {
        instrument.book.apply_messages(messages, events.data());
        instrument.history.discard_queues();
      }
      std::ranges::transform(events, instrument.sections.keys.get_elements(image).begin(), &MarketEvent::key);
      std::ranges::fill(instrument.sections.ranks.get_elements(image), UINT32_MAX);
    });
  }

  void apply_chunk(ByteSpan chunk) {
    scan_chunk(chunk);
    apply_batches_without_image(chunk);
  }

  Bytes write_snapshot() const {
    SnapshotWriter writer;
    for (const Instrument* instrument : selected_instruments_) {
      writer.add_statuses(instrument->statuses);
      for (const BookOrder& order : instrument->book.get_orders()) {
        if (order.shares != 0) writer.add_order(instrument->book.get_side(order), order);
      }
    }
    return writer.write_chunk();
  }

  Bytes write_checkpoint() const {
    Bytes checkpoint = write_snapshot();
    for (Instrument* instrument : selected_instruments_) {
      instrument->book.get_notes().append_messages(checkpoint, instrument->locate);
    }
    return checkpoint;
  }

 private:
  Instrument& add_instrument(Locate locate) {
    instruments_.push_back(std::make_unique<Instrument>(Instrument{.locate = locate}));
    const auto position = std::ranges::lower_bound(selected_instruments_, locate, {}, &Instrument::locate);
    return **selected_instruments_.insert(position, instruments_.back().get());
  }

  void begin_chunk() {
    for (Instrument* instrument : selected_instruments_) {
      if (instrument->frame_offsets.empty()) continue;
      instrument->frame_offsets.clear();
      instrument->growth = {};
      instrument->cross_indices.clear();
      erase_superseded_statuses(instrument->statuses);
    }
  }

  void scan_chunk(ByteSpan chunk) {
    LOMOND_CHECK(std::in_range<std::uint32_t>(chunk.size()), "chunk size={} exceeds 32 bits", chunk.size());
    begin_chunk();
    for (std::size_t offset = 0; offset < chunk.size();) {
      const itch::MessageRange::Iterator position{&chunk[offset]};
      const std::size_t frame_size = wire::get_frame_size(chunk.subspan(offset));
      if (frame_size <= wire::kLengthPrefixSize ||
          !itch::is_valid_length((*position).get_type(), frame_size - wire::kLengthPrefixSize)) {
        restore_note(chunk, offset, frame_size);
        offset += frame_size;
        continue;
      }
      __builtin_prefetch(&chunk[std::min(offset + kScanPrefetchDistance, chunk.size() - 1)]);
      if (Instrument* instrument = route_message(chunk, *position)) {
        const IndexGrowth growth = get_index_growth(*position);
        instrument->growth.add_count += growth.add_count;
        instrument->growth.change_count += growth.change_count;
        instrument->growth.max_reduction_count += growth.max_reduction_count;
        instrument->frame_offsets.push_back(static_cast<std::uint32_t>(offset));
      }
      offset += frame_size;
    }
  }

  // Takes a frame that is no ITCH message.
  [[gnu::cold, gnu::noinline]] void restore_note(ByteSpan chunk, std::size_t offset, std::size_t frame_size) {
    const itch::MessageRange::Iterator position{&chunk[offset]};
    if (frame_size <= wire::kLengthPrefixSize || !MatchingNotes::is_note(*position)) {
      throw Error("invalid ITCH frame at byte {} of a chunk of {} bytes", offset, chunk.size());
    }
    if (Instrument* instrument = route_message(chunk, *position)) instrument->book.get_notes().restore_note(*position);
  }

  // Returns the message's instrument if it is selected. Records listings, statuses and crosses.
  [[gnu::always_inline]] Instrument* route_message(ByteSpan chunk, itch::MessageView message) {
    const Locate locate = message.get_stock_locate();
    if (locate >= directory_.size() || directory_[locate] == 0) [[unlikely]] {
      return route_unlisted_message(chunk, message);
    }
    Instrument* instrument = instruments_[directory_[locate]].get();
    if (instrument == nullptr) return nullptr;
    if (is_order_message(message)) [[likely]] {
      return instrument;
    }
    if (message.get_type() == itch::kTradingAction || message.is_nasdaq_operational_halt() ||
        is_lasting_notice(message.get_type())) {
      store_status(*instrument, message);
    } else if (message.get_type() == itch::kCrossTrade) {
      instrument->cross_indices.push_back(static_cast<std::uint32_t>(instrument->frame_offsets.size()));
    }
    return instrument;
  }

  [[gnu::noinline]] Instrument* route_unlisted_message(ByteSpan chunk, itch::MessageView message) {
    const Locate locate = message.get_stock_locate();
    if (is_order_message(message)) {
      apply_batches_without_image(chunk);  // An earlier inconsistency takes precedence.
      throw InconsistentMessageError(
          message.get_key(),
          fmt::format("order reference {} has stock locate {}, which no stock directory message lists",
                      message.get_order_reference(), locate));
    }
    if (locate == 0) {
      if (message.get_type() == itch::kSystemEvent || is_lasting_notice(message.get_type()))
        store_status(*instruments_[0], message);
      return instruments_[0].get();
    }
    if (message.get_type() != itch::kStockDirectory) return nullptr;
    if (!selection_.is_all && std::ranges::count(selection_.symbols, message.get_symbol()) == 0) {
      ignore_locate(locate);
      return nullptr;
    }
    add_directory_entry(locate);
    Instrument& instrument = add_instrument(locate);
    instrument.sections.symbol = message.get_symbol();
    store_status(instrument, message);
    return &instrument;
  }

  static void store_status(Instrument& instrument, itch::MessageView message) {
    std::ranges::copy(message.get_frame(), instrument.statuses.emplace_back().frame.begin());
  }

  // Allocates the image of the scanned chunk and writes its header.
  std::span<std::uint8_t> create_image(const ImageAllocator& allocate_image) {
    ImageLayout layout;
    const ImageHeader header{.has_book_index = build_book_index_,
                             .locates = layout.add_section<Locate>(selected_instruments_.size()),
                             .instruments = layout.add_section<InstrumentSections>(selected_instruments_.size())};
    for (Instrument* instrument : selected_instruments_) add_sections(*instrument, layout);

    const std::span<std::uint8_t> image = allocate_image(layout.get_size());
    const auto address = reinterpret_cast<std::uintptr_t>(image.data());
    LOMOND_CHECK(image.size() >= layout.get_size() && address % kImageAlignment == 0,
                 "allocate_image({}) returned {} bytes at {:#x}", layout.get_size(), image.size(), address);
    layout.clear_padding(image);
    *reinterpret_cast<ImageHeader*>(image.data()) = header;
    for (std::size_t index = 0; index < selected_instruments_.size(); ++index) {
      const Instrument& instrument = *selected_instruments_[index];
      header.locates.get_elements(image)[index] = instrument.locate;
      header.instruments.get_elements(image)[index] = instrument.sections;
    }
    return image;
  }

  void add_sections(Instrument& instrument, ImageLayout& layout) const {
    const std::size_t event_count = instrument.frame_offsets.size();
    InstrumentSections& sections = instrument.sections;
    sections = {.symbol = sections.symbol};
    sections.events = layout.add_section<MarketEvent>(event_count);
    sections.keys = layout.add_section<TapeKey>(event_count);
    sections.ranks = layout.add_section<std::uint32_t>(event_count == 0 ? 0 : event_count + 1);
    if (!build_book_index_) return;
    sections.statuses = layout.add_section<StatusMessage>(instrument.statuses.size());
    sections.orders = layout.add_section<BookOrder>(instrument.book.get_orders().size() + instrument.growth.add_count);
    sections.change_offsets = layout.add_section<std::uint32_t>(sections.orders.count + 1);
    sections.changes = layout.add_section<OrderChange>(instrument.growth.change_count);
    sections.reductions = layout.add_section<OrderReduction>(instrument.growth.max_reduction_count);
    sections.cross_indices = layout.add_section<std::uint32_t>(instrument.cross_indices.size());
    sections.threshold_tree = layout.add_section<SideThresholds>(BookHistory::get_threshold_tree_size(event_count));
    sections.front_changes = layout.add_section<SideChangeIndices>(BookHistory::get_front_change_count(event_count));
    sections.cross_executions = layout.add_section<CrossExecution>(instrument.book.get_notes().cross_executions.size());
    sections.half_cent_key = layout.add_section<TapeKey>(1);
    sections.has_short_sale_restriction =
        std::ranges::any_of(instrument.statuses, &StatusMessage::is_short_sale_restriction);
    sections.has_halt = std::ranges::any_of(instrument.statuses, &StatusMessage::is_halt);
  }

  // Calls apply_batch for each instrument. Of their inconsistencies, throws the one with the least key.
  template <typename BatchHandler>
  void apply_batches(ByteSpan chunk, BatchHandler apply_batch) {
    std::optional<InconsistentMessageError> first_error;
    for (Instrument* instrument : selected_instruments_) {
      if (instrument->frame_offsets.empty() && !build_book_index_) continue;
      try {
        apply_batch(*instrument, {chunk.data(), instrument->frame_offsets});
      } catch (const InconsistentMessageError& error) {
        if (!first_error || error.get_key() < first_error->get_key()) first_error = error;
      }
    }
    if (first_error) throw InconsistentMessageError(*first_error);
  }

  void apply_batches_without_image(ByteSpan chunk) {
    apply_batches(chunk, [](Instrument& instrument, MessageBatch messages) {
      if (messages.size() == 0) return;
      instrument.book.apply_messages(messages);
      instrument.history.discard_queues();
    });
  }

  SymbolSelection selection_;
  bool build_book_index_;
  std::vector<std::unique_ptr<Instrument>> instruments_;  // Locate 0, then in listing order; null if unselected.
  std::vector<std::uint16_t> directory_;                  // By locate: the index in instruments_, or 0 if unlisted.
  std::vector<Instrument*> selected_instruments_;         // In locate order.
};

PartitionNormalizer::PartitionNormalizer(const SymbolSelection& selection, bool build_book_index)
    : implementation_(std::make_unique<Implementation>(selection, build_book_index)) {}
PartitionNormalizer::PartitionNormalizer(PartitionNormalizer&&) noexcept = default;
PartitionNormalizer& PartitionNormalizer::operator=(PartitionNormalizer&&) noexcept = default;
PartitionNormalizer::~PartitionNormalizer() = default;

void PartitionNormalizer::set_book_index(bool build_book_index) { implementation_->set_book_index(build_book_index); }

void PartitionNormalizer::ignore_locate(Locate locate) { implementation_->ignore_locate(locate); }

void PartitionNormalizer::normalize_chunk(ByteSpan chunk, const ImageAllocator& allocate_image) {
  implementation_->normalize_chunk(chunk, allocate_image);
}

void PartitionNormalizer::normalize_chunk(ByteSpan chunk, ImageBuffer& image) {
  normalize_chunk(chunk, [&image](std::size_t size) { return image.allocate_bytes(size); });
}

void PartitionNormalizer::apply_chunk(ByteSpan chunk) { implementation_->apply_chunk(chunk); }

Bytes PartitionNormalizer::write_snapshot() const { return implementation_->write_snapshot(); }

Bytes PartitionNormalizer::write_checkpoint() const { return implementation_->write_checkpoint(); }

std::span<std::uint8_t> ImageBuffer::allocate_bytes(std::size_t size) {
  if (size > block_count_ * sizeof(Block)) {
    // Geometric growth, because a reused buffer sees slowly growing images and each new page costs a fault.
    block_count_ = std::max((size + sizeof(Block) - 1) / sizeof(Block), block_count_ + block_count_ / 2);
    blocks_ = std::make_unique_for_overwrite<Block[]>(block_count_);
  }
  size_ = size;
  return {reinterpret_cast<std::uint8_t*>(blocks_.get()), size};
}

}  // namespace lomond
