// Compares events and snapshots with those of a naive book.
#include <map>

#include "book/book_history.h"
#include "tests/support/memory_slice_source.h"
#include "tests/support/random_input.h"
#include "tests/support/test_tapes.h"

namespace lomond {
namespace {

const SymbolSelection kAllSymbols{.is_all = true};

// Reads the fields of I, J, V, W and Y in their order on the wire.
void read_notice_fields(itch::MessageView message, MarketEvent& event) {
  std::size_t offset = itch::kHeaderSize;
  const auto read_field = [&](std::size_t size) {
    std::uint64_t value = 0;
    for (; size > 0; --size) value = value << 8 | message.get_bytes()[offset++];
    return value;
  };
  const char type = message.get_type();
  if (type == 'J' || type == 'Y') read_field(8);
  if (type == 'I') {
    event.type = MarketEventType::kImbalance;
    event.level_quantity = static_cast<std::uint32_t>(read_field(8));
    event.quantity = static_cast<std::uint32_t>(read_field(8));
    const std::uint64_t direction = read_field(1);
    if (direction == 'S') event.side = Side::kSell;
    read_field(8);
    event.order_reference |= read_field(4) << 32 | direction << 16;
    event.order_price = static_cast<std::uint32_t>(read_field(4));
    event.price = static_cast<std::uint32_t>(read_field(4));
    event.order_reference |= read_field(1) << 8;
    event.order_reference |= read_field(1) << 24;
  } else if (type == 'J' || type == 'V') {
    const auto read_price = [&] {
      return static_cast<std::uint32_t>(type == 'J' ? read_field(4) : read_field(8) / 10'000);
    };
    event.type = type == 'J' ? MarketEventType::kAuctionCollar : MarketEventType::kCircuitBreakerLevels;
    event.price = read_price();
    event.order_price = read_price();
    event.order_reference |= std::uint64_t{read_price()} << 32;
    if (type == 'J') event.level_quantity = static_cast<std::uint32_t>(read_field(4));
  } else if (type == 'W' || type == 'Y') {
    event.type = type == 'W' ? MarketEventType::kCircuitBreaker : MarketEventType::kShortSaleRestriction;
    event.order_reference |= read_field(1) << 8;
  }
}

class NaiveBook {
 public:
  MarketEvent apply_message(itch::MessageView message) {
    using enum MarketEventType;
    MarketEvent event{.key = message.get_key(), .instrument_id = message.get_stock_locate()};
    const char type = message.get_type();
    if (type == 'A' || type == 'F') {
      event.type = kAdd;
      event.side = message.get_side();
      add_order(message, message.get_order_reference(), event);
    } else if (type == 'E' || type == 'C' || type == 'X' || type == 'D' || type == 'U') {
      event.type = type == 'E' ? kExecution : type == 'U' ? kReplace : kCancel;
      remove_shares(message, event);
      if (type == 'U') add_order(message, message.get_new_order_reference(), event);
      if (type == 'C') event.type = message.is_printable() ? kPricedExecution : kAuctionExecution;
      if (type == 'C') event.price = message.get_price();
    } else if (type == 'P' || type == 'Q') {
      event.type = type == 'P' ? kHiddenTrade : kAuctionTrade;
      if (type == 'Q') event.order_reference = message.get_cross_type();
      event.price = message.get_price();
      event.quantity = type == 'P' ? message.get_shares() : static_cast<std::uint32_t>(message.get_cross_shares());
    } else if (type == 'R') {
      event.type = kListing;
      event.order_reference = message.get_symbol().get_bits();
      if (permanent_messages_.empty()) permanent_messages_.push_back(message);
    } else if (type == 'S') {
      event.type = kSystemEvent;
      event.order_reference = message.get_event_code();
      permanent_messages_.push_back(message);
    } else if (type == 'H' || (type == 'h' && message.get_market_code() == 'Q')) {
      event.type = kTradingAction;
      (type == 'H' ? trading_action_ : operational_halt_) = message;
      char state = trading_action_ ? trading_action_->get_trading_state() : 'T';
      if (operational_halt_ && operational_halt_->get_halt_action() != 'T') state = 'H';
      const char own_state = type == 'H' ? message.get_trading_state() : message.get_halt_action();
      event.order_reference = type == 'H' && own_state == state ? state : state | type << 8 | own_state << 16;
    } else {
      event.order_reference = type;
      read_notice_fields(message, event);
      if (type == 'V' || type == 'W' || type == 'Y') notices_.insert_or_assign(type, message);
    }
    if (!bids_.empty()) std::tie(event.bid_price, event.bid_quantity) = *bids_.rbegin();
    if (!asks_.empty()) std::tie(event.ask_price, event.ask_quantity) = *asks_.begin();
    return event;
  }

  void write_snapshot(std::map<TapeKey, Bytes>& frames) const {
    for (const itch::MessageView message : permanent_messages_)
      append_bytes(frames[message.get_key()], message.get_frame());
    for (const auto& [type, message] : notices_) append_bytes(frames[message.get_key()], message.get_frame());
    if (trading_action_) append_bytes(frames[trading_action_->get_key()], trading_action_->get_frame());
    if (operational_halt_) append_bytes(frames[operational_halt_->get_key()], operational_halt_->get_frame());
    for (const auto& [reference, order] : orders_) {
      itch::append_add_order(frames[order.key], order.key, order.instrument_id, reference, order.side, order.quantity,
                             permanent_messages_[0].get_symbol(), order.price);
    }
  }

 private:
  using Levels = std::map<std::uint32_t, std::uint32_t>;

  Levels& get_levels(Side side) { return side == Side::kBuy ? bids_ : asks_; }

  void add_order(itch::MessageView message, std::uint64_t reference, MarketEvent& event) {
    event.order_reference = reference;
    event.price = message.get_price();
    event.quantity = message.get_shares();
    event.level_quantity = get_levels(event.side)[event.price] += event.quantity;
    orders_[reference] = event;
  }

  void remove_shares(itch::MessageView message, MarketEvent& event) {
    MarketEvent& order = orders_.at(event.order_reference = message.get_order_reference());
    const bool is_delete = message.get_type() == 'D' || message.get_type() == 'U';
    event.side = order.side;
    event.order_key = order.key;
    event.price = event.order_price = order.price;
    event.quantity = event.removed_quantity = is_delete ? order.quantity : message.get_shares();
    event.level_quantity = get_levels(event.side)[event.price] -= event.quantity;
    if (event.level_quantity == 0) get_levels(event.side).erase(event.price);
    if ((order.quantity -= event.quantity) == 0) orders_.erase(event.order_reference);
  }

  std::map<std::uint64_t, MarketEvent> orders_;  // The event that added each, with its remaining quantity.
  Levels bids_, asks_;
  std::map<char, itch::MessageView> notices_;
  std::vector<itch::MessageView> permanent_messages_;
  std::optional<itch::MessageView> trading_action_, operational_halt_;
};

Bytes write_naive_snapshot(const std::map<Locate, NaiveBook>& books, PartitionId partition) {
  std::map<TapeKey, Bytes> frames;
  for (const auto& [locate, book] : books) {
    if (get_partition(locate) == partition) book.write_snapshot(frames);
  }
  Bytes chunk;
  for (const auto& [key, frame] : frames) append_bytes(chunk, frame);
  return chunk;
}

// Checks every event, and snapshots at the ends of random timestamps. A second set of normalizers takes one message at
// a time without writing images, and is restored from each of those snapshots.
void check_tape(Random& random, const Bytes& tape, std::size_t slice_size, double snapshot_probability) {
  MemorySliceSource indexed_slices(tape, slice_size);
  MemorySliceSource plain_slices(tape, slice_size, kAllSymbols, false);
  std::map<Locate, NaiveBook> books;
  std::map<PartitionId, PartitionNormalizer> normalizers;
  std::map<std::pair<SliceIndex, Locate>, std::size_t> event_counts;
  std::size_t message_index = 0;
  Timestamp time = -1;
  for (const itch::MessageView message : itch::MessageRange(indexed_slices.get_keyed_tape())) {
    const Locate locate = message.get_stock_locate();
    const PartitionId partition = get_partition(locate);
    PartitionNormalizer& normalizer = normalizers.try_emplace(partition, kAllSymbols, false).first->second;
    if (message.get_timestamp() > time && random.draw_boolean(snapshot_probability)) {
      const Bytes expected = write_naive_snapshot(books, partition);
      ASSERT_TRUE(normalizer.write_snapshot() == expected) << "time=" << time;
      ASSERT_TRUE(indexed_slices.fetch_snapshot(partition, time) == expected) << "time=" << time;
      normalizer = PartitionNormalizer(kAllSymbols, random.draw_boolean(0.5));
      normalizer.apply_chunk(expected);
    }
    time = message.get_timestamp();
    normalizer.apply_chunk(message.get_frame());

    const MarketEvent expected = books[locate].apply_message(message);
    const SliceIndex slice_index = message_index++ / slice_size;
    const std::size_t event_index = event_counts[{slice_index, locate}]++;
    for (MemorySliceSource* slices : {&indexed_slices, &plain_slices}) {
      const auto events = get_instrument_events(slices->get_slice(slice_index).partitions[partition], locate);
      ASSERT_TRUE(event_index < events.size() && events[event_index] == expected) << "key=" << message.get_key();
    }
  }
  for (const auto& [position, event_count] : event_counts) {
    const auto [slice_index, locate] = position;
    const ByteSpan image = indexed_slices.get_slice(slice_index).partitions[get_partition(locate)];
    ASSERT_EQ(get_instrument_events(image, locate).size(), event_count);
  }
}

// Adds order_count orders on level_count prices per side, then deletes them in random order.
Bytes write_large_book_tape(Random& random, std::uint32_t order_count, std::uint32_t level_count) {
  const Symbol symbol("DEEP");
  Bytes tape;
  TapeKey key = 0;
  itch::append_stock_directory(tape, key, 1, symbol);
  std::map<std::uint64_t, std::uint64_t> shuffled_references;
  for (std::uint64_t index = 0; index < order_count; ++index) {
    const auto depth = static_cast<std::uint32_t>(random.draw_below(level_count));
    const Side side = random.draw_boolean(0.5) ? Side::kBuy : Side::kSell;
    const std::uint64_t reference = index << 34;
    itch::append_add_order(tape, key += 1 << 16, 1, reference, side, 100, symbol,
                           side == Side::kBuy ? 1 + depth : 1'999'999'900 - depth);
    shuffled_references[random.draw_bits()] = reference;
  }
  for (const auto& [rank, reference] : shuffled_references)
    itch::append_order_delete(tape, key += 1 << 16, 1, reference);
  return tape;
}

TEST(NormalizerPropertyTest, AgreesOnDenseTapes) {
  run_for_each_seed(200, [](Random& random) {
    const Bytes tape = DenseTapeWriter(random, 1).write_tape(500);
    check_tape(random, tape, std::size_t{1} << random.draw_below(10), 0.5);
  });
}

TEST(NormalizerPropertyTest, AgreesOnGeneratedTape) {
  Random random(0);
  check_tape(random, generate_whole_tape({200'000, 600, 1}), 30'000, 0.002);
}

TEST(NormalizerPropertyTest, AgreesOnRealTapes) {
  const std::vector<Bytes> tapes = read_real_tapes();
  if (tapes.empty()) GTEST_SKIP() << "LOMOND_REAL_TAPES is not set";
  Random random(0);
  for (const Bytes& tape : tapes) check_tape(random, tape, 20'000, 0.001);
}

TEST(NormalizerPropertyTest, AgreesOnDeepQueuesAndManyLevels) {
  Random random(0);
  for (const std::uint32_t level_count : {1, 5'000, 10'000'000}) {
    check_tape(random, write_large_book_tape(random, 50'000, level_count), 30'000, 0.0001);
  }
}

// Returns the key and shares of each order in queue order, for every instrument, version and side.
std::vector<std::pair<TapeKey, std::uint32_t>> list_queued_orders(ByteSpan image) {
  std::vector<std::pair<TapeKey, std::uint32_t>> orders;
  for (const Locate locate : get_image_header(image).locates.get_elements(image)) {
    const BookHistory history(image, locate);
    for (BookVersion version = 0; version <= history.get_last_version(); ++version) {
      for (const Side side : {Side::kBuy, Side::kSell}) {
        history.visit_orders(side, version, [&](const BookOrder& order) {
          orders.emplace_back(order.key, order.shares);
          return true;
        });
      }
    }
  }
  return orders;
}

TEST(NormalizerPropertyTest, KeepsLevelsAndQueueOrderAcrossChunksWithoutImages) {
  run_for_each_seed(50, [](Random& random) {
    MemorySliceSource slices(DenseTapeWriter(random, 1).write_tape(500), 30);
    PartitionNormalizer normalizer(kAllSymbols, true);
    for (SliceIndex index = 0; index < slices.get_slice_count(); ++index) {
      if (random.draw_boolean(0.5)) {
        normalizer.apply_chunk(slices.get_chunk(index, 1));
        continue;
      }
      ImageBuffer image;
      normalizer.normalize_chunk(slices.get_chunk(index, 1), image);
      const ByteSpan expected = slices.get_slice(index).partitions[1];
      ASSERT_EQ(list_queued_orders(image.get_bytes()), list_queued_orders(expected)) << "slice " << index;
      ASSERT_TRUE(std::ranges::equal(std::as_bytes(get_instrument_events(image.get_bytes(), 1)),
                                     std::as_bytes(get_instrument_events(expected, 1))))
          << "slice " << index;
    }
  });
}

// Returns whether half cents are valid at each event, and the key and shares of each cross's executions.
std::vector<std::uint64_t> list_matching_notes(ByteSpan image) {
  std::vector<std::uint64_t> notes;
  for (const Locate locate : get_image_header(image).locates.get_elements(image)) {
    const BookHistory history(image, locate);
    for (const MarketEvent& event : history.get_events()) notes.push_back(history.has_half_cent_tick(event.key));
    for (auto index = history.find_cross(0); index < history.get_last_version();
         index = history.find_cross(index + 1)) {
      for (const Side side : {Side::kBuy, Side::kSell}) {
        for (const CrossExecution& execution : history.find_cross_executions(index, side))
          notes.insert(notes.end(), {execution.order_key, execution.order_price, execution.shares});
      }
    }
  }
  return notes;
}

TEST(NormalizerPropertyTest, CheckpointKeepsTheMatchingNotes) {
  run_for_each_seed(50, [](Random& random) {
    MemorySliceSource slices(DenseTapeWriter(random, 1).write_tape(500), 3);
    Bytes checkpoint;
    for (SliceIndex index = 0; index < slices.get_slice_count(); ++index) {
      PartitionNormalizer normalizer(kAllSymbols, true);
      normalizer.apply_chunk(checkpoint);
      ImageBuffer image;
      normalizer.normalize_chunk(slices.get_chunk(index, 1), image);
      ASSERT_EQ(list_matching_notes(image.get_bytes()), list_matching_notes(slices.get_slice(index).partitions[1]))
          << "slice " << index;
      checkpoint = normalizer.write_checkpoint();
    }
  });
}

TEST(NormalizerPropertyTest, WritesEveryByteOfAnImage) {
  run_for_each_seed(20, [](Random& random) {
    MemorySliceSource slices(DenseTapeWriter(random, 1).write_tape(500), 60);
    for (const std::uint8_t initial_byte : {0x00, 0xFF}) {
      PartitionNormalizer normalizer(kAllSymbols, true);
      for (SliceIndex index = 0; index < slices.get_slice_count(); ++index) {
        ImageBuffer image;
        normalizer.normalize_chunk(slices.get_chunk(index, 1), [&](std::size_t size) {
          const std::span<std::uint8_t> bytes = image.allocate_bytes(size);
          std::ranges::fill(bytes, initial_byte);
          return bytes;
        });
        ASSERT_TRUE(std::ranges::equal(image.get_bytes(), slices.get_slice(index).partitions[1])) << "slice " << index;
      }
    }
  });
}

}  // namespace
}  // namespace lomond
