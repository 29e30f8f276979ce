// The order flow of one synthetic instrument.
//
// A latent quote, one tick wide, follows a random walk. New orders rest at or behind it, so the book does not cross.
// A step of the walk leaves one level stale; the following messages cancel or execute that level.
#pragma once

#include "base/hash.h"
#include "tape/generator/pooled_book.h"
#include "tape/generator/schedule.h"

namespace lomond::generator {

// Aligned because adjacent models run on different threads.
class alignas(64) InstrumentModel {
 public:
  explicit InstrumentModel(const InstrumentPlan& plan);

  // Appends exactly one framed message. If the book does not permit the slot's action, it is ordinary order flow.
  void emit_message(const Slot& slot, Bytes& output);

 private:
  using Handle = PooledBook::Handle;
  using Order = PooledBook::Order;

  // Each of these emits exactly one message and applies it to the book.
  void emit_order_flow();
  void emit_pool_flow(Side side, Pool pool);
  void emit_after_hours_flow();
  void emit_sweep_execution();
  void emit_cross();
  void emit_cross_execution();
  void emit_imbalance();
  void emit_hidden_trade();
  void emit_add(Side side, Pool pool);
  void emit_replace(Handle handle);
  void emit_partial_cancel(Handle handle);
  void emit_delete(Handle handle);
  void emit_execution(Handle handle, std::uint32_t shares);

  double get_mean_count(Pool pool) const {
    return pool == Pool::kNear ? plan_.near_order_count : plan_.deep_order_count;
  }
  void advance_random_walk();
  void set_latent_price(Side side, Price price);
  Price get_latent_price(Side side) const { return side == Side::kBuy ? latent_bid_ : latent_bid_ + kCent; }
  // Returns how far the front order is behind the latent quote: negative if it is stale, and huge if there is none.
  Price get_front_distance(Side side) const;
  std::optional<Handle> find_stale_order() const;
  std::optional<Handle> find_cross_order() const;

  Side draw_side() { return random_.draw_boolean(0.5) ? Side::kBuy : Side::kSell; }
  Handle draw_handle(Side side, Pool pool);
  Order draw_order(Side side, Pool pool);
  Price draw_price(Side side, Pool pool);
  Price draw_distance(double tick_count);
  std::uint32_t draw_shares();

  TapeKey get_key() const { return static_cast<TapeKey>(slot_.timestamp) << 16; }
  std::uint64_t get_match_number() const { return slot_.message_index + 1; }

  InstrumentPlan plan_;
  Random random_;
  PooledBook book_;
  Price initial_bid_;
  Price latent_bid_;
  Price cross_price_ = 0;
  std::array<std::uint64_t, 2> cross_shares_{};  // By side: executed for the next cross.
  Side next_stale_side_;                         // The side that the next step of the walk moves into.
  Side swept_side_ = Side::kBuy;                 // The resting side of the current sweep.
  std::uint64_t messages_until_step_ = 0;
  bool is_trading_ = false;
  // The arguments of the current emit_message().
  Slot slot_;
  Bytes* output_ = nullptr;
};

}  // namespace lomond::generator
