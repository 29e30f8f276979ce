// Reproducible records with the entropy of order messages. zstd compresses them to about half.
#pragma once

#include <cstring>

#include "base/hash.h"

namespace lomond {

struct BenchmarkOrder {
  std::uint64_t sequence, timestamp, order_id, client_order_id, price, input_digest;
  std::uint32_t instrument_id, quantity, account_id;
  std::uint8_t message_type, side, order_type, time_in_force;
};
static_assert(sizeof(BenchmarkOrder) == 64);

inline BenchmarkOrder make_order(std::uint64_t seed, std::uint64_t sequence) {
  Random random(draw_random(seed, sequence));
  BenchmarkOrder order{.sequence = sequence};
  order.timestamp = 34'200'000'000'000 + sequence * 20'000 + random.draw_below(20'000);
  order.order_id = sequence * 300 + random.draw_below(100'000);
  order.account_id = random.draw_below(300);
  order.client_order_id = std::uint64_t{order.account_id} << 40 | sequence / 16;
  // Low identifiers are far busier than the rest.
  order.instrument_id = random.draw_below(1 + random.draw_below(8000));
  order.price = 100 * (500 + mix_bits(order.instrument_id) % 50'000 + random.draw_below(20));
  order.input_digest = random.draw_bits();
  order.quantity = random.draw_boolean(0.7) ? 100 * (1 + random.draw_below(10)) : 1 + random.draw_below(99);
  order.message_type = "OOUX"[random.draw_below(4)];
  order.side = "BS"[random.draw_below(2)];
  order.order_type = "LLLM"[random.draw_below(4)];
  order.time_in_force = "DDDI"[random.draw_below(4)];
  return order;
}

// Fills `record` with as many orders as fit. The last may be truncated.
inline void fill_record(std::span<std::uint8_t> record, std::uint64_t seed, std::uint64_t record_index) {
  const std::size_t order_count = (record.size() + sizeof(BenchmarkOrder) - 1) / sizeof(BenchmarkOrder);
  for (std::uint64_t sequence = record_index * order_count; !record.empty(); ++sequence) {
    const BenchmarkOrder order = make_order(seed, sequence);
    const std::size_t size = std::min(record.size(), sizeof(order));
    std::memcpy(record.data(), &order, size);
    record = record.subspan(size);
  }
}

}  // namespace lomond
