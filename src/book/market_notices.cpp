#include "book/market_notices.h"

namespace lomond {

void describe_notice(itch::MessageView message, MarketEvent& event) {
  // The offsets are those of the ITCH 5.0 specification.
  const ByteSpan bytes = message.get_bytes();
  const auto load_code = [&](std::size_t offset) -> std::uint64_t { return bytes[offset]; };
  const auto load_uint32 = [&](std::size_t offset) { return wire::load_field<std::uint32_t>(&bytes[offset]); };
  const auto load_saturated = [&](std::size_t offset, std::uint64_t divisor) {
    const std::uint64_t value = wire::load_field<std::uint64_t>(&bytes[offset]) / divisor;
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(value, UINT32_MAX));
  };
  constexpr std::uint64_t kLevelUnitsPerPriceUnit = 10'000;  // Levels have 8 decimal places.
  event.order_reference = load_code(0);
  switch (message.get_type()) {
    case itch::kImbalance:
      event.type = MarketEventType::kImbalance;
      event.level_quantity = load_saturated(11, 1);
      event.quantity = load_saturated(19, 1);
      event.side = load_code(27) == 'S' ? Side::kSell : Side::kBuy;
      event.order_price = load_uint32(40);
      event.price = load_uint32(44);
      event.order_reference |=
          load_code(48) << 8 | load_code(27) << 16 | load_code(49) << 24 | std::uint64_t{load_uint32(36)} << 32;
      break;
    case itch::kShortSaleRestriction:
      event.type = MarketEventType::kShortSaleRestriction;
      event.order_reference |= load_code(19) << 8;
      break;
    case itch::kAuctionCollar:
      event.type = MarketEventType::kAuctionCollar;
      event.price = load_uint32(19);
      event.order_price = load_uint32(23);
      event.order_reference |= std::uint64_t{load_uint32(27)} << 32;
      event.level_quantity = load_uint32(31);
      break;
    case itch::kCircuitBreakerLevels:
      event.type = MarketEventType::kCircuitBreakerLevels;
      event.price = load_saturated(11, kLevelUnitsPerPriceUnit);
      event.order_price = load_saturated(19, kLevelUnitsPerPriceUnit);
      event.order_reference |= std::uint64_t{load_saturated(27, kLevelUnitsPerPriceUnit)} << 32;
      break;
    case itch::kCircuitBreaker:
      event.type = MarketEventType::kCircuitBreaker;
      event.order_reference |= load_code(11) << 8;
      break;
    default:
      event.type = MarketEventType::kOther;
  }
}

}  // namespace lomond
