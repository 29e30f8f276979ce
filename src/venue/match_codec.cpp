// Requests and results pass only between processes of one build and are never stored, so their fields are copied as
// they are in memory. See journal/decisions/venue-scaling.md.
#include "base/codec.h"
#include "venue/matcher.h"

namespace lomond {
namespace {

// Calls visit_part for each trivially copyable part of `value`, and for each vector.
template <typename Type, typename Visitor>
[[gnu::always_inline]] inline void visit_parts(Type& value, const Visitor& visit_part) {
  if constexpr (std::is_trivially_copyable_v<Type> || kIsInstanceOf<std::remove_const_t<Type>, std::vector>) {
    visit_part(value);
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) visit_parts(element, visit_part);
  } else {
    ReflectedLayout::visit_members(
        value, [&](auto& member) __attribute__((always_inline)) { visit_parts(member, visit_part); });
  }
}

using ElementCount = std::uint32_t;

// Calls visit_bytes(address, size) for each piece of the encoding.
[[gnu::always_inline]] inline void visit_encoding(const auto& message, const auto& visit_bytes) {
  visit_parts(message, [&]<typename Part>(const Part& part) __attribute__((always_inline)) {
    if constexpr (std::is_trivially_copyable_v<Part>) {
      visit_bytes(&part, sizeof(part));
    } else {
      static_assert(std::is_trivially_copyable_v<typename Part::value_type>);
      const auto count = static_cast<ElementCount>(part.size());
      visit_bytes(&count, sizeof(count));
      for (const auto& element : part) visit_bytes(&element, sizeof(element));
    }
  });
}

void append_parts(Bytes& output, const auto& message) {
  std::size_t total_size = 0;
  visit_encoding(message, [&](const void*, std::size_t size) { total_size += size; });
  output.resize(output.size() + total_size);
  std::uint8_t* cursor = output.data() + output.size() - total_size;
  visit_encoding(message, [&](const void* address, std::size_t size) {
    std::memcpy(cursor, address, size);
    cursor += size;
  });
}

[[gnu::flatten]] ByteSpan read_parts(ByteSpan input, auto& message) {
  Decoder decoder(input);
  visit_parts(message, [&]<typename Part>(Part& part) __attribute__((always_inline)) {
    const auto read_object = [&](auto& object) __attribute__((always_inline)) {
      std::memcpy(&object, decoder.read_bytes(sizeof(object)).data(), sizeof(object));
    };
    if constexpr (std::is_trivially_copyable_v<Part>) {
      read_object(part);
    } else {
      ElementCount count = 0;
      read_object(count);
      for (part.clear(); count > 0; --count) read_object(part.emplace_back());
    }
  });
  return decoder.get_remainder();
}

}  // namespace

void validate_request(const MatchRequest& request) {
  Timestamp min_time = 0;
  for (const MatchCommand& command : request.commands) {
    if (command.order.arrival_time < min_time || command.order.arrival_time > request.target_time) {
      throw Error("token {} has arrival_time={}; expected {} to {}", command.order.message.token,
                  command.order.arrival_time, min_time, request.target_time);
    }
    min_time = command.order.arrival_time;
  }
  const auto validate_orders = [](const OrderQueue& orders, std::optional<Side> side) {
    for (const RestingOrder& order : orders) {
      if (order.open_shares != 0 && order.get_side() == side.value_or(order.get_side())) continue;
      throw Error("the overlay's token {} has open_shares={} or is on the wrong side", order.token, order.open_shares);
    }
  };
  for (const Side side : {Side::kBuy, Side::kSell}) {
    validate_orders(request.overlay.sides[static_cast<std::size_t>(side)].orders, side);
    validate_orders(request.overlay.sides[static_cast<std::size_t>(side)].held_orders, side);
  }
  validate_orders(request.overlay.cross_orders, std::nullopt);
}

void MatchRequest::append_encoding(Bytes& output) const { append_parts(output, *this); }
ByteSpan MatchRequest::read_encoding(ByteSpan input) { return read_parts(input, *this); }
void MatchResult::append_encoding(Bytes& output) const { append_parts(output, *this); }
ByteSpan MatchResult::read_encoding(ByteSpan input) { return read_parts(input, *this); }

}  // namespace lomond
