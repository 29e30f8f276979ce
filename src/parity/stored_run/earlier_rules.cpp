#include "parity/stored_run/earlier_rules.h"

#include <map>

#include "book/image_format.h"
#include "book/market_notices.h"
#include "book/partition_normalizer.h"

namespace lomond {
namespace {

// Returns the event as version 1 of the normalization rules made it: without cross types, operational halts
// and the types from kImbalance on.
constexpr MarketEvent convert_to_normalization_v1(MarketEvent event) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, 8>>(event.order_reference);
  if (event.type > MarketEventType::kOther) {
    event.type = MarketEventType::kOther;
    event.order_reference = bytes[0];
    event.price = event.quantity = event.order_price = event.level_quantity = 0;
    event.side = Side::kBuy;
  } else if (event.type == MarketEventType::kAuctionTrade) {
    event.order_reference = 0;
  } else if (event.type == MarketEventType::kTradingAction && bytes[1] == itch::kTradingAction) {
    event.order_reference = bytes[2];
  } else if (event.type == MarketEventType::kTradingAction && bytes[1] == itch::kOperationalHalt) {
    event.type = MarketEventType::kOther;
    event.order_reference = itch::kOperationalHalt;
  }
  return event;
}

class NormalizationV1Slices final : public SliceSource {
 public:
  explicit NormalizationV1Slices(std::unique_ptr<SliceSource> source) : source_(std::move(source)) {}

  const SliceView& get_slice(SliceIndex index) override {
    if (const auto slice = slices_.find(index); slice != slices_.end()) return slice->second.view;
    const SliceView& original = source_->get_slice(index);
    auto& [view, images] = slices_[index];
    view = original;
    for (ByteSpan& image : view.partitions) {
      if (needs_conversion(image)) image = convert_image(image, images.emplace_back());
    }
    return view;
  }

  void release_slices(SliceIndex index) override {
    slices_.erase(slices_.begin(), slices_.lower_bound(index));
    source_->release_slices(index);
  }

  SliceIndex find_slice(Timestamp time) override { return source_->find_slice(time); }

  // Its snapshots had no operational halts and no notices.
  Bytes fetch_snapshot(PartitionId partition, Timestamp time) override {
    const Bytes original = source_->fetch_snapshot(partition, time);
    Bytes snapshot;
    for (const itch::MessageView message : itch::MessageRange(original)) {
      const char type = message.get_type();
      if (type != itch::kOperationalHalt && !is_lasting_notice(type)) append_bytes(snapshot, message.get_frame());
    }
    return snapshot;
  }

 private:
  struct ConvertedSlice {
    SliceView view;
    std::vector<ImageBuffer> images;
  };

  static bool needs_conversion(ByteSpan image) {
    return std::ranges::any_of(get_image_header(image).instruments.get_elements(image), [&](const auto& sections) {
      const auto events = sections.events.get_elements(image);
      return !std::ranges::equal(events, events, {}, convert_to_normalization_v1);
    });
  }

  static ByteSpan convert_image(ByteSpan original, ImageBuffer& buffer) {
    const std::span<std::uint8_t> image = buffer.allocate_bytes(original.size());
    std::ranges::copy(original, image.begin());
    for (const InstrumentSections& sections : get_image_header(original).instruments.get_elements(original)) {
      for (MarketEvent& event : sections.events.get_elements(image)) event = convert_to_normalization_v1(event);
    }
    return image;
  }

  std::unique_ptr<SliceSource> source_;
  std::map<SliceIndex, ConvertedSlice> slices_;
};

}  // namespace

std::unique_ptr<SliceSource> convert_slices(std::unique_ptr<SliceSource> slices, const RuleVersions& rules) {
  if (rules.normalization == 1) return std::make_unique<NormalizationV1Slices>(std::move(slices));
  return slices;
}

StrategyConfig apply_defaults_of_rules(StrategyConfig strategy, const RuleVersions& rules) {
  if (strategy.kind != StrategyKind::kBundled || strategy.build == "scripted") return strategy;
  if (rules.matching < 4) strategy.parameters.push_back({"use_snapshot_quotes", false});
  if (rules.matching == 1) {
    // The default of those runs, in which day orders traded before the open.
    strategy.parameters.push_back({"time_in_force", std::string("day")});
  }
  return strategy;
}

PathVariations get_path_variations(const RuleVersions& rules) { return {.sorts_blocks = rules.allocation > 1}; }

bool has_fee_and_auction_columns(const RuleVersions& rules) { return rules.normalization > 1; }

std::string get_second_simulation_path(std::string_view path) {
  if (path == "sim") return "recheck";
  return path == "live" ? "reconcile" : "";
}

}  // namespace lomond
